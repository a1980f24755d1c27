//! The standing views that a network starts with, and those that each new attribute gets.
//!
//! Trees split in dimension order, so each view lists the attributes that queries fix to one value
//! first, and ranges and groups last. Measures enlarge every node of a proof, so the most common
//! counts have views without them.

mod compact;
mod full;

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::{
    AGE, CARE_SETTING, DAYS_SUPPLY, DIAGNOSIS_CODE, DISPENSE_AMOUNT, DRUG_CODE, PAYER,
    SERVICE_DATE, SEX, build_base_schema,
};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::schema::Attribute;
use vfq_core::state::StandingView;
use vfq_core::view::{Dimension, ViewDefinition};

use crate::cardinality::{REFERENCE_ROW_COUNT, estimate_cell_count};

/// How much of each owner's memory a network spends on standing views.
///
/// Every size answers the same statements. With a larger one, fewer wait for an on-demand view.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum CatalogSize {
    /// Counts, sums, trends, cohorts and histograms of one code or category, and tables of codes.
    #[default]
    Basic,
    /// Also the mixes of up to four attributes that fit 15 MB at a mean owner of a million rows.
    Compact,
    /// Also the mixes of up to four attributes that fit 50 MB at a mean owner of 3 million rows.
    Full,
}

/// The slot of the views that serve few queries each.
pub const SHARED_SLOT: u8 = 15;

const DAY: Dimension = Dimension::new(SERVICE_DATE, Level::Exact);
const MONTH: Dimension = Dimension::new(SERVICE_DATE, Level::Month);
const QUARTER: Dimension = Dimension::new(SERVICE_DATE, Level::Quarter);
const YEAR: Dimension = Dimension::new(SERVICE_DATE, Level::Year);
const DIAGNOSIS: Dimension = Dimension::new(DIAGNOSIS_CODE, Level::Exact);
const DIAGNOSIS_CATEGORY: Dimension = Dimension::new(DIAGNOSIS_CODE, Level::Prefix(3));
const DIAGNOSIS_CHAPTER: Dimension = Dimension::new(DIAGNOSIS_CODE, Level::Prefix(1));
const DRUG: Dimension = Dimension::new(DRUG_CODE, Level::Exact);
const DRUG_CATEGORY: Dimension = Dimension::new(DRUG_CODE, Level::Prefix(5));
const DRUG_CLASS: Dimension = Dimension::new(DRUG_CODE, Level::Prefix(3));
const DRUG_CHAPTER: Dimension = Dimension::new(DRUG_CODE, Level::Prefix(1));
const AMOUNT_BAND: Dimension = Dimension::new(DISPENSE_AMOUNT, Level::Bucket(1_000));
const AMOUNT_CLASS: Dimension = Dimension::new(DISPENSE_AMOUNT, Level::Logarithmic(1_000));
const SUPPLY: Dimension = Dimension::new(DAYS_SUPPLY, Level::Exact);
const SUPPLY_BAND: Dimension = Dimension::new(DAYS_SUPPLY, Level::Bucket(30));
const AGE_YEAR: Dimension = Dimension::new(AGE, Level::Exact);
const AGE_BAND: Dimension = Dimension::new(AGE, Level::Bucket(5));
const AGE_DECADE: Dimension = Dimension::new(AGE, Level::Bucket(10));
const BY_SEX: Dimension = Dimension::new(SEX, Level::Exact);
const BY_SETTING: Dimension = Dimension::new(CARE_SETTING, Level::Exact);
const BY_PAYER: Dimension = Dimension::new(PAYER, Level::Exact);

const COUNT: &[AttributeId] = &[];
const AMOUNT: &[AttributeId] = &[DISPENSE_AMOUNT];
const ALL_SUMS: &[AttributeId] = &[DISPENSE_AMOUNT, DAYS_SUPPLY, AGE];

