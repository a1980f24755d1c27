//! A plain second implementation of "When a row proof is required" in trust-model.md.

use std::collections::{BTreeMap, BTreeSet};

use vfq_sql::model::{Aggregate, Evaluation, GroupKey, GroupTotals, OwnerId};
use vfq_verify::answer::CommittedAnswer;

use crate::network::NETWORK;

/// An owner can add this many records to a cell without a row proof.
const EXEMPT_RECORDS: f64 = 25.0;

/// What the included owners add to a group of a scan, or to a cell of several groups.
type Parts<'a> = Vec<(OwnerId, &'a Aggregate)>;
type Groups<'a> = BTreeMap<GroupKey, Parts<'a>>;

/// Returns the owners that need a row proof. `row_counts` and `scans` cover the included owners.
fn list_required_owners(
    share: f64,
    row_counts: &BTreeMap<OwnerId, u64>,
    scans: &[Groups],
    evaluation: &Evaluation,
) -> BTreeSet<OwnerId> {
    if share == 1.0 {
        return BTreeSet::new();
    }
    let max_rows = share * row_counts.values().sum::<u64>() as f64;
    let mut rule = Rule { share, required: row_counts.keys().copied().collect() };
    rule.required.retain(|owner| share == 0.0 || row_counts[owner] as f64 > max_rows);

    for (index, groups) in scans.iter().enumerate() {
        let cells = merge_groups(groups, &evaluation.cell_indexes[index]);
        let extremes = merge_groups(groups, &evaluation.extreme_indexes[index]);
        let whole_scan = Vec::from_iter(groups.values().flatten().copied());
        rule.apply_to_count(&whole_scan, if extremes.is_empty() { EXEMPT_RECORDS } else { 0.0 });
        cells.iter().for_each(|cell| rule.apply_to_count(cell, EXEMPT_RECORDS));
        extremes.iter().for_each(|cell| rule.apply_to_count(cell, 0.0));
        for measure in 0..whole_scan.first().map_or(0, |(_, totals)| totals.measures.len()) {
            rule.apply_to_measure(&cells, measure);
        }
    }
    rule.required
}

struct Rule {
    share: f64,
    required: BTreeSet<OwnerId>,
}

impl Rule {
    fn apply_to_count(&mut self, cell: &Parts, exemption: f64) {
        self.apply(&Amounts::new(cell, |totals| totals.count.into()), |_| exemption);
    }

    fn apply_to_measure(&mut self, cells: &[Parts], measure: usize) {
        let sum_cell = |cell: &Parts| {
            let counts = Amounts::new(cell, |part| part.measures[measure].non_null_count.into());
            (counts, Amounts::new(cell, |part| part.measures[measure].sum.unsigned_abs()))
        };
        let (all_counts, all_sums) = sum_cell(&cells.concat());
        for (counts, sums) in cells.iter().map(sum_cell) {
            self.apply(&counts, |_| EXEMPT_RECORDS);
            self.apply(&sums, |owner| {
                let value_in_cell = sums.sum_others(owner) / counts.total.max(1) as f64;
                let overall_value = all_sums.sum_others(owner) / all_counts.total.max(1) as f64;
                EXEMPT_RECORDS * value_in_cell.max(overall_value)
            });
        }
    }

    /// Requires a proof of each amount that exceeds both its exemption and `share` of the others.
    fn apply(&mut self, amounts: &Amounts, get_exemption: impl Fn(OwnerId) -> f64) {
        for (&owner, &amount) in &amounts.by_owner {
            if amount as f64 > get_exemption(owner).max(self.share * amounts.sum_others(owner)) {
                self.required.insert(owner);
            }
        }
    }
}

/// A count or an absolute sum in one cell.
struct Amounts {
    by_owner: BTreeMap<OwnerId, u128>,
    total: u128,
}

impl Amounts {
    fn new(cell: &Parts, get_amount: impl Fn(&Aggregate) -> u128) -> Self {
        let mut by_owner = BTreeMap::new();
        for &(owner, totals) in cell {
            *by_owner.entry(owner).or_default() += get_amount(totals);
        }
        Self { total: by_owner.values().sum(), by_owner }
    }

    fn sum_others(&self, owner: OwnerId) -> f64 {
        (self.total - self.by_owner[&owner]) as f64
    }
}

