//! Finds the statements that releases before network format 5 computed wrongly from the right scans.
//!
//! A saved answer holds scans and no table, so verification would otherwise change its table silently.

use vfq_core::ids::OwnerId;
use vfq_core::predicate::Predicate;
use vfq_core::state::{OwnerValues, RegistryState};

use crate::cell::CellType;
use crate::query::{Operation, OuterColumn, OwnerColumn, Query, Rank, Statistic, Term};
use crate::{BoundPlan, Plan, PlanError, bind_plan};

/// A fault of those releases.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Correction {
    /// A scan that is added and subtracted was subtracted twice.
    #[error("subtracted the records of some patients twice; this table is corrected")]
    CancellingScan,
    /// An interpolated decimal was computed from a double, and rounded down.
    #[error("could get the last digit of a decimal QUANTILE_CONT wrong; this table is corrected")]
    DecimalQuantile,
    /// See [`Query::has_normalized_formula_test`].
    #[error("did not normalize a literal that is compared with a formula; this table is corrected")]
    FormulaLiteral,
    /// See [`check_negated_owners`].
    #[error(
        "did not check whether a record without patient_id at an unselected owner makes NOT IN \
         unknown; this table ignores such records"
    )]
    UncheckedNegation,
}

/// Returns the faults that can have changed the table of `query` with `plan` at `state`.
pub fn list_corrections(query: &Query, plan: &Plan, state: &RegistryState) -> Vec<Correction> {
    let has_cancelling_scan = query.patients.is_some()
        && bind_plan(query, plan, state).is_ok_and(|bound| bound.has_cancelling_scan());
    let corrections = [
        (has_cancelling_scan, Correction::CancellingScan),
        (has_decimal_quantile(query, state), Correction::DecimalQuantile),
        (query.has_normalized_formula_test, Correction::FormulaLiteral),
        (check_negated_owners(query, state).is_err(), Correction::UncheckedNegation),
    ];
    corrections
        .into_iter()
        .filter_map(|(applies, correction)| applies.then_some(correction))
        .collect()
}

/// Fails if `NOT IN` depends on the rows without a key of an owner that no scan of `query` asks.
pub fn check_negated_owners(query: &Query, state: &RegistryState) -> Result<(), PlanError> {
    let Some(patients) = query.patients.as_ref().filter(|it| !it.negated_owners.is_false()) else {
        return Ok(());
    };
    let has_key =
        |id: OwnerId| state.get_owner(id).is_some_and(|it| it.has_attribute(patients.key));
    let is_unchecked = |owner: OwnerValues| {
        let is_selected = |filter: &Predicate<OwnerColumn>| {
            filter.evaluate(&|column, set| set.contains(&column.get_value(owner)))
        };
        !owner.is_revoked
            && !is_selected(&query.owner_filter)
            && is_selected(&patients.negated_owners)
            && has_key(owner.id)
    };
    match state.list_owner_values().any(is_unchecked) {
        true => Err(PlanError::UnselectedOwnerInNegation),
        false => Ok(()),
    }
}

fn has_decimal_quantile(query: &Query, state: &RegistryState) -> bool {
    let is_decimal = |cell_type| matches!(cell_type, CellType::Decimal { .. });
    let has_inner = query.formulas.iter().any(|formula| {
        matches!(formula.operation, Operation::Interpolation { .. })
            && is_decimal(formula.cell_type)
    });
    has_inner
        || query.outer_selects.iter().any(|outer| {
            outer.columns.iter().any(|column| {
            let (OuterColumn::Aggregate(aggregate) | OuterColumn::Window(aggregate, _)) = column
            else {
                return false;
            };
            let operand_type = match aggregate.operand {
                Term::Formula(index) => outer.formulas[index].cell_type,
                other => query.get_cell_type(other, state.catalog().attributes()),
            };
            // A double holds the position of a median exactly.
            matches!(aggregate.statistic, Statistic::Continuous(parts) if parts != Rank::PARTS / 2)
                && is_decimal(operand_type)
        })
        })
}

impl BoundPlan {
    fn has_cancelling_scan(&self) -> bool {
        self.subtracted_sources.iter().any(|&(scan_index, source_index)| {
            let sources = &self.sources[scan_index];
            !self.row_scans[scan_index].scan.filter.is_false()
                && sources.iter().filter(|source| **source == sources[source_index]).count() > 1
        })
    }
}
