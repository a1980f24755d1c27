//! Results from row scans: what they depend on, what masks them, and what a plan cannot change.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::row_scan::Cells;
use vfq_core::scan::{GroupKey, GroupTotals};
use vfq_core::schema::{Attribute, ValueType};
use vfq_plan::table::ResultRow;
use vfq_plan::{
    BoundRowScan, Evaluation, EvaluationError, MAX_HISTOGRAM_BOUNDARIES, Plan, PlanError,
    Resolution, bind_plan,
};
use vfq_rows::{Column, RowBatch};

use crate::network::Network;

/// One owner and its rows.
pub struct Owner {
    network: Network,
    rows: RowBatch,
}

impl Owner {
    /// Each row has an age and an amount in cents.
    pub fn new(rows: impl IntoIterator<Item = (i64, i64)>) -> Self {
        let (ages, amounts): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let row_count = ages.len();
        let columns = [(AGE, Column::Integers(ages)), (DISPENSE_AMOUNT, Column::Integers(amounts))];
        Self { network: Network::new(1), rows: RowBatch { row_count, columns: columns.into() } }
    }

    /// Adds the attribute `patient_id`, with one of the ascending `keys` for each row.
    pub fn with_patient_keys(mut self, keys: impl IntoIterator<Item = i64>) -> Self {
        let id = AttributeId(self.network.schema().len() as _);
        let attribute = Attribute::new("patient_id", ValueType::PatientKey);
        self.network.registry.announce_attribute(OwnerId(0), attribute).unwrap();
        self.network.registry.publish_root(OwnerId(0), 1_000_000).unwrap();
        self.with_column(id, keys)
    }

    pub fn with_column(mut self, id: AttributeId, values: impl IntoIterator<Item = i64>) -> Self {
        self.rows.columns.insert(id, Column::Integers(Vec::from_iter(values)));
        self
    }

    /// Returns the number that masking compares with `--min-cell-count` for each value of `sql`.
    pub fn list_masking_counts(&self, sql: &str) -> Vec<u64> {
        self.list_masked_rows(sql).into_iter().flat_map(|row| row.record_counts).collect()
    }

    /// Returns the rows of `sql` with the scans of a mask, which must change no value.
    pub fn list_masked_rows(&self, sql: &str) -> Vec<ResultRow> {
        let query = self.network.parse_query(sql);
        let mut plan = Plan::OnDemand;
        loop {
            match self.evaluate_plan(sql, &plan.with_masking_scans(&query, self.network.schema())) {
                Err(EvaluationError::NeedsRefinement(refined)) => plan = refined,
                result => {
                    let result = result.unwrap();
                    assert_eq!(format_rows(&result), format_rows(&self.evaluate(sql)));
                    return result.table.unwrap().rows;
                }
            }
        }
    }

    pub fn find_error(&self, sql: &str) -> EvaluationError {
        self.evaluate_plan(sql, &Plan::OnDemand).unwrap_err()
    }

    pub fn check_statement(&self, sql: &str) -> Result<(), String> {
        self.network.plan_query(sql).map(drop).map_err(|error| error.to_string())
    }

    fn evaluate_plan(&self, sql: &str, plan: &Plan) -> Result<Evaluation, EvaluationError> {
        let bound =
            bind_plan(&self.network.parse_query(sql), plan, self.network.registry.state()).unwrap();
        let compute_totals = |BoundRowScan { scan, .. }: &BoundRowScan| -> GroupTotals {
            scan.validate(self.network.schema()).unwrap();
            let mut cells = Cells::new();
            self.rows.add_to_cells(scan, &mut cells);
            cells
                .into_iter()
                .map(|(values, cell)| (GroupKey { partition: 0, values }, cell))
                .collect()
        };
        let evaluation = bound
            .evaluate(&Vec::from_iter(bound.row_scans.iter().map(compute_totals)), &|_, _, _| 0);
        evaluation.table.clone().map(|_| evaluation)
    }

    /// Refines `plan` until it has a result. Returns that and the number of plans tried.
    pub fn search_result(&self, sql: &str, mut plan: Plan) -> (Evaluation, usize) {
        for plan_count in 1..20 {
            match self.evaluate_plan(sql, &plan) {
                Err(EvaluationError::NeedsRefinement(refined)) => plan = refined,
                result => return (result.unwrap(), plan_count),
            }
        }
        panic!("the search for the result of {sql} does not end");
    }

