//! Bounded thread pools that keep hashing, encoding and disk waits off the path of queries.

use std::cell::Cell;
use std::panic::resume_unwind;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::{self, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use vfq_core::round::Lane;

use crate::certification::JournalMemory;
use crate::query_log::WriteQueue;

/// Number of jobs that may wait for the disk at once.
const DISK_THREAD_COUNT: usize = 16;

/// Niceness of the background threads. It halves their share of a saturated CPU; a higher value
/// would starve merges that loads wait for, and every thread that needs a lock which they hold.
const BACKGROUND_NICENESS: i32 = 3;
/// Niceness of the slow lane's threads, which get a sixth of a core that they share with the fast
/// lane. When they fall behind, the leader admits fewer slow scans.
const SLOW_LANE_NICENESS: i32 = 7;
/// Niceness of the threads for certificates, and for row proofs that no query waits for. They get a
/// tenth of a core that they share with a round. `SCHED_IDLE` would let analysts starve a certificate.
const BULK_PROOF_NICENESS: i32 = 10;
/// The proofs of one queue that may run at once, unless the pool has more threads. It covers all
/// proving slots of one owner.
const MIN_CONCURRENT_PROOFS: usize = 8;
/// The same for the listings of periods.
const MIN_CONCURRENT_LISTINGS: usize = 4;
/// Each of an owner's coordinators occupies at most one thread for each lane.
const COORDINATOR_COUNT: usize = 2;

thread_local! {
    static IS_BACKGROUND_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// The threads that the owners of one process share.
pub struct WorkerPool {
    pub(crate) log_queue: WriteQueue,
    pub(crate) journal_memory: JournalMemory,
    foreground: JobQueue,
    background: JobQueue,
    disk: BlockingThreads,
    slow_lane: BlockingThreads,
    interactive_proof: ProofQueue,
    costly_proof: ProofQueue,
    small_proof: ProofQueue,
    /// The pools of one thread that [`Queue::SmallProof`] has started, and is not using.
    idle_threads: Arc<Mutex<Vec<Arc<ThreadPool>>>>,
    save_proof: ProofQueue,
    bulk_proof: ProofQueue,
    certificate: ProofQueue,
    /// Each late certificate holds a clone.
    late_certificates: Arc<()>,
    /// A listing holds one from its download to the end of its proof, which bounds their memory.
    pub(crate) listing_permits: Semaphore,
}

/// Selects the threads that run a job.
#[derive(Clone, Copy)]
pub(crate) enum Queue {
    /// Computation that an append or a start waits for.
    Foreground,
    /// Merges, compactions and scrubs, at a low scheduling priority.
    Background,
    /// Writes and `fsync` calls.
    Disk,
    /// Row proofs for the default rule.
    InteractiveProof,
    /// Those that take long. In a common queue, they would take all permits from the short ones.
    CostlyProof,
    /// Those of a small table. Each runs on one thread, which keeps its heap for the next.
    SmallProof,
    /// Row proofs for answers in which every owner must prove. They have a deadline too, so they get
    /// the same share of a processor.
    SaveProof,
    /// Other row proofs, at the lowest scheduling priority.
    BulkProof,
    /// Certificates, at the same priority.
    Certificate,
}

impl WorkerPool {
    /// Creates a pool with `thread_count` threads at each priority, or one per core if it is 0.
    pub fn new(thread_count: usize) -> Arc<Self> {
        let foreground = JobQueue::new("owner-work", thread_count, || {});
        let thread_count = foreground.threads.current_num_threads();
        let enter_background = || lower_thread_priority(BACKGROUND_NICENESS);
        let background = JobQueue::new("owner-merge", thread_count, enter_background);
        background.threads.spawn(vfq_row_proof::prepare_prover);
        Arc::new(Self {
            log_queue: WriteQueue::default(),
            journal_memory: JournalMemory::default(),
            foreground,
            background,
            interactive_proof: ProofQueue::new("owner-proof", thread_count),
            costly_proof: ProofQueue::new("owner-proof", thread_count),
            small_proof: ProofQueue::new("owner-proof", thread_count),
            idle_threads: Arc::default(),
            save_proof: ProofQueue::new("owner-save", thread_count),
            bulk_proof: ProofQueue::new("owner-bulk", thread_count),
            certificate: ProofQueue::new("owner-certify", thread_count),
            late_certificates: Arc::default(),
            listing_permits: Semaphore::new(thread_count.max(MIN_CONCURRENT_LISTINGS)),
            disk: BlockingThreads::start_permanent("owner-disk", DISK_THREAD_COUNT),
            slow_lane: BlockingThreads::new(
                "owner-slow-lane",
                thread_count.max(COORDINATOR_COUNT * Lane::ALL.len()),
                || lower_thread_priority(SLOW_LANE_NICENESS),
            ),
        })
    }

    /// Returns the number of threads at each priority.
    pub(crate) fn get_thread_count(&self) -> usize {
        self.interactive_proof.thread_count
    }

    /// Returns the runtime whose blocking threads evaluate the slow lane, at a low priority.
    pub(crate) fn get_slow_lane_runtime(&self) -> Handle {
        self.slow_lane.get_handle().clone()
    }

    /// While the result lives, new row proofs have the niceness of certificates. That has the effect
    /// of a higher priority for a running certificate, which an unprivileged thread cannot get.
    pub(crate) fn mark_certificate_late(&self) -> Arc<()> {
        self.late_certificates.clone()
    }

    /// Queues `job` on [`Queue::Disk`] without waiting for it.
    pub(crate) fn spawn_disk_job(&self, job: impl FnOnce() + Send + 'static) {
        self.disk.get_handle().spawn_blocking(job);
    }

    /// Runs `job` and returns its result. A job that has started finishes even if the returned
    /// future is dropped.
    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        queue: Queue,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let is_late = || Arc::strong_count(&self.late_certificates) > 1;
        let mut reuses_thread = false;
        let (threads, permit) = match queue {
            Queue::Foreground => self.foreground.acquire_threads().await,
            Queue::Background => self.background.acquire_threads().await,
            Queue::Disk => {
                let result = self.disk.get_handle().spawn_blocking(job).await;
                return result.unwrap_or_else(|error| resume_unwind(error.into_panic()));
            }
            Queue::InteractiveProof => self.interactive_proof.acquire_threads(is_late).await,
            Queue::CostlyProof => self.costly_proof.acquire_threads(is_late).await,
            Queue::SmallProof => {
                let permit = acquire_permit(&self.small_proof.permits).await;
                reuses_thread = !is_late();
                let idle = reuses_thread.then(|| self.idle_threads.lock().pop()).flatten();
                (idle.unwrap_or_else(|| self.small_proof.start_threads(1, !reuses_thread)), permit)
            }
            Queue::SaveProof => self.save_proof.acquire_threads(is_late).await,
            Queue::BulkProof => self.bulk_proof.acquire_threads(|| true).await,
            Queue::Certificate => self.certificate.acquire_threads(|| true).await,
        };
        let (sender, receiver) = oneshot::channel();
        let reused = reuses_thread.then(|| (self.idle_threads.clone(), threads.clone()));
        threads.spawn(move || {
            let result = job();
            reused
                .into_iter()
                .for_each(|(idle_threads, threads)| idle_threads.lock().push(threads));
            drop(permit);
            sender.send(result).ok();
        });
        receiver.await.expect("a panic in a job aborts the process")
    }
}

/// Lets other threads run if the caller is a background job. Whatever its niceness, a long loop
/// would otherwise keep a thread that wakes to answer a query waiting for a whole time slice.
pub(crate) fn yield_if_background() {
    if IS_BACKGROUND_THREAD.get() {
        std::thread::yield_now();
    }
}

/// A first-in, first-out queue of jobs. Parallel iterators inside a job use the same threads.
struct JobQueue {
    threads: Arc<ThreadPool>,
    /// A thread that waits inside a parallel iterator starts other queued jobs. Without this limit
    /// the number of started jobs, and their memory, would be unbounded.
    permits: Arc<Semaphore>,
}

/// A first-in, first-out queue that starts threads for each job. In a common pool, a short proof
/// could not end before a long one whose work its waiting thread had taken.
struct ProofQueue {
    name: &'static str,
    thread_count: usize,
    permit_count: usize,
    permits: Arc<Semaphore>,
}

impl JobQueue {
    fn new(name: &'static str, thread_count: usize, initialize_thread: fn()) -> Self {
        let threads = start_threads(name, thread_count, initialize_thread);
        let permits = Arc::new(Semaphore::new(threads.current_num_threads()));
        Self { threads, permits }
    }

    async fn acquire_threads(&self) -> (Arc<ThreadPool>, OwnedSemaphorePermit) {
        (self.threads.clone(), acquire_permit(&self.permits).await)
    }
}

impl ProofQueue {
    fn new(name: &'static str, thread_count: usize) -> Self {
        let permit_count = thread_count.max(MIN_CONCURRENT_PROOFS);
        let permits = Arc::new(Semaphore::new(permit_count));
        Self { name, thread_count, permit_count, permits }
    }

    /// Divides `thread_count` by the number of running jobs, so a lone job gets every core.
    async fn acquire_threads(
        &self,
        is_bulk: impl Fn() -> bool,
    ) -> (Arc<ThreadPool>, OwnedSemaphorePermit) {
        let permit = acquire_permit(&self.permits).await;
        let job_count = self.permit_count - self.permits.available_permits();
        let thread_count = self.thread_count.div_ceil(job_count);
        (self.start_threads(thread_count, is_bulk()), permit)
    }

    /// A job must catch the panics of its proof. Any other one aborts the process when it leaves the job.
    fn start_threads(&self, thread_count: usize, is_bulk: bool) -> Arc<ThreadPool> {
        start_threads(self.name, thread_count, move || {
            vfq_panic::enter_request_thread();
            lower_thread_priority(if is_bulk { BULK_PROOF_NICENESS } else { BACKGROUND_NICENESS });
        })
    }
}

fn start_threads(
    name: &'static str,
    thread_count: usize,
    initialize: impl Fn() + Send + Sync + 'static,
) -> Arc<ThreadPool> {
    ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |_| name.to_owned())
        .start_handler(move |_| initialize())
        .build()
        .expect("the operating system refused to start a worker thread")
        .into()
}