/// Returns the deciding cells. `cell_indexes` has the cell of each group, if any.
fn merge_groups<'a>(groups: &Groups<'a>, cell_indexes: &[Option<usize>]) -> Vec<Parts<'a>> {
    let mut cells = BTreeMap::<_, Parts>::new();
    for (parts, index) in groups.values().zip(cell_indexes).filter(|(_, index)| index.is_some()) {
        cells.entry(index).or_default().extend(parts);
    }
    cells.into_values().collect()
}

/// Applies the rule to the only statement of `answer`.
fn apply_rule(answer: &CommittedAnswer, share: f64) -> BTreeSet<OwnerId> {
    let (statement, summaries) = (&answer.statements()[0], answer.state().owner_summaries());
    let plan = statement.plan();
    let included = plan.selected_owners.iter().filter(|&&id| answer.get_exclusion(id).is_none());
    let cells = BTreeMap::from_iter(included.map(|&id| (id, statement.read_cells(id).unwrap())));
    let mut scans = vec![Groups::new(); plan.row_scans.len()];
    for (&owner, cells) in &cells {
        for (index, cells) in statement.list_scan_indexes(owner).into_iter().zip(cells) {
            let targets = &plan.row_scans[index].targets;
            let &(_, partition) = targets.iter().find(|target| target.0 == owner).unwrap();
            for (values, totals) in cells {
                let key = GroupKey { partition, values: values.clone() };
                scans[index].entry(key).or_default().push((owner, totals));
            }
        }
    }
    let add_parts = |parts: &Parts| {
        parts[1..].iter().fold(parts[0].1.clone(), |sum, part| sum.checked_add(part.1).unwrap())
    };
    let add_groups = |groups: &Groups| -> GroupTotals {
        groups.iter().map(|(key, parts)| (key.clone(), add_parts(parts))).collect()
    };
    let get_absolute_sum = |scan: usize, key: &GroupKey, measure: usize| {
        scans[scan][key].iter().map(|(_, part)| part.measures[measure].sum.unsigned_abs()).sum()
    };
    let evaluation =
        plan.evaluate(&Vec::from_iter(scans.iter().map(add_groups)), &get_absolute_sum);
    let row_counts = cells.keys().map(|&id| (id, summaries[id.index()].row_count)).collect();
    list_required_owners(share, &row_counts, &scans, &evaluation)
}

#[test]
fn rule_for_row_proofs_names_the_same_owners() {
    let mut proved_counts = Vec::new();
    for (share, outputs, clauses) in [
        (0.14, "COUNT(*)", ""),
        (0.19, "COUNT(*)", ""),
        (0.2, "sex, payer, COUNT(*)", "GROUP BY 1, 2"),
        (0.24, "sex, payer, COUNT(*)", "GROUP BY 1, 2 ORDER BY 3 LIMIT 9"),
        (0.25, "owner_id, payer, SUM(dispense_amount)", "GROUP BY 1, 2"),
        (0.25, "owner_id, payer, SUM(dispense_amount)", "GROUP BY 1, 2 LIMIT 999"),
        (0.6, "age, SUM(dispense_amount)", "GROUP BY 1"),
        (0.3, "sex, MAX(dispense_amount), MIN(age)", "GROUP BY 1"),
        (0.6, "age, COUNT(drug_code), SUM(days_supply), SUM(dispense_amount)", "GROUP BY 1"),
        (0.9, "COUNT(*)", "AND age = 7"),
        (0.3, "sex, MAX(age), SUM(dispense_amount)", "GROUP BY 1"),
        (0.3, "owner_id, MAX(age), SUM(dispense_amount)", "GROUP BY 1"),
        (0.2, "owner_id, sex, COUNT(*)", "GROUP BY 1, 2 HAVING COUNT(*) <= 150"),
    ] {
        let sql = format!("SELECT {outputs} FROM records WHERE owner_id > 0 {clauses}");
        let answer = NETWORK.collect_committed(NETWORK.plan_statement(&sql));
        let expected = apply_rule(&answer, share);
        let missing = answer.require_proofs(share).unwrap().list_missing_proofs().unwrap();
        assert_eq!(
            BTreeSet::from_iter(missing.into_iter().flat_map(|it| it.owners)),
            expected,
            "{sql}"
        );
        proved_counts.push(expected.len());
    }
    assert_eq!(proved_counts, [4, 1, 2, 2, 2, 11, 3, 5, 3, 0, 4, 0, 8]);
}