    pub fn evaluate(&self, sql: &str) -> Evaluation {
        self.search_result(sql, Plan::OnDemand).0
    }
}

pub fn format_rows(evaluation: &Evaluation) -> Vec<String> {
    let rows = evaluation.table.as_ref().unwrap().rows.iter();
    rows.map(|row| Vec::from_iter(row.cells.iter().map(ToString::to_string)).join(" ")).collect()
}

#[test]
fn no_resolution_changes_an_order_statistic() {
    let sql = "SELECT MIN(dispense_amount) * 100, QUANTILE_DISC(dispense_amount, 0.3) * 100, \
               MAX(dispense_amount) * 100 FROM records";
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..200 {
        let center = rng.random_range(-1..=1) * 99_999_990;
        let mut amounts: Vec<i64> = (0..10).map(|_| center + rng.random_range(-10..=10)).collect();
        let owner = Owner::new(amounts.iter().map(|&amount| (0, amount)));
        let boundaries =
            (center - 15..center + 15).chain([i64::MIN, i64::MAX]).filter(|_| rng.random_bool(0.8));
        let plan = Plan::Refined(vec![Resolution::Ranges(boundaries.collect())]);
        amounts.sort();
        let expected = format!("{}.00 {}.00 {}.00", amounts[0], amounts[2], amounts[9]);
        assert_eq!(format_rows(&owner.search_result(sql, plan).0), [expected]);
    }
}

#[test]
fn rejects_resolutions_that_do_not_match_the_histograms() {
    let network = Network::new(1);
    let query = network.parse_query("SELECT MIN(days_supply), MAX(days_supply) FROM records");
    let too_fine = Resolution::Ranges((0..=MAX_HISTOGRAM_BOUNDARIES as i64).collect());
    for resolutions in [vec![], vec![Resolution::Exact; 2], vec![too_fine]] {
        let result = bind_plan(&query, &Plan::Refined(resolutions), network.registry.state());
        assert_eq!(result.unwrap_err(), PlanError::InvalidResolutions);
    }
}

#[test]
fn finds_a_median_among_many_distinct_values_with_few_cells() {
    let owner = Owner::new((0..100_000).map(|index| (index % 91, index * 7)));
    let (evaluation, plan_count) =
        owner.search_result("SELECT MEDIAN(dispense_amount) FROM records", Plan::OnDemand);
    assert_eq!(format_rows(&evaluation), ["3499.96"]);
    assert!(plan_count <= 5 && evaluation.cell_indexes[0].len() < 200);
    assert_eq!(owner.search_result("SELECT MEDIAN(age) FROM records", Plan::OnDemand).1, 1);
}

/// Returns the number of plans for the medians of `group_count` groups with up to 70,000.00.
fn count_median_plans(group_count: i64) -> usize {
    let amounts = (0..group_count).map(|age| (age, 7_000_000 / group_count * (age + 1) - 13));
    let sql = "SELECT age, MEDIAN(dispense_amount) FROM records GROUP BY age";
    Owner::new(amounts).search_result(sql, Plan::OnDemand).1
}

#[test]
fn finds_the_medians_of_20_groups_in_five_requests() {
    assert!(count_median_plans(20) <= 5);
    // A group of two rows needs two values.
    let amounts = (0..40).map(|index| (index / 2, (25_000 << (index / 6)) + 977 * index));
    let sql = "SELECT age, MEDIAN(dispense_amount) FROM records GROUP BY age";
    assert!(Owner::new(amounts).search_result(sql, Plan::OnDemand).1 <= 5);
}

#[test]
fn medians_of_50_groups_take_five_requests() {
    assert!(count_median_plans(50) <= 5);
}