async fn acquire_permit(permits: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    permits.clone().acquire_owned().await.expect("the semaphore stays open")
}

/// Threads for short, sequential jobs, in order. A job wakes one of them, whereas in a [`JobQueue`]
/// it wakes several, which spin before they sleep again.
struct BlockingThreads(Option<Runtime>);

impl BlockingThreads {
    /// A thread starts when a job finds none idle, with the niceness of that job's sender.
    fn new(name: &str, max_thread_count: usize, initialize_thread: fn()) -> Self {
        let mut builder = runtime::Builder::new_current_thread();
        builder.max_blocking_threads(max_thread_count).on_thread_start(initialize_thread);
        Self::from_builder(builder.thread_name(name))
    }

    /// Starts all `thread_count` threads now, so none inherits the niceness of a job's sender.
    fn start_permanent(name: &str, thread_count: usize) -> Self {
        let mut builder = runtime::Builder::new_current_thread();
        builder.max_blocking_threads(thread_count).thread_keep_alive(Duration::MAX);
        let threads = Self::from_builder(builder.thread_name(name));
        let barrier = Arc::new(Barrier::new(thread_count + 1));
        for barrier in vec![barrier.clone(); thread_count] {
            threads.get_handle().spawn_blocking(move || barrier.wait());
        }
        barrier.wait();
        threads
    }

