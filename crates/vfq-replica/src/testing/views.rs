//! The standing views with which a network of formats 1 to 3 started by default.

use vfq_catalog::cardinality::estimate_cell_count;
use vfq_core::base_schema::{
    AGE, CARE_SETTING, DAYS_SUPPLY, DIAGNOSIS_CODE, DISPENSE_AMOUNT, DRUG_CODE, PAYER,
    SERVICE_DATE, SEX, build_base_schema,
};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::state::StandingView;
use vfq_core::view::{Dimension, ViewDefinition};

const SHARED_SLOT: u8 = 15;
/// The owner size that declared cell counts refer to.
const REFERENCE_ROW_COUNT: f64 = 1e6;

const DAY: Dimension = Dimension::new(SERVICE_DATE, Level::Exact);
const MONTH: Dimension = Dimension::new(SERVICE_DATE, Level::Month);
const YEAR: Dimension = Dimension::new(SERVICE_DATE, Level::Year);
const DIAGNOSIS: Dimension = Dimension::new(DIAGNOSIS_CODE, Level::Exact);
const DIAGNOSIS_CATEGORY: Dimension = Dimension::new(DIAGNOSIS_CODE, Level::Prefix(3));
const DRUG: Dimension = Dimension::new(DRUG_CODE, Level::Exact);
const DRUG_CATEGORY: Dimension = Dimension::new(DRUG_CODE, Level::Prefix(5));
const DRUG_CLASS: Dimension = Dimension::new(DRUG_CODE, Level::Prefix(3));
const AMOUNT_BAND: Dimension = Dimension::new(DISPENSE_AMOUNT, Level::Bucket(1_000));
const SUPPLY: Dimension = Dimension::new(DAYS_SUPPLY, Level::Exact);
const AGE_YEAR: Dimension = Dimension::new(AGE, Level::Exact);
const AGE_BAND: Dimension = Dimension::new(AGE, Level::Bucket(5));
const AGE_DECADE: Dimension = Dimension::new(AGE, Level::Bucket(10));
const BY_SEX: Dimension = Dimension::new(SEX, Level::Exact);
const BY_SETTING: Dimension = Dimension::new(CARE_SETTING, Level::Exact);
const BY_PAYER: Dimension = Dimension::new(PAYER, Level::Exact);
const COUNT: &[AttributeId] = &[];
const AMOUNT: &[AttributeId] = &[DISPENSE_AMOUNT];
const ALL_SUMS: &[AttributeId] = &[DISPENSE_AMOUNT, DAYS_SUPPLY, AGE];

/// The slot, dimensions and measures of each view.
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

pub(super) fn build_default_views() -> Vec<StandingView> {
    let schema = build_base_schema();
    let views = BASIC_VIEWS.iter().map(|&(slot, dimensions, measures)| StandingView {
        definition: ViewDefinition {
            dimensions: dimensions.into(),
            measures: measures.into(),
            filter: Predicate::TRUE,
        },
        slot,
        estimated_cell_count: estimate_cell_count(dimensions, &schema, REFERENCE_ROW_COUNT).ceil()
            as u64,
    });
    views.collect()
}