#[test]
fn any_number_of_quantiles_takes_five_requests() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..200 {
        let (group_count, quantile_count) = (rng.random_range(1..=110), rng.random_range(1..=4));
        let exponents = rng.random_range(0.0..7.0)..rng.random_range(7.0..8.0);
        let mut amounts = Vec::from_iter(
            (0..group_count * 4).map(|_| 10f64.powf(rng.random_range(exponents.clone())) as i64),
        );
        amounts.chunks_mut(4).for_each(<[_]>::sort);
        let owner = Owner::new((0..).map(|index| index / 4).zip(amounts.iter().copied()));
        let outputs = [0.2, 0.4, 0.6, 0.8]
            .map(|rank| format!("(QUANTILE_DISC(dispense_amount, {rank}) * 100)::BIGINT"));
        let sql =
            format!("SELECT {} FROM records GROUP BY age", outputs[..quantile_count].join(", "));
        let (evaluation, plan_count) = owner.search_result(&sql, Plan::OnDemand);
        let format_group = |group: &[i64]| {
            Vec::from_iter(group[..quantile_count].iter().map(i64::to_string)).join(" ")
        };
        assert_eq!(format_rows(&evaluation), Vec::from_iter(amounts.chunks(4).map(format_group)));
        assert!(plan_count <= 5, "{plan_count} plans for {group_count} groups of {sql}");
    }
}

#[test]
fn refinement_that_keeps_all_boundaries_ends_by_counting_every_value() {
    let build_plan =
        |range: std::ops::Range<i64>| Plan::Refined(vec![Resolution::Ranges(range.collect())]);
    let mut plan = build_plan(0..10);
    plan.keep_boundaries(&build_plan(5..MAX_HISTOGRAM_BOUNDARIES as i64));
    assert_eq!(plan, build_plan(0..MAX_HISTOGRAM_BOUNDARIES as i64));
    plan.keep_boundaries(&build_plan(-1..0));
    assert_eq!(plan, Plan::Refined(vec![Resolution::Exact]));
}

#[test]
fn search_continues_in_a_group_whose_sort_key_is_known() {
    let owner = Owner::new([(0, 0), (0, 6_999_987), (1, 3_000_017), (1, 3_000_018)]);
    let sql = "SELECT MAX(dispense_amount) FROM records GROUP BY age ORDER BY MIN(dispense_amount)";
    let (evaluation, plan_count) = owner.search_result(sql, Plan::OnDemand);
    assert_eq!(format_rows(&evaluation), ["69999.87", "30000.18"]);
    assert!(plan_count <= 5, "{plan_count} plans");
}

#[test]
fn few_quantiles_take_five_requests_with_the_ranges_of_nearby_ranks() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..300 {
        let (group_count, exponent) = (rng.random_range(1..=4), rng.random_range(3.0..8.0));
        let rows = (0..group_count * 9)
            .map(|index| (index / 9, 10f64.powf(rng.random_range(2.0..exponent)) as i64));
        let sql = "SELECT QUANTILE_DISC(dispense_amount, 0.5) FROM records GROUP BY age";
        assert!(Owner::new(Vec::from_iter(rows)).search_result(sql, Plan::OnDemand).1 <= 5);
    }
}

#[test]
fn quantile_takes_five_requests_while_rows_are_appended() {
    let sql = "SELECT QUANTILE_DISC(dispense_amount, 0.99) FROM records";
    let unfinished = (1_000..1_005).try_fold(Plan::OnDemand, |plan, row_count| {
        let owner = Owner::new((0..row_count).map(|index| (0, 100 * index)));
        match owner.evaluate_plan(sql, &plan) {
            Err(EvaluationError::NeedsRefinement(refined)) => Some(refined),
            _ => None,
        }
    });
    assert!(unfinished.is_none(), "appends have prolonged the search");
}

#[test]
fn a_derived_cell_has_the_least_record_count_of_its_operands() {
    let owner = Owner::new((0..100).map(|age| (age, age)));
    for (output, expected) in [
        ("100.0 * COUNT(*) FILTER (WHERE age < 3) / COUNT(*)", 3),
        ("COUNT(*) FILTER (WHERE age > 105) / COUNT(*)", 100),
        ("COALESCE(SUM(age) FILTER (WHERE age > 105), 0)", 0),
        ("MIN(dispense_amount) FILTER (WHERE age < 4)", 4),
        ("ROUND(MEDIAN(age) FILTER (WHERE age < 5))::INTEGER", 5),
        ("MAX(age) - MIN(age)", 100),
        ("COUNT(*) - COUNT(*) FILTER (WHERE age > 1)", 2),
        ("COUNT(*) - COUNT(*) FILTER (WHERE age > 50) - COUNT(*) FILTER (WHERE age < 50)", 1),
        ("CASE WHEN COUNT(*) FILTER (WHERE age = 7) = 1 THEN 'one' END", 1),
    ] {
        let table = owner.evaluate(&format!("SELECT {output} FROM records")).table.unwrap();
        assert_eq!(table.rows[0].record_counts, [expected], "{output}");
    }
}

