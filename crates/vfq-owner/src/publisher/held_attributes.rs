//! Announces attributes again if a disaster has cost the log their announcements.
//!
//! Stored rows name an attribute by its identifier. So they may be published only while the log
//! gives that identifier the definition that it had when they were loaded.

use serde::{Deserialize, Serialize};
use vfq_core::entry::Write;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, find_attribute};
use vfq_files::FileFormat;
use vfq_verify::VerifiedOwnerState;

use super::Publisher;
use crate::error::OwnerError;
use crate::workers::Queue;

const FILE_NAME: &str = "attributes";
const FILE_FORMAT: FileFormat = FileFormat { magic: b"vfq-attributes\n", version: 1 };

/// An attribute that the log has shown the owner to hold.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct HeldAttribute {
    id: AttributeId,
    definition: Attribute,
    /// No earlier row has a value.
    first_row_index: u64,
}

impl Publisher {
    /// Stores the attributes of `state`, which must precede any root that commits to them. Fails
    /// while `state` lacks a stored one that some of the `row_count` rows may hold.
    pub(super) async fn reconcile_attributes(
        &mut self,
        state: &VerifiedOwnerState,
        row_count: u64,
    ) -> Result<(), OwnerError> {
        let (context, schema) = (&self.context, state.catalog().attributes());
        let path = context.config.data_directory.join(FILE_NAME);
        let logged =
            Vec::from_iter(state.record().attributes.iter().map(|announced| HeldAttribute {
                id: announced.attribute,
                definition: schema[announced.attribute.index()].to_announced(),
                first_row_index: announced.first_row_index,
            }));
        let stored =
            self.held_attributes.get_or_insert_with(|| FILE_FORMAT.read(&path).unwrap_or_default());
        if *stored == logged {
            return Ok(());
        }
        for HeldAttribute { id, definition, first_row_index } in stored.iter() {
            if logged.iter().any(|held| (held.id, &held.definition) == (*id, definition)) {
                continue;
            }
            let is_name_free = find_attribute(schema, &definition.name).is_none();
            let hint = if schema.get(id.index()) == Some(definition)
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
                let _ = context.coordinators.submit_write(&write).await;
                "the owner is announcing it again"
            } else if *first_row_index >= row_count {
                continue;
            } else if is_name_free && schema.len() < id.index() {
                "the owner waits until other attributes have taken the lower identifiers"
            } else {
                "its name or identifier has been taken, so remove the data directory, have the steward \
                 reset this owner, and announce and load everything again"
            };
            return Err(OwnerError::LostAttribute {
                name: definition.name.to_string(),
                hint: hint.to_owned(),
            });
        }
        let job = context.run_job(Queue::Disk, move |_| {
            Ok(FILE_FORMAT.write(&path, &logged).map(|()| logged)?)
        });
        *stored = job.await?;
        Ok(())
    }
}
