//! Turns each period that has closed in the log into listings, with the peers' help if necessary.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use metrics::{counter, histogram};
use rayon::prelude::*;
use tokio::time::{sleep, timeout};
use vfq_core::attestation::{PeriodNumber, REQUIRED_ATTESTATION_COUNT};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::OwnerId;
use vfq_core::keys::PublicKey;
use vfq_core::round::RoundId;
use vfq_files::FileError;
use vfq_protocol::certification::FedEntry;
use vfq_replica::Replica;

use crate::context::{Context, divide_period};
use crate::entry::is_partial;
use crate::feed::{EntryLocation, compute_entry_key};
use crate::history::History;
use crate::peers::{MAX_REQUESTED_ENTRIES, Peer, connect_peers};
use crate::period::ClosedPeriod;
use crate::rebuild::PeriodBuilder;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Peers that do not respond are asked again for the period divided by this, and at least
/// [`MIN_PEER_WAIT`]. It is also the delay after a failure.
const PEER_WAIT_DIVISOR: u64 = 20;
const MIN_PEER_WAIT: Duration = Duration::from_secs(4);
/// One peer's transfer may take the period divided by this, and at least [`MIN_TRANSFER_TIMEOUT`].
const TRANSFER_TIMEOUT_DIVISOR: u64 = 4;
const MIN_TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
enum CloseError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("neither this certifier nor a peer has the period's part of the log")]
    MissingLog,
    #[error("peers no longer have all of the period's entries")]
    MissingEntries,
}

/// One attempt to close a period.
struct Closing<'a> {
    context: &'a Arc<Context>,
    latest: &'a Replica,
    number: PeriodNumber,
    first_round: RoundId,
}

/// Yields each peer until it has responded, or the time for that has passed.
struct PeerQueue {
    pending: Vec<Peer>,
    silent: Vec<Peer>,
    deadline: Instant,
}

/// The peers that have supplied each partial entry, by its digest.
#[derive(Default)]
struct Suppliers(HashMap<Hash, BTreeSet<PublicKey>>);

/// Runs until the future is dropped.
pub async fn close_periods(context: Arc<Context>) {
    let mut next_size = 0;
    loop {
        sleep(POLL_INTERVAL).await;
        let latest = context.wait_for_size(next_size).await;
        let state = &latest.state;
        next_size =
            if latest.checkpoint.signed.epoch_number() == 0 { state.tree_size() + 1 } else { 0 };
        let due = state.list_periods().filter_map(|(number, rounds, owners)| {
            let retry_time = context.retry_times.lock().get(&number).copied();
            let is_due = state.is_period_closed(number)
                && retry_time.is_none_or(|time| time.is_some_and(|time| time <= Instant::now()))
                && context.needs_closing(state, number, owners);
            let owners = owners.iter().filter(|&owner| context.may_attest(state, number, owner));
            is_due.then(|| (number, *rounds.start(), Vec::from_iter(owners)))
        });
        for (number, first_round, owners) in Vec::from_iter(due) {
            let start_time = Instant::now();
            let closing = Closing { context: &context, latest: state, number, first_round };
            match closing.close_period(owners).await {
                Ok(period) => {
                    histogram!("vfq_certifier_closing_seconds").record(start_time.elapsed());
                    context.periods.lock().insert(number, Arc::new(period));
                }
                Err(error) => {
                    tracing::warn!(period = number, %error, "cannot close the period");
                    let retry_time =
                        Instant::now() + divide_period(state, PEER_WAIT_DIVISOR, MIN_PEER_WAIT);
                    let may_retry = !state.is_period_expired(number);
                    context.retry_times.lock().insert(number, may_retry.then_some(retry_time));
                }
            }
        }
    }
}

/// Runs `job` at the normal priority, which the feed's lock requires.
async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(job).await.expect("a panic in a job ends the process")
}

