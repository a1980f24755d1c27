//! Traces an outer sum, mean or dispersion, and bounds what a later difference leaves of it.

use super::{Form, Signature, Trace, find_least_count};
use crate::cell::Cell;
use crate::differences::Differences;

/// The result groups and the outer aggregates that a value combines.
#[derive(Clone, Copy, Default)]
pub struct Sources {
    /// The indexes of up to two groups that the value reads outside any total.
    groups: [Option<usize>; 2],
    total: Option<Total>,
}

#[derive(Clone, Copy)]
struct Total {
    /// The patients that remain if a difference cancels no group, one group, or any number.
    remaining_counts: [u64; 3],
    /// Whether [`Differences`] cannot tell what another total cancels.
    is_opaque: bool,
}

impl Sources {
    pub fn from_group(group_index: usize) -> Self {
        Self { groups: [Some(group_index), None], total: None }
    }

    pub fn merge(mut self, other: Self) -> Self {
        for group in other.groups.into_iter().flatten() {
            if let Some(slot) = self.groups.iter_mut().find(|it| it.is_none_or(|it| it == group)) {
                *slot = Some(group);
            }
        }
        self.total = [self.total, other.total].into_iter().flatten().reduce(|left, right| {
            let is_opaque = left.is_opaque || right.is_opaque;
            let indexes = if is_opaque { [2; 3] } else { [0, 1, 2] };
            let remaining_counts = indexes
                .map(|index| find_least_count([left, right].map(|it| it.remaining_counts[index])));
            Total { remaining_counts, is_opaque }
        });
        self
    }

    /// Returns the patients that remain of the totals if these sources are added or subtracted.
    pub fn count_remainder(&self) -> u64 {
        self.total.map_or(0, |total| total.remaining_counts[self.groups.iter().flatten().count()])
    }
}

impl Trace {
    /// Traces `cell`, which is `weight` times the sum of `values`. Without a `weight`, it is another
    /// symmetric function of them. A value is hidden only by others with its signature, since a
    /// reader can separate addends of different scales.
    pub fn from_values(
        cell: &Cell,
        values: &[(&Cell, &Self)],
        weight: Option<f64>,
        differences: &mut Differences,
    ) -> Self {
        let mut variables = values.to_vec();
        variables.retain(|value| value.1.signature.form != Form::Constant);
        if variables.is_empty() {
            return Self::from_cell(cell, 0);
        }
        variables.sort_by_key(|value| value.1.signature);
        let classes =
            Vec::from_iter(variables.chunk_by(|left, right| left.1.signature == right.1.signature));
        let class_counts =
            Vec::from_iter(classes.iter().map(|class| count_class(class, differences)));
        let totals = || variables.iter().filter_map(|value| value.1.sources.total);
        let total_count = find_least_count(totals().map(|total| total.remaining_counts[2]));
        let least_count =
            find_least_count(variables.iter().map(|value| value.1.count).chain([total_count]));
        let second_count = match total_count {
            0 => find_least_count(class_counts.iter().map(|counts| counts[1])),
            _ => least_count,
        };

        let addends = variables.iter().filter(|value| value.0.to_float() != Some(0.0));
        let addends = Vec::from_iter(addends.map(|value| &value.1.product));
        let linear_total = weight.and_then(|weight| differences.add_total(&addends, weight));
        let form = match (variables[variables.len() - 1].1.signature.form, weight) {
            (Form::Total, Some(1.0)) => Form::Total,
            (Form::Total | Form::Scaled, Some(_)) => Form::Scaled,
            (form, _) => form.max(Form::Ratio),
        };
        let is_opaque = form > Form::Scaled || linear_total.is_none() && !addends.is_empty();
        // One row's total can cancel against the values of other rows.
        let can_cancel = totals().any(|total| total.is_opaque) || is_opaque && classes.len() > 1;
        let counts = class_counts.iter().map(|counts| counts[0]);
        let count = find_least_count(counts.chain(can_cancel.then_some(total_count)));
        let hashes = Vec::from_iter(classes.iter().map(|class| class[0].1.signature.hash));
        let total = Total { remaining_counts: [0, second_count, least_count], is_opaque };
        let mut trace = Self {
            signature: Signature::new(form, (hashes, weight.is_some())),
            sources: Sources { groups: [None; 2], total: Some(total) },
            reads_window: values.iter().any(|value| value.1.reads_window),
            is_formula: values.iter().any(|value| value.1.is_formula),
            is_count: weight == Some(1.0) && values.iter().all(|value| value.1.is_count),
            has_zero_operand: variables.iter().all(|value| value.1.reads_zero(value.0)),
            ..Self::from_cell(cell, count)
        };
        if let Some((product, remaining_count)) = linear_total {
            (trace.product, trace.count) = (product, find_least_count([count, remaining_count]));
        }
        trace
    }
}

/// Returns the patients of the total of `values`, which have one signature, and those that remain
/// without the value that has the most.
fn count_class(values: &[(&Cell, &Trace)], differences: &Differences) -> [u64; 2] {
    // Zeros hide no other addend, but can be all that the result reveals. Nor does a formula of a
    // zero, except among totals that all have one, whose other addends remain.
    let keeps_formulas = values[0].1.signature.form <= Form::Scaled
        && values.iter().all(|value| value.1.reads_zero(value.0));
    let nonzero = values.iter().filter(|(cell, trace)| {
        cell.to_float() != Some(0.0) && (keeps_formulas || !trace.has_zero_operand)
    });
    let mut counts = Vec::from_iter(nonzero.map(|value| (value.1.count, value.1.reads_window)));
    let is_finite = values.iter().all(|value| value.0.to_float().is_none_or(f64::is_finite));
    if counts.is_empty() && values[0].1.signature.form == Form::Total {
        let counts = values.iter().map(|value| (value.1.count, value.1.reads_window));
        return [differences.unite_counts(counts), 0];
    } else if counts.is_empty() || !is_finite {
        return [find_least_count(values.iter().map(|value| value.1.count)); 2];
    }
    counts.sort_unstable_by(|left, right| right.cmp(left));
    [0, 1].map(|start| differences.unite_counts(counts[start..].iter().copied()))
}
