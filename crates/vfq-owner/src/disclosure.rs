//! An owner's own limits on how finely answers describe its rows. They add to the network's limit.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vfq_catalog::disclosure::{SINGLE_AGE, SINGLE_DAY, check_scan, has_cohort, narrows_to};
use vfq_core::entry::DisclosureLimit;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_core::schema::Attribute;
use vfq_core::value_set::ValueSet;

/// Which scans an owner answers and proves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DisclosurePolicy {
    /// The most attributes that a scan groups by.
    pub max_dimensions: usize,
    /// The most attributes that a scan groups by or filters on.
    pub max_attributes: Option<usize>,
    /// Whether a scan may narrow to a single day.
    pub allow_single_day: bool,
    /// Whether a scan may narrow to a single year of age.
    pub allow_single_age: bool,
    /// Whether a scan may select or group patients by their other rows.
    pub allow_cohorts: bool,
}

impl DisclosurePolicy {
    /// Returns whether both the policy and `network_limit` allow `scan`.
    pub(crate) fn allows_scan(
        &self,
        scan: &RowScan,
        schema: &[Attribute],
        network_limit: &DisclosureLimit,
    ) -> bool {
        let max_dimensions = self.max_dimensions.min(network_limit.max_dimensions);
        check_scan(DisclosureLimit { max_dimensions }, scan, schema).is_ok()
            && self.allows_attributes(scan, schema)
    }

    /// Applies the settings other than `max_dimensions`.
    fn allows_attributes(&self, scan: &RowScan, schema: &[Attribute]) -> bool {
        let count_attributes = || {
            let mut attributes =
                BTreeSet::from_iter(scan.list_filters().flat_map(Predicate::columns));
            attributes.extend(scan.groups.iter().map(|group| group.attribute));
            attributes.len() - usize::from(has_measure_test(scan, schema))
        };
        self.max_attributes.is_none_or(|max_attributes| count_attributes() <= max_attributes)
            && (self.allow_cohorts || !has_cohort(scan))
            && (self.allow_single_day || !narrows_to(scan, schema, SINGLE_DAY))
            && (self.allow_single_age || !narrows_to(scan, schema, SINGLE_AGE))
    }
}

/// Returns whether `scan` only skips the NULLs or zeros of each numeric attribute that it sums. In a
/// count of patients, one such test takes the place of the measure, which a patient scan cannot have.
///
/// A measure without a test forfeits the exemption, because a mask needs it to add that test.
fn has_measure_test(scan: &RowScan, schema: &[Attribute]) -> bool {
    let conditions = scan.filter.conjuncts();
    let is_tested = |id: &AttributeId| {
        let tests = Vec::from_iter(conditions.iter().filter(|test| test.columns().contains(id)));
        matches!(tests[..], [Predicate::In(_, set)] if set.union(&ValueSet::single(0.into())) == ValueSet::non_null())
            && schema[id.index()].value_type.numeric_scale().is_some()
            && scan.groups.iter().all(|group| group.attribute != *id)
    };
    match scan.patients {
        Some(_) => !has_cohort(scan) && scan.filter.columns().iter().any(is_tested),
        None => !scan.measures.is_empty() && scan.measures.iter().all(is_tested),
    }
}

impl Default for DisclosurePolicy {
    fn default() -> Self {
        let DisclosureLimit { max_dimensions } = DisclosureLimit::default();
        Self {
            max_dimensions,
            max_attributes: None,
            allow_single_day: true,
            allow_single_age: true,
            allow_cohorts: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT, SERVICE_DATE, SEX, build_base_schema};
    use vfq_core::level::Level;
    use vfq_core::row_scan::{Partition, PatientScan, RowGrouping};

    use super::*;

    fn is_allowed(policy: DisclosurePolicy, scan: &RowScan) -> bool {
        policy.allows_scan(scan, &build_base_schema(), &DisclosureLimit::default())
    }

    #[test]
    fn each_setting_applies_to_groupings_and_to_filters() {
        let select_range = |id: AttributeId, end: i64| {
            Predicate::In(id, ValueSet::range(40.into(), Some(end.into())))
        };
        let default = DisclosurePolicy::default();
        let policies = [
            default,
            DisclosurePolicy { max_attributes: Some(1), ..default },
            DisclosurePolicy { allow_single_day: false, ..default },
            DisclosurePolicy { allow_single_age: false, ..default },
        ];
        for (attribute, level, filter, expected) in [
            (SERVICE_DATE, Level::Month, Predicate::TRUE, [true, true, true, true]),
            (SERVICE_DATE, Level::Exact, Predicate::TRUE, [true, true, false, true]),
            (AGE, Level::Exact, Predicate::TRUE, [true, true, true, false]),
            (SEX, Level::Exact, select_range(SERVICE_DATE, 41), [true, false, false, true]),
            (SEX, Level::Exact, select_range(AGE, 41), [true, false, true, false]),
            (SEX, Level::Exact, select_range(AGE, 50), [true, false, true, true]),
        ] {
            let groups = vec![RowGrouping { attribute, partition: Partition::Level(level) }];
            let scan = RowScan { groups, measures: vec![DISPENSE_AMOUNT], filter, patients: None };
            assert_eq!(policies.map(|policy| is_allowed(policy, &scan)), expected, "{scan:?}");
        }
    }

    #[test]
    fn patients_with_a_value_count_as_its_measure_does() {
        let policy = DisclosurePolicy { max_attributes: Some(1), ..DisclosurePolicy::default() };
        let women = Predicate::In(SEX, ValueSet::single("F".into()));
        let require_value = |id| Predicate::In(id, ValueSet::non_null());
        let positive_amounts = Predicate::In(DISPENSE_AMOUNT, ValueSet::range(1.into(), None));
        let nonzero = ValueSet::non_null().intersection(&ValueSet::single(0.into()).complement());
        let nonzero_amounts = Predicate::In(DISPENSE_AMOUNT, nonzero);
        for (conditions, expected) in [
            (vec![require_value(DISPENSE_AMOUNT)], true),
            (vec![require_value(DISPENSE_AMOUNT), require_value(AGE)], false),
            (vec![require_value(SERVICE_DATE)], false),
            (vec![positive_amounts], false),
            (vec![nonzero_amounts], true),
        ] {
            let filter = Predicate::and(conditions.into_iter().chain([women.clone()]));
            let mut scan = RowScan::new(filter, Vec::new(), Vec::new());
            assert!(!is_allowed(policy, &scan), "{scan:?}");
            let sum = RowScan { measures: vec![DISPENSE_AMOUNT], ..scan.clone() };
            assert_eq!(is_allowed(policy, &sum), expected, "{sum:?}");
            scan.patients = Some(Box::new(PatientScan::default()));
            assert_eq!(is_allowed(policy, &scan), expected, "{scan:?}");
        }
    }

    #[test]
    fn only_the_age_setting_declines_a_scan_that_sums_two_ages() {
        let partition = Partition::Level(Level::Month);
        let scan = RowScan {
            groups: vec![RowGrouping { attribute: SERVICE_DATE, partition }],
            measures: vec![AGE],
            filter: Predicate::In(AGE, ValueSet::range(40.into(), Some(42.into()))),
            patients: None,
        };
        for allow_single_age in [false, true] {
            let policy = DisclosurePolicy { allow_single_age, ..DisclosurePolicy::default() };
            assert_eq!(is_allowed(policy, &scan), allow_single_age);
        }
    }
}
