//! Seeded synthetic rows for simulated owners.
//!
//! A row is a function of the seed, the owner and the row's index, so a simulated owner can
//! regenerate its history instead of storing it.

mod codes;
mod columns;
mod draws;
mod model;
mod patients;
mod row_distribution;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use vfq_core::base_schema::{
    AGE, BASE_ATTRIBUTE_COUNT, CARE_SETTING, DAYS_SUPPLY, DIAGNOSIS_CODE, DISPENSE_AMOUNT,
    DRUG_CODE, PAYER, SERVICE_DATE, SEX, build_base_schema,
};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::schema::{Attribute, Domain, MAX_ROW_COUNT, PATIENT_KEY_NAME, ValueType};
use vfq_core::value::Value;
use vfq_rows::{Column, RowBatch, RowSource};

pub use self::codes::CodeList;
use self::columns::ColumnGenerator;
use self::model::{Model, OwnerProfile};
use self::patients::Population;
pub use self::row_distribution::RowDistribution;

/// The first year of the history.
pub const FIRST_YEAR: i32 = 2017;
/// The last year of the history.
pub const LAST_YEAR: i32 = 2026;

/// The identifier of the patient key in a dataset that has one. It is the first announcement.
pub const PATIENT_ID: AttributeId = AttributeId(BASE_ATTRIBUTE_COUNT as u32);

/// A batch and its random draws fit the second-level cache.
const BATCH_ROW_COUNT: usize = 4_096;

/// Everything that determines a dataset.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct DatasetConfig {
    /// The seed of every owner's rows.
    pub seed: u64,
    /// The fewest rows in an owner's history.
    pub min_rows: u64,
    /// The most rows in an owner's history.
    pub max_rows: u64,
    /// How the sizes of histories spread between those two.
    #[serde(default)]
    pub row_distribution: RowDistribution,
    /// A `code,weight` file that replaces the synthetic diagnosis codes.
    pub diagnosis_codes: Option<PathBuf>,
    /// A `code,weight` file that replaces the synthetic drug codes.
    pub drug_codes: Option<PathBuf>,
    /// The fraction of clinics that have half of their diagnoses in one category.
    pub specialty_fraction: Option<f64>,
    /// The fraction of its appended rows that an owner later retracts.
    #[serde(default)]
    pub retraction_share: f64,
    /// Whether rows have a patient key, and a patient's events are correlated.
    #[serde(default)]
    pub has_patients: bool,
}

/// The rows of any number of simulated owners. Clones share their tables.
#[derive(Clone)]
pub struct Dataset {
    config: Arc<DatasetConfig>,
    model: Arc<Model>,
    /// The dictionary of each attribute. It is empty unless the attribute is text.
    dictionaries: Arc<[Arc<[Value]>]>,
}

/// One simulated owner. As a [`RowSource`] it yields the owner's history.
#[derive(Clone)]
pub struct OwnerData {
    dataset: Dataset,
    profile: OwnerProfile,
    region_index: usize,
    history_row_count: u64,
}

impl DatasetConfig {
    /// Returns the attributes in which the rows have values.
    pub fn build_schema(&self) -> Vec<Attribute> {
        let key =
            self.has_patients.then(|| Attribute::new(PATIENT_KEY_NAME, ValueType::PatientKey));
        build_base_schema().into_iter().chain(key).collect()
    }
}

