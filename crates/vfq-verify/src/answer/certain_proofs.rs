//! The row proofs that an answer needs whatever its cells are.

use vfq_core::ids::OwnerId;
use vfq_core::state::OwnerRecord;

use super::accepted_statement::group_owners;
use super::{AnswerVerifier, MissingProofs};

impl AnswerVerifier {
    /// Returns the proofs of the owners that hold more than `max_unproved_share` of a statement's
    /// rows. An exclusion only raises their share. A statement that may need a finer plan has none.
    pub fn list_certain_proofs(&self, max_unproved_share: f64) -> Vec<MissingProofs> {
        let count_rows =
            |&owner: &OwnerId| self.state.get_owner(owner).map_or(0, OwnerRecord::row_count);
        let plans = self.statements.iter().map(|(_, plan)| plan);
        let proofs = plans.filter(|plan| plan.query().list_histograms().is_empty()).map(|plan| {
            let owners = plan.selected_owners.iter().copied();
            let owners = owners.filter(|&owner| self.participants.get_exclusion(owner).is_none());
            let row_count: u64 = owners.clone().map(|owner| count_rows(&owner)).sum();
            let max_row_count = max_unproved_share * row_count as f64;
            group_owners(plan, owners.filter(|owner| count_rows(owner) as f64 > max_row_count))
        });
        proofs.flatten().map(|(scans, owners)| MissingProofs { scans, owners }).collect()
    }
}
