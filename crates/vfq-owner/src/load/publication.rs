//! Waits until a checkpoint includes a stored load.

use std::sync::Arc;

use vfq_store::{RowStore, StoredLoad};

use super::check_suspension;
use crate::commitment::get_position;
use crate::context::Context;
use crate::error::OwnerError;
use crate::status::Publication;
use crate::workers::Queue;

/// Syncs to a fresh checkpoint, and returns the oldest version that it has neither replaced nor
/// voided. A command that submits no write must call this before it reports success.
pub(crate) async fn fetch_current_version(context: &Context) -> Result<u64, OwnerError> {
    let state = context.run_until_stopped(context.coordinators.sync_fresh_state()).await?;
    let record = state.record();
    check_suspension(record)?;
    let next_version = record.get_next_root(state.catalog().network()).version;
    Ok(record.current_root().map_or(next_version, |root| root.version))
}

/// Returns once a checkpoint includes a current root that covers `load`.
pub(crate) async fn wait_until_published(
    context: &Arc<Context>,
    load: StoredLoad,
) -> Result<Publication, OwnerError> {
    let mut changes = context.progress.subscribe();
    let initial_version = changes.borrow().publication.as_ref().map(|known| known.root().version);
    let mut min_version = None;
    let is_empty = load.rows.is_empty() && load.retractions.is_empty();
    loop {
        // The publication is read first: rows that it covers keep their indexes from then on.
        let publication = changes.borrow_and_update().publication.clone();
        let find_end =
            move |store: &mut RowStore| match (store.find_load_end(load.id), store.loss()) {
                (None, loss) if !is_empty || loss.is_some() => Err(OwnerError::LoadDiscarded),
                (_, Some(loss)) => Err(OwnerError::RowsLost(loss.clone())),
                (end, None) => Ok(end.unwrap_or_default()),
            };
        let end =
            context.run_job(Queue::Disk, move |context| context.access_rows(find_end)).await?;
        let covers_load = |publication: &Publication| get_position(publication.root()).covers(end);
        if let Some(publication) = publication.filter(covers_load) {
            let version = Some(publication.root().version);
            if version == initial_version && min_version.is_none() {
                min_version = Some(fetch_current_version(context).await?);
            }
            if version >= min_version {
                return Ok(publication);
            }
        }
        context.run_until_stopped(changes.changed()).await?.expect("context holds the sender");
    }
}