impl Dataset {
    /// Reads the code lists that `config` names and builds the shared tables.
    pub fn new(config: DatasetConfig) -> anyhow::Result<Self> {
        let DatasetConfig { min_rows, max_rows, .. } = config;
        ensure!(
            min_rows <= max_rows && max_rows <= MAX_ROW_COUNT,
            "rows {min_rows}..{max_rows} must be in order and at most {MAX_ROW_COUNT}"
        );
        if let Some(fraction) = config.specialty_fraction {
            ensure!(
                (0.0..=1.0).contains(&fraction),
                "the fraction of specialty clinics {fraction} is not between 0 and 1"
            );
        }
        let share = config.retraction_share;
        ensure!(
            (0.0..=1.0).contains(&share),
            "the retraction share {share} is not between 0 and 1"
        );
        let schema = config.build_schema();
        let load_codes =
            |path: &Option<PathBuf>, id: AttributeId, generate: fn() -> CodeList| match path {
                Some(path) => CodeList::read_file(path, &schema[id.index()].value_type),
                None => Ok(generate()),
            };
        let model = Model::new(
            load_codes(&config.diagnosis_codes, DIAGNOSIS_CODE, CodeList::generate_diagnoses)?,
            load_codes(&config.drug_codes, DRUG_CODE, CodeList::generate_drugs)?,
            config.seed,
        );
        let dictionaries = (0..).map(AttributeId).zip(&schema).map(|(id, attribute)| {
            match (id, attribute.value_type.domain()) {
                (DIAGNOSIS_CODE, _) => model.diagnoses.dictionary().clone(),
                (DRUG_CODE, _) => model.drugs.dictionary().clone(),
                (_, Domain::Enumerated(values)) => values.into_iter().map(Value::Text).collect(),
                _ => Arc::default(),
            }
        });
        Ok(Self {
            dictionaries: dictionaries.collect(),
            config: config.into(),
            model: model.into(),
        })
    }

    /// Returns the configuration.
    pub fn config(&self) -> &DatasetConfig {
        &self.config
    }

    /// Returns the diagnosis codes.
    pub fn diagnoses(&self) -> &CodeList {
        &self.model.diagnoses
    }

    /// Returns the drug codes.
    pub fn drugs(&self) -> &CodeList {
        &self.model.drugs
    }

    /// Returns the data of `owner`.
    pub fn owner(&self, owner: OwnerId) -> OwnerData {
        let DatasetConfig { seed, min_rows, max_rows, row_distribution, .. } = *self.config;
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1 + u64::from(owner.0));
        let mut data = OwnerData {
            dataset: self.clone(),
            profile: self.model.sample_owner(&mut rng),
            region_index: rng.random_range(0..4),
            history_row_count: row_distribution.draw_row_count(min_rows..=max_rows, &mut rng),
        };
        if !data.is_pharmacy() && rng.random_bool(self.config.specialty_fraction.unwrap_or(0.0)) {
            data.profile = self.model.specialize_clinic(data.profile, &mut rng);
        }
        data.profile.population =
            self.config.has_patients.then(|| Population::new(owner, data.history_row_count));
        data
    }
}

impl OwnerData {
    /// Returns whether the owner is a pharmacy rather than a clinic.
    pub fn is_pharmacy(&self) -> bool {
        self.profile.is_pharmacy
    }

    /// Returns the index of the owner's region, from 0 to 3.
    pub fn region_index(&self) -> usize {
        self.region_index
    }

    /// Generates `row_count` rows to append at `first_row_index`: mostly recent, some late.
    pub fn generate_appended_rows(&self, first_row_index: u64, row_count: usize) -> RowBatch {
        self.generate_batch(first_row_index..first_row_index + row_count as u64, None, true)
    }

    /// Returns the ascending indexes of the rows that the owner retracts, from the retraction with
    /// `first_number` on. They are evenly spaced among the appended rows before `end_row`.
    pub fn list_retracted_rows(
        &self,
        first_number: u64,
        end_row: u64,
    ) -> impl Iterator<Item = u64> + use<> {
        let (first_row, share) = (self.history_row_count, self.dataset.config.retraction_share);
        let get_row =
            move |number| first_row.saturating_add(((number as f64 + 0.5) / share) as u64);
        (first_number..).map(get_row).take_while(move |&row| row < end_row)
    }

