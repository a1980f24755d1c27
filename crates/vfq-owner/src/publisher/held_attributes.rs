//! Keeps the log's definition and first row of each attribute true to the stored rows.
//!
//! Stored rows name an attribute by its identifier. So they may be published only while the log
//! gives that identifier the definition that it had when they were loaded, and the owner announces
//! an attribute again if a disaster has cost the log its announcement.
//!
//! The registry takes an attribute's first row from the last root that does not commit to it. So
//! that root must hold exactly the rows that were loaded without the attribute.

use vfq_core::entry::Write;
use vfq_core::schema::find_attribute;
use vfq_core::state::OwnerRecord;
use vfq_store::{RowStore, SchemaVersion, StoredRows, UnloggedAttribute};
use vfq_verify::VerifiedOwnerState;

use super::Publisher;
use crate::error::OwnerError;
use crate::workers::Queue;

const RELOAD_HINT: &str = "so remove the data directory, have the steward reset this owner, and \
    announce and load everything again, including each deletion and opt-out";

/// The announced attributes that the newest root does not commit to.
pub struct PendingAttributes {
    /// The `attribute_count` of the newest root.
    committed_count: u32,
    committed_row_count: u64,
    stored_row_count: u64,
    /// The first row of each, in the order of announcement. `None` if no load could use it yet.
    first_rows: Vec<Option<u64>>,
}

impl PendingAttributes {
    /// Returns the most appended rows and attributes that the next root may hold.
    pub fn find_limits(&self) -> (u64, u32) {
        let announced_count = self.committed_count + self.first_rows.len() as u32;
        let attribute_count = (self.committed_count..announced_count)
            .find(|&count| self.compute_row_count(count) > self.committed_row_count)
            .unwrap_or(announced_count);
        (self.compute_row_count(attribute_count), attribute_count)
    }

    /// Returns whether a reset or a disaster has voided the commitment to any of the attributes.
    pub fn is_restoring(&self) -> bool {
        self.first_rows.iter().any(Option::is_some)
    }

    /// Returns the most rows of a root with `attribute_count`.
    fn compute_row_count(&self, attribute_count: u32) -> u64 {
        let omitted = &self.first_rows[(attribute_count - self.committed_count) as usize..];
        let row_count = omitted.iter().flatten().copied().fold(self.stored_row_count, u64::min);
        row_count.max(self.committed_row_count)
    }
}

impl Publisher {
    /// Stores the attributes of `state`, which must precede any root that commits to them. Fails
    /// while `state` lacks one that stored rows hold, or that can be announced again. Returns
    /// false if a later state has the announcement of a history attribute.
    pub(super) async fn reconcile_attributes(
        &mut self,
        state: &VerifiedOwnerState,
    ) -> Result<bool, OwnerError> {
        let (context, schema) = (&self.context, state.catalog().attributes());
        let job_state = state.clone();
        let job = context.run_job(Queue::Disk, move |context| {
            context.access_rows(|store| {
                // A recovery can remove an announcement that loads are waiting for.
                store.limit_required_attributes(job_state.record().attributes.len() as u32);
                Ok(store.record_attributes(&job_state)?)
            })
        });
        for UnloggedAttribute { id, definition, has_values } in job.await? {
            let Some(definition) = definition else {
                let hint = format!("the stored values have no definition, {RELOAD_HINT}");
                return Err(OwnerError::LostAttribute { name: format!("id {id}"), hint });
            };
            let is_name_free = find_attribute(schema, &definition.name).is_none();
            let hint = if schema.get(id.index()) == Some(&definition)
                || (is_name_free && schema.len() == id.index())
            {
                let (identity, network) = (&context.identity, state.catalog().network());
                let write = Write::sign_announcement(
                    identity.owner_id,
                    definition.clone(),
                    network,
                    &identity.key,
                );
                // The publisher repeats this call until the state has the announcement.
                match context.coordinators.submit_write(&write).await {
                    Ok(receipt) if !context.options.history_attributes.is_empty() => {
                        let is_current =
                            |state: &VerifiedOwnerState| state.checkpoint().size() > receipt.index;
                        context.coordinators.wait_for_state(is_current).await;
                        return Ok(false);
                    }
                    Ok(_) => "the owner is announcing it again".to_owned(),
                    Err(error) => format!("the owner is announcing it again, but {error}"),
                }
            } else if !has_values && is_name_free && schema.len() < id.index() {
                // Announced now, it would take the identifier that another owner's rows need.
                continue;
            } else if !has_values {
                let job = context.run_job(Queue::Disk, move |context| {
                    Ok(context.access_rows(|store| store.remove_attribute(id))?)
                });
                job.await?;
                continue;
            } else if is_name_free && schema.len() < id.index() {
                "the owner waits until other attributes have taken the lower identifiers".to_owned()
            } else {
                format!("its name or identifier has been taken, {RELOAD_HINT}")
            };
            return Err(OwnerError::LostAttribute { name: definition.name, hint });
        }
        Ok(true)
    }

    /// Describes the attributes of `record` that the newest root lacks, with `rows` or later ones.
    /// No load without these attributes commits from now on.
    pub(super) async fn list_pending_attributes(
        &mut self,
        record: &OwnerRecord,
        rows: StoredRows,
    ) -> Result<(PendingAttributes, StoredRows), OwnerError> {
        let root = self.head.as_ref().map(|head| head.version.root()).or(record.current_root());
        let pending = PendingAttributes {
            committed_count: root.map_or(0, |root| root.attribute_count),
            committed_row_count: root.map_or(0, |root| root.count_appended_rows()),
            stored_row_count: rows.get_position().appended_count,
            first_rows: Vec::new(),
        };
        let announced = record.attributes.iter().skip(pending.committed_count as usize);
        let ids = Vec::from_iter(announced.map(|announced| announced.attribute));
        if ids.is_empty() {
            return Ok((pending, rows));
        }
        let attribute_count = record.attributes.len() as u32;
        let version = SchemaVersion { reset_count: record.reset_count, attribute_count };
        let read_first_rows = move |store: &mut RowStore| {
            store.require_schema_version(version);
            let first_rows = ids.into_iter().map(|id| store.find_first_row(id)).collect();
            Ok((
                PendingAttributes { stored_row_count: store.row_count(), first_rows, ..pending },
                store.create_snapshot(),
            ))
        };
        self.context.run_job(Queue::Disk, |context| context.access_rows(read_first_rows)).await
    }
}