#[test]
fn record_count_of_a_difference_does_not_depend_on_its_spelling() {
    let owner = Owner::new((0..100).map(|age| (age, if age == 0 { 900_000 } else { 100 })));
    let cases = [
        ("1.0 * {all} - {most}", 2),
        ("100 * {all} - {most} * 100", 2),
        ("{all} / 7 - {most} / 7", 2),
        ("0.1 * {all} + 0.2 * {all} - 0.3 * {most}", 2),
        ("(1 + 1) * {all} - {most} - {all}", 2),
        ("{all} + 1000 - {most}", 2),
        ("1000 * {none} + {all} - {most}", 2),
        ("{all} + {young} / {old} - {most}", 2),
        ("1 - {most} / {all}", 2),
        ("100 - ROUND(100.0 * {most} / NULLIF({all}, 0), 1)", 2),
        ("{all} / {old} - {most} / {old}", 2),
        ("1 - {most} / ({young} + {old})", 1),
        ("1 - {young} / {all} - {old} / {all}", 1),
        ("{all} * {all} - {most} * {all}", 2),
        ("{all} - {all} * ({most} / {all})", 2),
        ("MAX(age) * {all} - MAX(age) * {most}", 2),
        ("CASE WHEN {all} < 0 THEN {old} ELSE 3 * {all} END - 3 * {most}", 2),
        ("SUM(dispense_amount) - SUM(dispense_amount) FILTER (WHERE age > 1)", 2),
        // The age 0 contributes nothing.
        ("AVG(age) * COUNT(age) - SUM(age) FILTER (WHERE age > 1)", 1),
        ("{all} * {all} - {most} * {most}", 2),
        ("({all} * {all} + 1000) - ({most} * {most} + 1)", 2),
        ("1000000 - {most} * {most} + {all} * {all}", 2),
        ("{all} * {all} + (0 - {most}) * {most}", 2),
        ("{all} / {most} - {most} / {all}", 2),
        ("1 / {most} + 1000 - 1 / {all}", 2),
        ("{all} / ({old} + {all}) - {most} / ({all} + {old})", 2),
        ("{all} * {all} - ({child} + {adult}) * ({adult} + {child})", 3),
        // These have close counts, but no small difference.
        ("{young} / {all} * {old} / {all} + {old} / {most}", 49),
        ("{young} / {old}", 49),
        ("100.0 * {most} / {all}", 98),
        ("{young} + {old}", 49),
        ("{young} / {all} - {old} / {most}", 49),
        ("AVG(age) - AVG(age) FILTER (WHERE age > 1)", 98),
        ("SUM(age) - {most}", 98),
        ("0.1 * {all} + 0.2 * {all} - 0.3 * COUNT(age)", 100),
    ];
    let filters = [
        ("{most}", "> 1"),
        ("{young}", "< 50"),
        ("{old}", "> 50"),
        ("{none}", "> 105"),
        ("{child}", "< 15"),
        ("{adult}", "> 17"),
    ];
    let mismatches = cases.into_iter().filter_map(|(template, expected)| {
        let mut output = template.replace("{all}", "COUNT(*)");
        for (name, condition) in filters {
            output = output.replace(name, &format!("COUNT(*) FILTER (WHERE age {condition})"));
        }
        let actual = owner.list_masking_counts(&format!("SELECT {output} FROM records"))[0];
        (actual != expected).then_some((template, actual))
    });
    assert_eq!(Vec::from_iter(mismatches), []);
}

#[test]
fn masks_an_expanded_difference_of_three_counts() {
    let owner = Owner::new((0..100).map(|age| (age, 100)));
    for (output, expected) in [
        ("a * a - b * b - 2 * b * c - c * c", 3),
        ("1000 + a * a - b * b - 2 * b * c - c * c", 3),
        ("a * a + b * b + c * c + 2 * b * c - 2 * a * b - 2 * a * c", 3),
        ("1 - b * b / a / a - 2 * b * c / a / a - c * c / NULLIF(a * a, 0)", 3),
        ("a / b / c - 1 / c - 1 / b", 3),
        // These are near 0 or near such a multiple, but are none.
        ("a * a - c - b * b - 2 * b * c - c * c", 15),
        ("b * c - a * a / 8 + b", 15),
    ] {
        let evaluation = owner.evaluate(&format!(
            "SELECT COUNT(*) AS a, COUNT(*) FILTER (WHERE age < 15) AS b, \
             COUNT(*) FILTER (WHERE age > 17) AS c, {output} FROM records"
        ));
        assert_eq!(evaluation.table.unwrap().rows[0].record_counts[3], expected, "{output}");
    }
}

