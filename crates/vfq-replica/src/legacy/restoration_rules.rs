//! The admission rules for what the disaster recovery of format version 3 logged.

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::entry::OwnerRestoration;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, find_attribute};
use vfq_core::state::{AnnouncedAttribute, Catalog, Challenges, RootState, Suspension};

use super::view_rules::{declare_attribute_views, has_room_for_attribute_views};
use crate::catalog_rules::{adopt_attribute, retire_attributes};
use crate::error::{check_limit, check_sequence};
use crate::owner_rules::reset_record;
use crate::{Rejection, Replica};

impl Replica {
    pub(crate) fn restore_owner(&mut self, lost: &OwnerRestoration) -> Result<(), Rejection> {
        let mut record = self.require_owner(lost.owner)?.clone();
        if record.reset_count < lost.reset_count {
            reset_record(&mut record);
            record.reset_count = lost.reset_count;
        }
        for &reset_count in &lost.suspended_reset_counts {
            check_limit("a suspension's reset_count", reset_count.into(), lost.reset_count.into())?;
            if record.find_suspension(reset_count).is_none() {
                record.suspensions.push(Suspension { entry_index: self.tree_size(), reset_count });
                if reset_count == record.reset_count {
                    record.challenges = Challenges::None;
                }
            }
        }
        for &(attribute, _) in &lost.attributes {
            let announced_ids = BASE_ATTRIBUTE_COUNT..self.catalog().attributes().len();
            if !announced_ids.contains(&attribute.index()) {
                return Err(Rejection::Malformed(format!(
                    "attribute id {attribute} is not that of an announced attribute"
                )));
            }
            if record.attributes.iter().all(|announced| announced.attribute != attribute) {
                // No entry is a receipt for the owner's announcement, so the owner can repeat it.
                let (first_row_index, entry_index) = (record.get_confirmed_row_count(), 0);
                let announced = AnnouncedAttribute { attribute, first_row_index, entry_index };
                record.attributes.push(announced);
            }
        }
        if lost.needs_row_comparison(&record) {
            check_limit("row_count", lost.row_count, record.enrollment.body.max_rows)?;
            let is_reset = record.root_state.is_reset();
            let OwnerRestoration { row_count, row_log_root, .. } = *lost;
            record.root_state = RootState::Incomplete { is_reset, row_count, row_log_root };
            let committed_count = record.current_root().map_or(0, |root| root.attribute_count);
            let committed_row_count = record.row_count();
            for uncommitted in &mut record.attributes[committed_count as usize..] {
                let stated = lost.attributes.iter().find(|(id, _)| *id == uncommitted.attribute);
                let first_row = stated.map_or(row_count, |&(_, first_row)| first_row);
                uncommitted.first_row_index = first_row.min(row_count).max(committed_row_count);
            }
        }
        self.state.set_owner(record);
        Ok(())
    }

    /// Defines `attribute` like an announcement, but only if it gets the identifier `id`.
    ///
    /// A surviving node can hold an unconfirmed announcement with that identifier. No root commits
    /// to such an attribute, so it is replaced, and its announcements are removed. So is one that
    /// an earlier restoration has retired for its name.
    pub(crate) fn restore_attribute(
        &mut self,
        id: AttributeId,
        attribute: &Attribute,
    ) -> Result<(), Rejection> {
        let schema = self.catalog().attributes();
        if schema.get(id.index()).is_none_or(|logged| logged == attribute) {
            let existing_id = find_attribute(schema, &attribute.name);
            let next_index = existing_id.map_or(schema.len(), AttributeId::index);
            check_sequence("attribute id", id.0.into(), next_index as u64)?;
            return adopt_attribute(self.state.catalog_mut(), attribute).map(drop);
        }
        let replaced_ids = [Some(id), find_attribute(schema, &attribute.name)];
        let mut holders = Vec::new();
        for record in self.state.owners() {
            let committed_count = record.root.as_ref().map_or(0, |root| root.body.attribute_count);
            let mut committed = record.attributes.iter().take(committed_count as usize);
            if let Some(held) = committed.find(|held| replaced_ids.contains(&Some(held.attribute)))
            {
                let (owner, id) = (record.id(), held.attribute);
                return Err(Rejection::Malformed(format!(
                    "the root of owner {owner} commits to the conflicting attribute id {id}"
                )));
            }
            if record.attributes.iter().any(|held| held.attribute == id) {
                holders.push(record.clone());
            }
        }
        redefine_attribute(self.state.catalog_mut(), id, attribute)?;
        for mut record in holders {
            record.attributes.retain(|held| held.attribute != id);
            self.state.set_owner(record);
        }
        Ok(())
    }
}

/// Gives the announced attribute `id` another definition, with the standing views of a new one.
/// Retires any other attribute that has its name.
fn redefine_attribute(
    catalog: &mut Catalog,
    id: AttributeId,
    attribute: &Attribute,
) -> Result<(), Rejection> {
    attribute.validate().map_err(|error| Rejection::Malformed(error.to_string()))?;
    let mut changed = catalog.clone();
    if !changed.attributes()[id.index()].is_retired() {
        retire_attributes(&mut changed, &[id])?;
    }
    if let Some(other_id) = find_attribute(changed.attributes(), &attribute.name) {
        retire_attributes(&mut changed, &[other_id])?;
    }
    changed.replace_attribute(id, attribute.clone());
    if has_room_for_attribute_views(&changed) {
        declare_attribute_views(&mut changed, id)?;
    }
    *catalog = changed;
    Ok(())
}
