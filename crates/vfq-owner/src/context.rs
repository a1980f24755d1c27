//! The resources that the tasks of one owner share.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tracing::{Instrument, Span};
use vfq_files::create_private_directory;
use vfq_net::LinkOptions;
use vfq_store::{LoadSummary, RowLoss, RowStore};

use crate::certification::{ReplyJournal, Schedule};
use crate::config::{OwnerConfig, OwnerOptions};
use crate::coordinators::Coordinators;
use crate::error::OwnerError;
use crate::identity::Identity;
use crate::limits::{AnalystLimit, UploadLimit, limit_disk};
use crate::link_service::{LinkService, RequestHandler};
use crate::pins::PinnedRoots;
use crate::query_log::QueryBuffer;
use crate::segments::SegmentCache;
use crate::status::{FileReport, Publication, WaitReason};
use crate::storage::directory_lock::DirectoryLock;
use crate::storage::journal::Journal;
use crate::workers::{Queue, WorkerPool};

/// What callers wait for.
#[derive(Default)]
pub struct Progress {
    /// The latest acknowledged version, or `None` while the owner cannot answer at the logged one.
    pub publication: Option<Publication>,
    pub stored_row_count: u64,
    pub last_loads: Vec<LoadSummary>,
    /// The revision of the row store from which `last_loads` comes.
    pub store_revision: (u64, usize),
    /// By directory.
    pub file_reports: BTreeMap<String, FileReport>,
    pub row_loss: Option<RowLoss>,
    pub last_error: Option<String>,
    pub publication_error: Option<String>,
    pub wait_reason: Option<WaitReason>,
    /// The failed write of a load, until a later one stores rows.
    pub load_error: Option<String>,
}

/// One owner.
pub struct Context {
    pub config: OwnerConfig,
    pub options: OwnerOptions,
    pub identity: Arc<Identity>,
    pub coordinators: Coordinators,
    pub handler: Arc<RequestHandler>,
    pub link_service: Arc<LinkService>,
    pub journal: Mutex<Journal>,
    pub segment_cache: Mutex<SegmentCache>,
    pub pinned_roots: PinnedRoots,
    /// Held while a load is compared and stored.
    pub load_lock: Arc<tokio::sync::Mutex<()>>,
    /// Wakes the publisher after a load.
    pub rows_changed: Notify,
    /// Starts a scrub, after a read has found damage.
    pub scrub_request: Notify,
    pub progress: watch::Sender<Progress>,
    pub certification: watch::Sender<Schedule>,
    pub cancellation: CancellationToken,
    /// The open connections of the control socket.
    pub control_clients: TaskTracker,
    pub workers: Arc<WorkerPool>,
    row_store: Mutex<RowStore>,
    tasks: TaskTracker,
    jobs: TaskTracker,
    span: Span,
    directory_lock: DirectoryLock,
}

impl Context {
    /// Locks the data directory and opens its files. This blocks while the rows are verified.
    pub fn open(
        config: OwnerConfig,
        mut options: OwnerOptions,
        workers: Arc<WorkerPool>,
    ) -> Result<Self, OwnerError> {
        let identity = Arc::new(Identity::read(&config)?);
        options.disk = limit_disk(options.disk, &config);
        let (directory, disk) = (&config.data_directory, &options.disk);
        create_private_directory(directory)?;
        let directory_lock = DirectoryLock::acquire(directory, options.control_socket)?;
        let mut row_store =
            RowStore::open(disk.clone(), directory, options.history.clone(), identity.row_hasher)?;
        for (id, definition) in options.history_attributes.clone() {
            row_store.hold_history_attribute(id, definition)?;
        }
        let handler = Arc::new(RequestHandler {
            served: RwLock::default(),
            pins: Default::default(),
            query_buffer: (config.limits.query_log_bytes > 0)
                .then(|| QueryBuffer::new(config.limits.get_max_logged_scan_bytes())),
            #[cfg(feature = "simulation")]
            interceptor: options.interceptor.clone(),
        });
        let state = watch::Sender::default();
        let service = Arc::new(LinkService {
            handler: handler.clone(),
            identity: identity.clone(),
            state: state.subscribe(),
            disclosure: config.disclosure,
            upload_limit: UploadLimit::new(config.limits.upload_bytes_per_second),
            analyst_limit: AnalystLimit::new(config.limits.analyst_scans_per_minute),
            lease: Default::default(),
            authorized_coordinator: Default::default(),
            pair_keys: Default::default(),
            recent_lanes: Default::default(),
            large_replies: Default::default(),
            journal: ReplyJournal::new(workers.journal_memory.clone()),
            workers: workers.clone(),
        });
        let link_options = LinkOptions {
            #[cfg(feature = "simulation")]
            shape: options.link_shape.clone(),
            service: None,
        };
        let progress = Progress {
            stored_row_count: row_store.row_count(),
            last_loads: row_store.list_last_loads(),
            ..Progress::default()
        };
        Ok(Self {
            coordinators: Coordinators::new(
                identity.clone(),
                link_options,
                #[cfg(feature = "simulation")]
                options.availability,
            )
            .with_state(state, service.clone()),
            journal: Mutex::new(Journal::open(disk.clone(), directory.clone())?),
            link_service: service,
            segment_cache: Mutex::default(),
            pinned_roots: PinnedRoots::default(),
            load_lock: Arc::default(),
            rows_changed: Notify::new(),
            scrub_request: Notify::new(),
            progress: watch::Sender::new(progress),
            certification: watch::Sender::default(),
            cancellation: CancellationToken::new(),
            row_store: Mutex::new(row_store),
            tasks: TaskTracker::new(),
            control_clients: TaskTracker::new(),
            jobs: TaskTracker::new(),
            span: tracing::warn_span!("owner", id = %config.owner_id),
            config,
            options,
            identity,
            handler,
            workers,
            directory_lock,
        })
    }