impl Closing<'_> {
    async fn close_period(self, owners: Vec<OwnerId>) -> Result<ClosedPeriod, CloseError> {
        let history = self.find_history().await.ok_or(CloseError::MissingLog)?;
        let _ = timeout(self.get_transfer_timeout(), self.wait_for_feed(&history)).await;
        // If this future is dropped, its job fails at the next write, and affects no later attempt.
        let parent = &self.context.temporary_directory;
        let directory = tempfile::Builder::new()
            .permissions(PermissionsExt::from_mode(0o700))
            .tempdir_in(parent);
        let directory = directory.map_err(FileError::with_path(parent))?;
        let (context, path) = (self.context.clone(), directory.path().to_owned());
        let (locations, history) = run_blocking(move || {
            let keys = history.entries.iter().map(|logged| compute_entry_key(&logged.entry));
            (Vec::from_iter(keys.map(|key| context.feed.locate_entry(&key))), history)
        })
        .await;
        let job = self.run_job(move || {
            let builder = PeriodBuilder::new(path, history, &owners);
            let outcomes = builder.history.entries.par_iter().enumerate().map(|(index, logged)| {
                let fed = locations[index].as_ref().and_then(EntryLocation::read_entry);
                let is_added = fed.map_or(Ok(false), |it| builder.add_entry(logged, &it))?;
                Ok((!is_added).then_some(index))
            });
            let failed = outcomes
                .filter_map(Result::transpose)
                .collect::<Result<BTreeSet<_>, FileError>>()?;
            Ok::<_, FileError>((Arc::new(builder), failed))
        });
        let (builder, mut failed) = job.await?;
        let (mut peers, mut suppliers) = (None, Suppliers::default());
        while !failed.is_empty()
            && let Some(peer) = peers.get_or_insert_with(|| self.list_peers()).take_peer().await
        {
            let transfer = self.fetch_entries(&peer, &builder, &mut failed, &mut suppliers);
            if !transfer.await? {
                peers.iter_mut().next().expect("the loop has listed the peers").silent.push(peer);
            }
        }
        // An attestation with needless exceptions would release an overdue owner without a proof.
        // Nor may a rebuild replace a period that has none.
        let known = self.context.periods.lock().get(&self.number).cloned();
        if (self.latest.is_past_deadline(self.number)
            || known.is_some_and(|known| known.manifest.scope.exceptions.is_empty()))
            && !(failed.is_empty() && builder.history.is_complete)
        {
            return Err(CloseError::MissingEntries);
        }
        let mut counts = BTreeMap::<_, u64>::new();
        failed.iter().for_each(|&it| {
            *counts.entry(builder.history.entries[it].entry.coordinator).or_default() += 1
        });
        for (coordinator, entry_count) in counts {
            tracing::warn!(period = self.number, %coordinator, entry_count, "cannot rebuild entries of the coordinator");
            counter!("vfq_certifier_exceptions_total", "coordinator" => coordinator.to_string())
                .increment(entry_count);
        }
        self.run_job(move || builder.finish(&failed)).await?;
        let path = self.context.periods_directory.join(self.number.to_string());
        let _ = std::fs::remove_dir_all(&path);
        std::fs::rename(directory.path(), &path).map_err(FileError::with_path(&path))?;
        Ok(ClosedPeriod::open(&path)?)
    }

    async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.context.workers.run_job(job).await
    }

    /// Waits until the feed has every entry of `history`, or accepts no further one.
    async fn wait_for_feed(&self, history: &History) {
        let (feed, last_round) = (&self.context.feed, RoundId(history.log_range.end - 1));
        for logged in &history.entries {
            let key = compute_entry_key(&logged.entry);
            while !feed.has_entry(&key) && !feed.is_final(last_round) {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Returns the first complete history, or else this certifier's incomplete one.
    async fn find_history(&self) -> Option<History> {
        let Self { context, number, first_round, .. } = *self;
        let read_history = |directory: std::path::PathBuf| {
            let (trust, epoch) =
                (context.trust.clone(), self.latest.catalog().key_set().body.epoch.number);
            self.run_job(move || History::read(&directory, &trust, number, first_round, epoch))
        };
        let own = read_history(context.log_directory.clone()).await;
        if own.as_ref().is_some_and(|history| history.is_complete) {
            return own;
        }
        let mut peers = self.list_peers();
        while let Some(peer) = peers.take_peer().await {
            let directory = tempfile::tempdir_in(&context.temporary_directory).ok()?;
            let range = (first_round, self.latest.tree_size());
            let copy = peer.copy_log(directory.path(), range, context.max_disk_bytes / 8);
            if timeout(self.get_transfer_timeout(), copy).await.ok().flatten().is_none() {
                peers.silent.push(peer);
            } else if let Some(history) = read_history(directory.path().into()).await
                && history.is_complete
            {
                return Some(history);
            }
        }
        own
    }

    /// Removes from `failed` what `peer` supplies. Returns whether it has responded to every request.
    async fn fetch_entries(
        &self,
        peer: &Peer,
        builder: &Arc<PeriodBuilder>,
        failed: &mut BTreeSet<usize>,
        suppliers: &mut Suppliers,
    ) -> Result<bool, FileError> {
        let (history, deadline) = (&builder.history, Instant::now() + self.get_transfer_timeout());
        let mut remainder = &Vec::from_iter(failed.iter().copied())[..];
        while !remainder.is_empty() {
            let requested = remainder.iter().take(MAX_REQUESTED_ENTRIES);
            let keys =
                requested.map(|&index| compute_entry_key(&history.entries[index].entry)).collect();
            let page = peer.fetch_entries(RoundId(history.log_range.end - 1), keys).await;
            let Some(page) = page.filter(|_| Instant::now() < deadline) else { return Ok(false) };
            let indexes =
                remainder.split_off(..page.len()).expect("a page has no more than was requested");
            let page = indexes.iter().zip(page).filter_map(|(&index, it)| Some((index, it?)));
            let page = Vec::from_iter(
                page.filter(|(_, it)| suppliers.add_entry(peer.get_public_key(), it)),
            );
            let builder = builder.clone();
            let add_entry = move |(index, fed): (usize, FedEntry)| {
                let is_added = builder.add_entry(&builder.history.entries[index], &fed)?;
                Ok(is_added.then_some((index, fed)))
            };
            let job = || page.into_par_iter().map(add_entry).collect::<Result<Vec<_>, FileError>>();
            let added = Vec::from_iter(self.run_job(job).await?.into_iter().flatten());
            added.iter().for_each(|(index, _)| _ = failed.remove(index));
            counter!("vfq_certifier_fed_entries_total", "outcome" => "from_peer")
                .increment(added.len() as u64);
            let (context, latest) = (self.context.clone(), self.latest.clone());
            let store_entry = move |(_, fed)| context.feed.store_rebuilt_entry(fed, &latest);
            run_blocking(|| added.into_iter().try_for_each(store_entry)).await?;
        }
        Ok(true)
    }

    fn list_peers(&self) -> PeerQueue {
        let deadline =
            Instant::now() + divide_period(self.latest, PEER_WAIT_DIVISOR, MIN_PEER_WAIT);
        PeerQueue {
            pending: connect_peers(self.context, self.latest),
            silent: Vec::new(),
            deadline,
        }
    }

    fn get_transfer_timeout(&self) -> Duration {
        divide_period(self.latest, TRANSFER_TIMEOUT_DIVISOR, MIN_TRANSFER_TIMEOUT)
    }
}

impl Suppliers {
    /// Returns whether `fed` can be checked, or enough peers have supplied it that one is honest.
    fn add_entry(&mut self, peer: PublicKey, fed: &FedEntry) -> bool {
        !is_partial(fed) || {
            let peers = self.0.entry(hash_value("vfq/partial-entry/v1", fed)).or_default();
            peers.insert(peer);
            peers.len() >= REQUIRED_ATTESTATION_COUNT
        }
    }
}

impl PeerQueue {
    async fn take_peer(&mut self) -> Option<Peer> {
        if self.pending.is_empty() && !self.silent.is_empty() && Instant::now() < self.deadline {
            sleep(POLL_INTERVAL).await;
            self.pending.append(&mut self.silent);
        }
        (!self.pending.is_empty()).then(|| self.pending.remove(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::reduce_entry;
    use crate::entry::tests::build_entry;

    #[test]
    fn accepts_a_partial_entry_only_from_three_peers_that_agree() {
        let reduce = |fed| reduce_entry(fed, |owner| owner.0 < 2).unwrap();
        let (complete, mut suppliers) = (build_entry(0, b"scan", b"true"), Suppliers::default());
        let partial = reduce(complete.clone());
        let replies = reduce(build_entry(0, b"scan", b"false")).replies;
        let altered = FedEntry { replies, ..partial.clone() };
        let supplied = [
            (0, &complete),
            (0, &partial),
            (1, &partial),
            (1, &partial),
            (2, &altered),
            (3, &partial),
        ];
        let accepted = supplied.map(|(peer, fed)| suppliers.add_entry(PublicKey([peer; 32]), fed));
        assert_eq!(accepted, [true, false, false, false, false, true]);
    }
}
