//! The finer plans that the statements of an answer need.

use std::collections::BTreeMap;

use vfq_plan::{EvaluationError, Plan};

use super::{AnswerError, CommittedAnswer};

impl CommittedAnswer {
    /// Returns the finer plan of each statement, by its text, that the last call of
    /// [`Self::list_missing_proofs`] found to need one and to lack no row proof.
    pub fn list_refinements(&self) -> BTreeMap<String, Plan> {
        let outcomes = self.statements.iter().zip(&self.evaluations);
        let refinements = outcomes.filter_map(|(statement, (table, required))| match table {
            Err(AnswerError::Evaluation { sql, error: EvaluationError::NeedsRefinement(plan) })
                if statement.list_missing_proofs(required).is_empty() =>
            {
                Some((sql.clone(), plan.clone()))
            }
            _ => None,
        });
        refinements.collect()
    }
}