    fn generate_batch(
        &self,
        rows: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        is_appended: bool,
    ) -> RowBatch {
        let row_count = (rows.end - rows.start) as usize;
        let generator = ColumnGenerator::new(&self.dataset.model, self.profile, rows);
        let generate_column = |(id, dictionary): (AttributeId, &Arc<[Value]>)| {
            let create_texts = |indexes| Column::Texts { dictionary: dictionary.clone(), indexes };
            let column = match id {
                SERVICE_DATE => Column::Integers(generator.generate_dates(is_appended)),
                DIAGNOSIS_CODE => create_texts(generator.diagnoses.clone()),
                DRUG_CODE => create_texts(generator.get_drugs().clone()),
                DISPENSE_AMOUNT => Column::Integers(generator.generate_amounts()),
                DAYS_SUPPLY => Column::Integers(generator.generate_days_supply()),
                AGE => Column::Integers(generator.generate_ages(is_appended)),
                SEX => create_texts(generator.generate_sexes()),
                CARE_SETTING => create_texts(generator.generate_settings()),
                PAYER => create_texts(generator.generate_payers(is_appended)),
                PATIENT_ID if let Some(patients) = &generator.patients => {
                    Column::Integers(patients.generate_keys())
                }
                _ => unreachable!("the dataset lacks attribute {id}"),
            };
            (id, column)
        };
        let columns = (0..).map(AttributeId).zip(self.dataset.dictionaries.iter());
        let columns = columns.filter(|(id, _)| attributes.is_none_or(|set| set.contains(id)));
        RowBatch { row_count, columns: columns.map(generate_column).collect() }
    }
}

impl RowSource for OwnerData {
    fn row_count(&self) -> u64 {
        self.history_row_count
    }

    fn scan_rows(
        &self,
        rows: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        if rows.end > self.history_row_count {
            let message = format!("rows {rows:?} exceed row_count {}", self.history_row_count);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        for batch_rows in split_range(rows, BATCH_ROW_COUNT) {
            visit(&self.generate_batch(batch_rows, attributes, false));
        }
        Ok(())
    }
}

fn split_range(range: Range<u64>, max_length: usize) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range.step_by(max_length).map(move |start| start..end.min(start + max_length as u64))
}

#[cfg(test)]
mod tests {
    use vfq_core::value::decode_date;

    use super::*;

    fn build_owner(seed: u64, owner: u32) -> OwnerData {
        let config =
            DatasetConfig { seed, min_rows: 30_000, max_rows: 40_000, ..Default::default() };
        Dataset::new(config).unwrap().owner(OwnerId(owner))
    }

    #[test]
    fn rows_depend_only_on_seed_owner_and_index() {
        let generate =
            |seed, owner, rows| build_owner(seed, owner).generate_batch(rows, None, false);
        let expected = generate(1, 0, 0..1_000).slice(300..700);
        assert!(generate(1, 0, 300..700) == expected);
        assert!(generate(1, 1, 300..700) != expected);
        assert!(generate(2, 0, 300..700) != expected);
    }

    #[test]
    fn column_does_not_depend_on_the_other_requested_columns() {
        let owner = build_owner(1, 0);
        for (id, expected) in owner.generate_batch(0..1_000, None, false).columns {
            let batch = owner.generate_batch(0..1_000, Some(&[id].into()), false);
            assert!(batch.columns == [(id, expected)].into(), "attribute {id}");
        }
    }

    #[test]
    fn history_matches_the_schema_and_spans_ten_years() {
        let owner = build_owner(1, 0);
        let mut dates = Vec::new();
        let mut visit = |batch: &RowBatch| {
            assert_eq!(batch.validate(&build_base_schema()), Ok(()));
            dates.extend(
                (0..batch.row_count)
                    .flat_map(|index| batch.get_value(SERVICE_DATE, index).as_integer()),
            );
        };
        owner.scan_rows(0..owner.row_count(), None, &mut visit).unwrap();
        assert_eq!(dates.len() as u64, owner.row_count());
        assert_eq!(decode_date(*dates.iter().min().unwrap()).to_string(), "2017-01-01");
        assert_eq!(decode_date(*dates.iter().max().unwrap()).to_string(), "2026-12-31");
    }

