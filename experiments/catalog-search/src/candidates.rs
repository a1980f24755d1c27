//! The views that the search considers.
//!
//! There are too many orders of dimensions to build them all. So the search starts from one order
//! of each set, and then tries the neighbors of the views that it has selected.

use itertools::Itertools;
use vfq_core::base_schema::*;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::view::{Dimension, ViewDefinition};

/// The default disclosure limit.
const MAX_DIMENSION_COUNT: usize = 5;

/// The dimensions with their names in `vfq_core::default_catalog`, in the initial order.
const DIMENSIONS: [(&str, Dimension); 14] = [
    ("DIAGNOSIS_CATEGORY", Dimension::new(DIAGNOSIS_CODE, Level::Prefix(3))),
    ("DRUG_CATEGORY", Dimension::new(DRUG_CODE, Level::Prefix(5))),
    ("BY_SETTING", Dimension::new(CARE_SETTING, Level::Exact)),
    ("BY_PAYER", Dimension::new(PAYER, Level::Exact)),
    ("SUPPLY_BAND", Dimension::new(DAYS_SUPPLY, Level::Bucket(30))),
    ("AMOUNT_CLASS", Dimension::new(DISPENSE_AMOUNT, Level::Logarithmic(1_000))),
    ("BY_SEX", Dimension::new(SEX, Level::Exact)),
    ("AGE_BAND", Dimension::new(AGE, Level::Bucket(5))),
    ("MONTH", Dimension::new(SERVICE_DATE, Level::Month)),
    ("AGE_DECADE", Dimension::new(AGE, Level::Bucket(10))),
    ("QUARTER", Dimension::new(SERVICE_DATE, Level::Quarter)),
    ("YEAR", Dimension::new(SERVICE_DATE, Level::Year)),
    ("DRUG_CHAPTER", Dimension::new(DRUG_CODE, Level::Prefix(1))),
    ("DIAGNOSIS_CHAPTER", Dimension::new(DIAGNOSIS_CODE, Level::Prefix(1))),
];

/// Lists every set of at least 3 dimensions, with and without the amount.
pub fn list_initial_views() -> Vec<ViewDefinition> {
    let sets = (3..=MAX_DIMENSION_COUNT).flat_map(|count| list_dimensions().combinations(count));
    sets.cartesian_product([false, true]).filter_map(build_definition).collect()
}

/// Lists the views that differ from `view` in the amount, or in one moved, removed, added or
/// regraded dimension.
pub fn list_neighbors(view: &ViewDefinition) -> Vec<ViewDefinition> {
    let (dimensions, has_amount) = (&view.dimensions, !view.measures.is_empty());
    let mut lists = Vec::new();
    for (index, &dimension) in dimensions.iter().enumerate() {
        let others = [&dimensions[..index], &dimensions[index + 1..]].concat();
        let insert_at = |index, added| [&others[..index], &[added], &others[index..]].concat();
        let levels = list_dimensions().filter(|other| other.attribute == dimension.attribute);
        lists.extend(levels.map(|level| insert_at(index, level)));
        lists.extend((0..dimensions.len()).map(|index| insert_at(index, dimension)));
        lists.push(others);
    }
    // A category is useful only before other dimensions.
    let additions = list_dimensions().filter(|added| !matches!(added.level, Level::Prefix(2..)));
    lists.extend(additions.map(|added| [dimensions, &[added][..]].concat()));
    (lists.into_iter().map(|list| (list, has_amount)))
        .chain([(dimensions.clone(), !has_amount)])
        .filter_map(build_definition)
        .collect()
}

/// Formats `view` as an entry of a list in `vfq_core::default_catalog`.
pub fn format_entry(view: &ViewDefinition) -> String {
    let mut names = view.dimensions.iter().filter_map(|dimension| {
        DIMENSIONS.iter().find(|(_, other)| other == dimension).map(|(name, _)| name)
    });
    let measures = if view.measures.is_empty() { "COUNT" } else { "AMOUNT" };
    format!("    (&[{}], {measures}),", names.join(", "))
}

fn list_dimensions() -> impl Iterator<Item = Dimension> {
    DIMENSIONS.into_iter().map(|(_, dimension)| dimension)
}

fn build_definition((dimensions, has_amount): (Vec<Dimension>, bool)) -> Option<ViewDefinition> {
    let is_valid = (2..=MAX_DIMENSION_COUNT).contains(&dimensions.len())
        && dimensions.iter().map(|dimension| dimension.attribute).all_unique();
    let measures = Vec::from_iter(has_amount.then_some(DISPENSE_AMOUNT));
    is_valid.then_some(ViewDefinition { dimensions, measures, filter: Predicate::TRUE })
}