    /// Runs `task` until it ends or the owner stops.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_to_completion(self.cancellation.clone().run_until_cancelled_owned(task));
    }

    /// Runs `task` to its end. [`Self::shut_down`] waits for it.
    pub fn spawn_to_completion<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        self.tasks.spawn(task.instrument(self.span.clone()))
    }

    /// Runs blocking code on a worker. [`Self::shut_down`] waits for it, even if the returned future
    /// is dropped, so nothing writes to the directory after its lock is released.
    pub fn run_job<T, F>(
        self: &Arc<Self>,
        queue: Queue,
        job: F,
    ) -> impl Future<Output = Result<T, OwnerError>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self) -> Result<T, OwnerError> + Send + 'static,
    {
        let (context, token) = (self.clone(), self.jobs.token());
        let is_stopped = self.cancellation.is_cancelled();
        async move {
            if is_stopped {
                return Err(OwnerError::Stopped);
            }
            let workers = context.workers.clone();
            let tracked_job = move || {
                let _token = token;
                context.span.in_scope(|| job(&context))
            };
            workers.run_job(queue, tracked_job).await
        }
    }

    /// Returns whether the owner is storing a load or has an unfinished job.
    pub fn is_busy(&self) -> bool {
        !self.jobs.is_empty() || self.load_lock.try_lock().is_err()
    }

    /// Calls `operation` on the row store, which can block, and reports its effect in `progress`.
    pub fn access_rows<T>(&self, operation: impl FnOnce(&mut RowStore) -> T) -> T {
        let mut store = self.row_store.lock();
        let output = operation(&mut store);
        let (row_count, loss) = (store.row_count(), store.loss().cloned());
        self.progress.send_if_modified(|progress| {
            if progress.store_revision != store.get_revision() {
                (progress.store_revision, progress.last_loads) =
                    (store.get_revision(), store.list_last_loads());
            }
            if progress.row_loss != loss {
                self.handler.served.write().has_lost_rows = loss.is_some();
                loss.as_ref().inspect(|loss| tracing::error!("{loss}"));
            }
            let is_modified = (progress.stored_row_count, &progress.row_loss) != (row_count, &loss);
            (progress.stored_row_count, progress.row_loss) = (row_count, loss);
            is_modified
        });
        output
    }

    /// Returns the first result of `evaluate`, which is called after each change of `progress`.
    pub async fn wait_for_progress<T>(
        &self,
        evaluate: impl Fn(&Progress) -> Option<T>,
    ) -> Result<T, OwnerError> {
        let mut changes = self.progress.subscribe();
        loop {
            if let Some(output) = evaluate(&changes.borrow_and_update()) {
                return Ok(output);
            }
            self.run_until_stopped(changes.changed()).await?.expect("self holds the sender");
        }
    }

    /// Awaits `future`, or fails with [`OwnerError::Stopped`].
    pub async fn run_until_stopped<F: Future>(&self, future: F) -> Result<F::Output, OwnerError> {
        self.cancellation.run_until_cancelled(future).await.ok_or(OwnerError::Stopped)
    }

    /// Logs `error` and keeps it for the status, unless it repeats the last one.
    pub fn report_error(&self, error: impl ToString) {
        let message = error.to_string();
        self.progress.send_if_modified(|progress| {
            if progress.last_error.as_ref() != Some(&message) {
                tracing::warn!("{message}");
                progress.last_error = Some(message);
            }
            false
        });
    }

    /// Records why the next version cannot be published, or with `None` that it can.
    pub fn set_publication_error(&self, error: Option<String>) {
        self.progress.send_if_modified(|progress| {
            progress.publication_error = error;
            false
        });
    }

    /// Records what the next version waits for.
    pub fn set_wait_reason(&self, reason: Option<WaitReason>) {
        self.progress.send_if_modified(|progress| {
            let previous = std::mem::replace(&mut progress.wait_reason, reason);
            let is_new = previous.as_ref().map(discriminant) != reason.as_ref().map(discriminant);
            reason.filter(|_| is_new).inspect(|reason| tracing::warn!("{reason}"));
            is_new
        });
    }

    /// Records why the disk has refused a load, or with `None` that it has stored one.
    pub fn set_load_error(&self, error: Option<String>) {
        self.progress.send_if_modified(|progress| {
            progress.load_error = error;
            false
        });
    }

    /// Applies [`Interceptor::withholds_row_proof`](crate::Interceptor::withholds_row_proof).
    #[cfg(feature = "simulation")]
    pub fn withholds_row_proof(&self, analyst: vfq_core::ids::MemberId) -> bool {
        self.options.interceptor.as_ref().is_some_and(|hooks| hooks.withholds_row_proof(analyst))
    }

    /// Stops every task, waits for running jobs and unlocks the data directory.
    pub async fn shut_down(&self) {
        self.cancellation.cancel();
        for tracker in [&self.tasks, &self.jobs] {
            tracker.close();
            tracker.wait().await;
        }
        self.coordinators.disconnect();
        if let Some(buffer) = &self.handler.query_buffer {
            buffer.close().await;
        }
        if let Err(error) = self.directory_lock.unlock() {
            tracing::warn!(%error, "cannot unlock the data directory");
        }
    }
}