#[test]
fn masks_any_expansion_of_a_positive_multiple_of_a_difference() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let sizes = [100, 270, 620, 1_500, 3_400];
    for _ in 0..200 {
        let part_count = rng.random_range(2..=sizes.len());
        let ages = (0..part_count).flat_map(|age| vec![age as i64; sizes[age]]).chain([99; 3]);
        let parts = (0..part_count).map(|age| format!("COUNT(*) FILTER (WHERE age = {age})"));
        let counts = Vec::from_iter(parts.chain(["COUNT(*)".to_owned()]));
        let mut addends = Vec::new();
        for _ in 0..rng.random_range(1..4) {
            let [first, second] = [(); 2].map(|()| counts.choose(&mut rng).unwrap());
            let operator = ["*", "/"].choose(&mut rng).unwrap();
            let factor = format!("{}e0 * {first} {operator} {second}", rng.random_range(1..9));
            addends.extend(counts.iter().enumerate().map(|(index, count)| {
                format!("{}{factor} * {count}", if index < part_count { "-" } else { "" })
            }));
        }
        addends.shuffle(&mut rng);
        let sql = format!("SELECT {} FROM records", addends.join(" + "));
        let table = Owner::new(ages.map(|age| (age, 0))).evaluate(&sql).table.unwrap();
        assert!((1..=3).contains(&table.rows[0].record_counts[0]), "{sql}");
    }
}

#[test]
fn a_returned_row_depends_on_its_groups_in_every_scan() {
    let owner = Owner::new([(10, 1), (30, 1), (70, 1), (80, 100), (90, 10_000)]);
    let evaluation = owner.evaluate(
        "SELECT CASE WHEN age < 18 THEN 'a' WHEN age < 65 THEN 'b' ELSE 'a' END, MAX(dispense_amount), \
         COUNT(*) FILTER (WHERE age > 20) FROM records GROUP BY 1 ORDER BY COUNT(*) DESC LIMIT 1",
    );
    assert_eq!(format_rows(&evaluation), ["a 100.00 3"]);
    let (returned, other) = (Some(0), None);
    let expected: [&[_]; 3] = [
        &[returned, returned, other, returned, returned],
        &[returned, returned, other],
        &[returned, other],
    ];
    assert_eq!(evaluation.cell_indexes, expected);
    let expected: [&[_]; 3] = [&[None, None, None, None, Some(1)], &[], &[]];
    assert_eq!(evaluation.extreme_indexes, expected);
}

#[test]
fn reports_an_overflow_only_if_the_value_is_used() {
    let owner = Owner::new([(1, 0)]);
    let quotient = "(COUNT(*) / SUM(dispense_amount))::INTEGER";
    for output in [
        quotient,
        "(COUNT(*) * 100)::DECIMAL(3, 1)",
        "COUNT(*) * 1e20::DECIMAL(38) * 1e20::DECIMAL(38)",
    ] {
        let result = owner.evaluate_plan(&format!("SELECT {output} FROM records"), &Plan::OnDemand);
        assert_eq!(result.unwrap_err(), EvaluationError::Overflow, "{output}");
    }
    let guarded = format!(
        "SELECT CASE WHEN SUM(dispense_amount) <> 0 THEN {quotient} END FROM records HAVING COUNT(*) = 1 OR {quotient} > 0"
    );
    assert_eq!(format_rows(&owner.evaluate(&guarded)), ["NULL"]);
}

#[test]
fn a_cast_rounds_a_literal_with_an_exponent_as_a_double() {
    let sql = "SELECT CAST(2.5e0 AS INT), CAST(2.5 AS INT), COUNT(*) FROM records";
    assert_eq!(format_rows(&Owner::new([(1, 1)]).evaluate(sql)), ["2 3 1"]);
}
