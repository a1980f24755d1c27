//! Deletes the files that nobody needs, and the oldest ones above `max_disk_mib`.
//!
//! Half of that limit is for the feed, which refuses more, and half for closed periods. The files
//! of late and overdue owners are never deleted for it, since those owners need them to catch up.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use vfq_core::ids::OwnerId;
use vfq_replica::Replica;

use crate::context::{Context, divide_period};
use crate::files::{list_numbers, measure_directory};
use crate::history::select_segments;
use crate::period::ClosedPeriod;

const PASSES_PER_PERIOD: u64 = 60;
const MIN_INTERVAL: Duration = Duration::from_secs(1);

/// Runs until the future is dropped.
pub async fn delete_obsolete_files(context: Arc<Context>) {
    loop {
        let (latest, context) = (context.wait_for_size(0).await, context.clone());
        let interval = divide_period(&latest.state, PASSES_PER_PERIOD, MIN_INTERVAL);
        let pass = tokio::task::spawn_blocking(move || {
            // With a replaced key, nothing seems to be needed until the restart with the new one.
            if context.find_own_id(&latest.state).is_none() {
                return;
            }
            delete_sources(&context, &latest.state);
            let period_bytes = delete_periods(&context, &latest.state);
            let log_bytes = measure_directory(&context.log_directory);
            *context.disk_bytes.lock() = period_bytes + log_bytes + context.feed.count_bytes();
        });
        pass.await.expect("the deletion does not panic");
        tokio::time::sleep(interval).await;
    }
}

/// Keeps the log and the feed of a period until it expires, for peers that have lost theirs.
fn delete_sources(context: &Context, state: &Replica) {
    let has_room = context.feed.has_room(state);
    let needed = state.list_periods().filter(|(number, _, owners)| {
        let is_pending = !state.is_period_closed(*number)
            || context.retry_times.lock().get(number) != Some(&None)
                && context.needs_closing(state, *number, owners);
        is_pending || has_room && !state.is_period_expired(*number)
    });
    let first_round =
        needed.map(|(_, rounds, _)| *rounds.start()).fold(state.get_first_open_round(), Ord::min);
    context.feed.delete_segments(first_round);
    let sizes = list_numbers(&context.log_directory);
    for size in &sizes[..sizes.len() - select_segments(&sizes, first_round).len()] {
        let _ = fs::remove_file(context.log_directory.join(size.to_string()));
    }
}

/// Returns the size of the remaining periods.
fn delete_periods(context: &Context, state: &Replica) -> u64 {
    context.scopes.retain_periods(|number| state.is_period_retained(number));
    context.retry_times.lock().retain(|&number, _| state.is_period_retained(number));
    let mut usages = Vec::new();
    // A period that was closed at a later checkpoint than `state` is not judged by it.
    let is_known = |period: &&Arc<ClosedPeriod>| {
        !period.is_of_epoch(state) || period.manifest.scope.checkpoint_size <= state.tree_size()
    };
    for period in context.list_periods().iter().rev().filter(is_known) {
        let number = period.number();
        if !period.is_of_epoch(state) || !state.is_period_retained(number) {
            context.delete_period(period);
            continue;
        }
        if state.is_past_deadline(number) {
            period.scans.lock().take();
        }
        usages.push((period.clone(), delete_settled_owners(context, state, period)));
    }
    let mut total_bytes = usages.iter().map(|(_, usage)| usage.spared_bytes).sum();
    // The latest period stays, whatever its size.
    for (index, (period, usage)) in usages.iter().enumerate() {
        let fits = index == 0 || total_bytes + usage.other_bytes <= context.max_disk_bytes / 2;
        if fits || usage.other_bytes == 0 {
            total_bytes += usage.other_bytes;
            continue;
        }
        tracing::warn!(
            period = period.number(),
            "deleting a period's files, because of max_disk_mib"
        );
        counter!("vfq_certifier_evicted_periods_total").increment(1);
        context.retry_times.lock().insert(period.number(), None);
        match usage.spared_bytes {
            0 => context.delete_period(period),
            _ => usage.other_owners.iter().for_each(|&owner| period.delete_owner(owner)),
        }
    }
    total_bytes
}

/// The remaining files of a closed period.
#[derive(Default)]
struct DiskUsage {
    /// The size of the late owners' files, and of the shared ones if there is such an owner.
    spared_bytes: u64,
    other_bytes: u64,
    /// The owners of the other files.
    other_owners: BTreeSet<OwnerId>,
}

/// Deletes the files of the owners that need no certificate of `period`.
fn delete_settled_owners(context: &Context, state: &Replica, period: &ClosedPeriod) -> DiskUsage {
    let (late, mut usage) = (state.list_late_owners(period.number()), DiskUsage::default());
    let mut shared_bytes = 0;
    for (owner, file) in list_files(period) {
        let size_bytes = file.metadata().map_or(0, |metadata| metadata.len());
        match owner {
            None => shared_bytes += size_bytes,
            Some(owner)
                if !period.can_attest(owner)
                    || !context.needs_certificate(state, period.number(), owner) =>
            {
                period.delete_owner(owner);
                let _ = fs::remove_file(file.path());
            }
            Some(owner) if late.contains(owner) => usage.spared_bytes += size_bytes,
            Some(owner) => {
                usage.other_bytes += size_bytes;
                usage.other_owners.insert(owner);
            }
        }
    }
    match usage.spared_bytes {
        0 => usage.other_bytes += shared_bytes,
        _ => usage.spared_bytes += shared_bytes,
    }
    usage
}

/// Iterates over the files of `period`, each with its owner if it has one.
fn list_files(period: &ClosedPeriod) -> impl Iterator<Item = (Option<OwnerId>, fs::DirEntry)> {
    fs::read_dir(&period.directory).into_iter().flatten().flatten().map(|file| {
        let owner = file.file_name().to_str().and_then(|name| name.split_once('.')?.0.parse().ok());
        (owner.map(OwnerId), file)
    })
}

impl ClosedPeriod {
    pub fn is_of_epoch(&self, state: &Replica) -> bool {
        self.manifest.epoch == (state.network(), state.catalog().key_set().body.epoch.number)
    }
}
