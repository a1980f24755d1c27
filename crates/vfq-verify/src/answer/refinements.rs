//! The finer plans that the statements of an answer need.

use std::collections::BTreeMap;

use vfq_plan::EvaluationError;

use super::{AnswerError, CommittedAnswer};

impl CommittedAnswer {
    /// Returns the error of each statement, by its text, that the last call of
    /// [`Self::list_missing_proofs`] found to need a finer plan and to lack no row proof.
    pub fn list_refinements(&self) -> BTreeMap<String, EvaluationError> {
        let outcomes = self.statements.iter().zip(&self.evaluations);
        let refinements = outcomes.filter_map(|(statement, (table, required))| match table {
            Err(AnswerError::Evaluation { sql, error })
                if error.needs_refinement()
                    && statement.list_missing_proofs(required).is_empty() =>
            {
                Some((sql.clone(), error.clone()))
            }
            _ => None,
        });
        refinements.collect()
    }
}