/// The slot, dimensions and measures of each view of the basic catalog. Within a slot, earlier
/// views have shorter paths.
const BASIC_VIEWS: &[(u8, &[Dimension], &[AttributeId])] = &[
    // Counts, trends and sums of one code or category.
    (0, &[DIAGNOSIS, YEAR], COUNT),
    (1, &[DRUG, YEAR], COUNT),
    (2, &[DIAGNOSIS_CATEGORY, MONTH], COUNT),
    (3, &[DRUG_CATEGORY, MONTH], COUNT),
    (4, &[DIAGNOSIS, YEAR], AMOUNT),
    (5, &[DRUG, YEAR], AMOUNT),
    (6, &[DIAGNOSIS_CATEGORY, MONTH], AMOUNT),
    (7, &[DRUG_CATEGORY, MONTH], AMOUNT),
    // Cohorts.
    (8, &[DIAGNOSIS_CATEGORY, YEAR, BY_SEX, AGE_DECADE], COUNT),
    (9, &[DIAGNOSIS_CATEGORY, YEAR, BY_SETTING, BY_PAYER], COUNT),
    (10, &[DRUG_CATEGORY, YEAR, BY_SEX, AGE_DECADE], COUNT),
    (11, &[DRUG_CATEGORY, YEAR, BY_SETTING, BY_PAYER], COUNT),
    // Value histograms.
    (12, &[DRUG_CLASS, AMOUNT_BAND], COUNT),
    (12, &[DRUG_CLASS, SUPPLY], COUNT),
    (13, &[DIAGNOSIS_CATEGORY, AGE_BAND], COUNT),
    (13, &[DRUG_CATEGORY, AGE_BAND], COUNT),
    (14, &[YEAR, AMOUNT_BAND], COUNT),
    (14, &[YEAR, SUPPLY], COUNT),
    (14, &[YEAR, AGE_BAND], COUNT),
    // Totals and large tables.
    (SHARED_SLOT, &[MONTH], ALL_SUMS),
    (SHARED_SLOT, &[BY_SEX, AGE_BAND], COUNT),
    (SHARED_SLOT, &[DIAGNOSIS_CATEGORY], COUNT),
    (SHARED_SLOT, &[DRUG_CATEGORY], COUNT),
    (SHARED_SLOT, &[DIAGNOSIS], COUNT),
    (SHARED_SLOT, &[DRUG], ALL_SUMS),
    (SHARED_SLOT, &[DRUG_CLASS, YEAR], COUNT),
    (SHARED_SLOT, &[YEAR, DIAGNOSIS_CATEGORY], COUNT),
    (SHARED_SLOT, &[MONTH, AGE_DECADE], COUNT),
    (SHARED_SLOT, &[DAY], ALL_SUMS),
    // Averages, exact ages and single codes by the common strata.
    (SHARED_SLOT, &[BY_SETTING, BY_PAYER, BY_SEX, MONTH], ALL_SUMS),
    (SHARED_SLOT, &[BY_SEX, BY_SETTING, BY_PAYER, AGE_YEAR], ALL_SUMS),
    (SHARED_SLOT, &[DIAGNOSIS, BY_SEX, AGE_DECADE], COUNT),
    (SHARED_SLOT, &[DRUG, BY_SEX, AGE_DECADE], COUNT),
];

/// The dimensions and measures of the views that a recurring code set gets: those that serve the
/// counts, sums, trends and cohorts of a single category.
pub const CODE_SET_VIEWS: [(&[Dimension], &[AttributeId]); 3] = [
    (&[MONTH], AMOUNT),
    (&[YEAR, BY_SEX, AGE_DECADE], COUNT),
    (&[YEAR, BY_SETTING, BY_PAYER], COUNT),
];

/// The levels at which analysts commonly filter. Other attributes are filtered by exact value.
pub const FILTER_STRATA: [Dimension; 5] =
    [MONTH, DIAGNOSIS_CATEGORY, DRUG_CATEGORY, AMOUNT_BAND, AGE_BAND];

/// The dimensions by which analysts most often break a result down, most common first.
pub const DRILL_DOWN_STRATA: [Dimension; 4] = [YEAR, BY_SEX, AGE_DECADE, BY_SETTING];

/// Returns the standing views of a new network.
pub fn build_default_views(size: CatalogSize) -> Vec<StandingView> {
    let schema = build_base_schema();
    let added_views = match size {
        CatalogSize::Basic => &[],
        CatalogSize::Compact => compact::VIEWS,
        CatalogSize::Full => full::VIEWS,
    };
    (BASIC_VIEWS.iter().copied())
        .chain(
            added_views.iter().map(|&(dimensions, measures)| (SHARED_SLOT, dimensions, measures)),
        )
        .map(|(slot, dimensions, measures)| build_view(slot, dimensions, measures, &schema))
        .collect()
}

fn build_view(
    slot: u8,
    dimensions: &[Dimension],
    measures: &[AttributeId],
    schema: &[Attribute],
) -> StandingView {
    StandingView {
        definition: ViewDefinition {
            dimensions: dimensions.into(),
            measures: measures.into(),
            filter: Predicate::TRUE,
        },
        slot,
        estimated_cell_count: estimate_cell_count(dimensions, schema, REFERENCE_ROW_COUNT).ceil()
            as u64,
    }
}