    fn from_builder(builder: &mut runtime::Builder) -> Self {
        Self(Some(builder.build().expect("a runtime without drivers needs no resources")))
    }

    fn get_handle(&self) -> &Handle {
        self.0.as_ref().expect("only drop takes the runtime").handle()
    }
}

impl Drop for BlockingThreads {
    /// Dropping the runtime would wait for its threads, which an asynchronous task must not do.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Only Linux has a niceness per thread. Elsewhere the call would slow the whole process.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn lower_thread_priority(niceness: i32) {
    IS_BACKGROUND_THREAD.set(true);
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(niceness) {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn get_niceness() -> i32 {
        rustix::process::nice(0).unwrap()
    }

    #[tokio::test]
    async fn certificates_rank_below_both_lanes_and_awaited_row_proofs() {
        let (workers, own_niceness) = (WorkerPool::new(1), get_niceness());
        let niceness = workers.run_job(Queue::Certificate, get_niceness).await;
        let others = [
            workers.get_slow_lane_runtime().spawn_blocking(get_niceness).await.unwrap(),
            workers.run_job(Queue::InteractiveProof, get_niceness).await,
            workers.run_job(Queue::SaveProof, get_niceness).await,
        ];
        // Linux has no niceness above 19.
        assert!(others.iter().all(|&other| niceness > other.min(18)), "{niceness}, {others:?}");
        assert!(niceness <= own_niceness + 10, "analysts can starve niceness {niceness}");
    }

    #[tokio::test]
    async fn row_proofs_rank_with_a_certificate_only_while_it_is_late() {
        let workers = WorkerPool::new(1);
        let bulk_niceness = workers.run_job(Queue::Certificate, get_niceness).await;
        for queue in
            [Queue::InteractiveProof, Queue::CostlyProof, Queue::SmallProof, Queue::SaveProof]
        {
            let usual_niceness = workers.run_job(queue, get_niceness).await;
            let late_certificate = workers.mark_certificate_late();
            assert_eq!(workers.run_job(queue, get_niceness).await, bulk_niceness);
            drop(late_certificate);
            assert_eq!(workers.run_job(queue, get_niceness).await, usual_niceness);
        }
    }

    #[tokio::test]
    async fn disk_job_from_the_slow_lane_has_the_niceness_of_the_process() {
        let (workers, (sender, receiver)) = (WorkerPool::new(1), oneshot::channel());
        let shared = workers.clone();
        let send_job = move || shared.spawn_disk_job(|| sender.send(get_niceness()).unwrap());
        workers.get_slow_lane_runtime().spawn_blocking(send_job);
        assert_eq!(receiver.await, Ok(get_niceness()));
    }
}