    #[test]
    fn specialty_fraction_concentrates_some_clinics_and_changes_no_other_owner() {
        let [plain, specialized] = [None, Some(0.3)].map(|specialty_fraction| {
            Dataset::new(DatasetConfig { specialty_fraction, ..Default::default() }).unwrap()
        });
        let mut changed_count = 0;
        for id in (0..100).map(OwnerId) {
            let batch = specialized.owner(id).generate_appended_rows(0, 1_000);
            if batch != plain.owner(id).generate_appended_rows(0, 1_000) {
                changed_count += 1;
                let codes = (0..1_000).map(|index| batch.get_value(DIAGNOSIS_CODE, index));
                let mut categories =
                    Vec::from_iter(codes.flat_map(|code| Some(code.as_text()?[..3].to_owned())));
                categories.sort();
                assert!(categories.chunk_by(String::eq).any(|run| run.len() > 400));
                assert!(!plain.owner(id).is_pharmacy());
            }
        }
        assert!((10..35).contains(&changed_count), "{changed_count}");
    }

    #[test]
    fn patients_have_about_30_rows_one_sex_one_birth_year_and_repeated_codes() {
        let config = DatasetConfig {
            min_rows: 30_000,
            max_rows: 30_000,
            has_patients: true,
            ..Default::default()
        };
        let dataset = Dataset::new(config.clone()).unwrap();
        let mut patients = std::collections::BTreeMap::<_, Vec<_>>::new();
        for owner in [0, 1].map(|id| dataset.owner(OwnerId(id))) {
            let history = owner.generate_batch(0..30_000, None, false);
            assert!(owner.generate_batch(300..700, None, false) == history.slice(300..700));
            for batch in [history, owner.generate_appended_rows(30_000, 500)] {
                assert_eq!(batch.validate(&config.build_schema()), Ok(()));
                for index in 0..batch.row_count {
                    let [key, date, age, sex, code] =
                        [PATIENT_ID, SERVICE_DATE, AGE, SEX, DIAGNOSIS_CODE]
                            .map(|id| batch.get_value(id, index));
                    let date = date.as_integer().unwrap();
                    assert!((17_167..20_819).contains(&date), "{date}");
                    patients.entry(key).or_default().push((
                        date - age.as_integer().unwrap() * 1_461 / 4,
                        sex,
                        code,
                    ));
                }
            }
        }
        assert!((1_990..=2_000).contains(&patients.len()), "{}", patients.len());
        let (mut code_count, mut distinct_count) = (0, 0);
        for rows in patients.values() {
            assert!(rows.iter().all(|row| row.1 == rows[0].1 && row.0.abs_diff(rows[0].0) <= 366));
            let codes = Vec::from_iter(rows.iter().filter_map(|row| row.2.as_text()));
            (code_count, distinct_count) =
                (code_count + codes.len(), distinct_count + BTreeSet::from_iter(codes).len());
        }
        assert!(distinct_count * 10 < code_count * 8, "{distinct_count} of {code_count}");
    }

    #[test]
    fn payer_correlates_with_age() {
        let batch = build_owner(1, 0).generate_appended_rows(0, 10_000);
        let mut counts = [[0; 2]; 2];
        for index in 0..batch.row_count {
            let is_senior = batch.get_value(AGE, index) >= 65.into();
            let is_medicare = batch.get_value(PAYER, index) == "medicare".into();
            counts[usize::from(is_senior)][usize::from(is_medicare)] += 1;
        }
        assert!(counts[1][1] > counts[1][0] && counts[0][0] > 5 * counts[0][1], "{counts:?}");
    }
}
