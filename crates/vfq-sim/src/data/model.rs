//! The seeded parameters of the statistical model from which `columns` generates rows.

use chrono::NaiveDate;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::LogNormal;
use vfq_core::value::encode_date;

use super::codes::{CodeList, CodeTables};
use super::patients::Population;
use super::{FIRST_YEAR, LAST_YEAR};

/// A probability in 256ths: an event occurs if a random byte is below it.
type Probability = u8;

/// The parameters that all owners share.
pub(super) struct Model {
    pub diagnoses: CodeList,
    pub drugs: CodeList,
    /// Its prefixes are chapters.
    pub diagnosis_tables: CodeTables,
    /// Its prefixes are diagnosis categories.
    pub category_tables: CodeTables,
    /// Its prefixes are drug classes.
    pub drug_tables: CodeTables,
    /// For each diagnosis, NULL included, the profile of its category.
    pub profiles: Vec<DiagnosisProfile>,
    /// For each drug, the price of 30 days in cents, and 0 for NULL.
    pub prices: Vec<u32>,
    pub first_date: i64,
    pub day_count: u16,
}

/// The parameters of one owner.
#[derive(Clone, Copy)]
pub(super) struct OwnerProfile {
    pub is_pharmacy: bool,
    pub row_seed: u64,
    /// Whether `specialty_prefix` is the index of a category instead of a chapter.
    pub is_specialty_clinic: bool,
    pub specialty_prefix: usize,
    pub specialty: Probability,
    pub has_diagnosis: Probability,
    pub has_drug: Probability,
    pub low_income: Probability,
    pub age_shift: i64,
    pub population: Option<Population>,
}

/// The parameters of one diagnosis category. They share a word, so that loops over them vectorize.
#[derive(Clone, Copy)]
pub(super) struct DiagnosisProfile(u64);

impl Model {
    pub fn new(diagnoses: CodeList, drugs: CodeList, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let drug_tables = drugs.build_tables(3);
        let category_sizes = diagnoses.list_prefix_ranges(3).into_iter().map(|range| range.len());
        let mut profiles = Vec::new();
        for code_count in category_sizes.chain([1]) {
            let profile = DiagnosisProfile::sample(&drugs, &drug_tables, &mut rng);
            profiles.extend(std::iter::repeat_n(profile, code_count));
        }
        let price = LogNormal::new(7.8f64, 1.2).expect("the deviation is finite");
        let prices = (0..drugs.code_count()).map(|_| rng.sample(price).min(5e6) as u32);
        let encode_new_year =
            |year| encode_date(NaiveDate::from_ymd_opt(year, 1, 1).expect("the date exists"));
        Self {
            diagnosis_tables: diagnoses.build_tables(1),
            category_tables: diagnoses.build_tables(3),
            diagnoses,
            drugs,
            drug_tables,
            profiles,
            prices: prices.chain([0]).collect(),
            first_date: encode_new_year(FIRST_YEAR),
            day_count: (encode_new_year(LAST_YEAR + 1) - encode_new_year(FIRST_YEAR)) as u16,
        }
    }

    pub fn sample_owner(&self, rng: &mut impl Rng) -> OwnerProfile {
        let is_pharmacy = rng.random_bool(0.3);
        OwnerProfile {
            is_pharmacy,
            row_seed: rng.random(),
            is_specialty_clinic: false,
            specialty_prefix: self.diagnosis_tables.find_prefix(self.diagnoses.sample_index(rng)),
            specialty: rng.random_range(0..=100),
            has_diagnosis: rng.random_range(if is_pharmacy { 60..=130 } else { 240..=254 }),
            has_drug: rng.random_range(if is_pharmacy { 250..=255 } else { 70..=150 }),
            low_income: rng.random_range(20..=140),
            age_shift: rng.random_range(-10..=10),
            population: None,
        }
    }

    /// Returns `clinic` with half of its diagnoses in one category, which is sampled by frequency.
    pub fn specialize_clinic(&self, clinic: OwnerProfile, rng: &mut impl Rng) -> OwnerProfile {
        let specialty_prefix = self.category_tables.find_prefix(self.diagnoses.sample_index(rng));
        OwnerProfile { is_specialty_clinic: true, specialty_prefix, specialty: 128, ..clinic }
    }
}

impl DiagnosisProfile {
    fn sample(drugs: &CodeList, drug_tables: &CodeTables, rng: &mut impl Rng) -> Self {
        let mean_age: u8 = rng.random_range(25..=70);
        let (female, acute) = (rng.random_range(60..=210), rng.random_range(0..=120));
        let winter = if rng.random_bool(0.2) { 80 } else { 0 };
        let drug_class = drug_tables.find_prefix(drugs.sample_index(rng)) as u64;
        Self(u64::from(u32::from_le_bytes([mean_age, female, acute, winter])) | drug_class << 32)
    }

    #[inline]
    pub fn mean_age(self) -> u64 {
        self.0 & 0xff
    }

    /// Returns the [`Probability`] of a female patient.
    #[inline]
    pub fn female(self) -> u64 {
        self.0 >> 8 & 0xff
    }

    /// Returns the [`Probability`] of acute care.
    #[inline]
    pub fn acute(self) -> u64 {
        self.0 >> 16 & 0xff
    }

    /// Returns the [`Probability`] that a date moves to the first quarter of its year.
    #[inline]
    pub fn winter(self) -> u64 {
        self.0 >> 24 & 0xff
    }

    /// Returns the index of the drug class that is most often dispensed.
    #[inline]
    pub fn drug_class(self) -> usize {
        (self.0 >> 32) as usize
    }
}
