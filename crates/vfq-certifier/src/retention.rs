//! Deletes the files that nobody needs, and the oldest ones above `max_disk_mib`.
//!
//! Half of that limit is for the feed, which refuses more, and half for closed periods.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use vfq_core::ids::OwnerId;
use vfq_files::FileError;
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
    let has_room = context.feed.has_room(state, context.max_disk_bytes / 2);
    let needed = state.list_periods().filter(|(number, _, owners)| {
        let is_pending = !state.is_period_closed(*number)
            || !context.periods.lock().contains_key(number)
                && context.retry_times.lock().get(number) != Some(&None)
                && owners.iter().any(|owner| context.needs_certificate(state, *number, owner));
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
    let mut total_bytes = 0;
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
        let (mut size_bytes, files) = (0, fs::read_dir(&period.directory));
        for file in files.into_iter().flatten().flatten() {
            let owner =
                file.file_name().to_str().and_then(|name| name.split_once('.')?.0.parse().ok());
            match owner {
                Some(owner) if !context.needs_certificate(state, number, OwnerId(owner)) => {
                    drop(fs::remove_file(file.path()));
                }
                _ => size_bytes += file.metadata().map_or(0, |metadata| metadata.len()),
            }
        }
        if total_bytes > 0 && total_bytes + size_bytes > context.max_disk_bytes / 2 {
            tracing::warn!(
                period = number,
                "deleting a period that is not settled, because of max_disk_mib"
            );
            counter!("vfq_certifier_evicted_periods_total").increment(1);
            context.retry_times.lock().insert(number, None);
            context.delete_period(period);
        } else {
            total_bytes += size_bytes;
        }
    }
    total_bytes
}

impl ClosedPeriod {
    pub fn is_of_epoch(&self, state: &Replica) -> bool {
        self.manifest.epoch == (state.network(), state.catalog().key_set().body.epoch.number)
    }
}

impl Context {
    /// Handles an `error` in the files of `owner`. If they are still needed, the period is deleted,
    /// and so rebuilt.
    pub fn handle_damage(&self, period: &Arc<ClosedPeriod>, owner: OwnerId, error: &FileError) {
        if self
            .get_latest()
            .is_some_and(|it| self.needs_certificate(&it.state, period.number(), owner))
        {
            tracing::warn!(period = period.number(), %error, "rebuilding the period");
            self.delete_period(period);
        }
    }
}
