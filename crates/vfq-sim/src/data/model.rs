//! The statistical model of one row.
//!
//! The diagnosis depends on the owner's specialty. Age, sex, care setting, season and drug class
//! depend on the diagnosis category, the payer on age, and the amount on the drug and its supply.

use std::hint::select_unpredictable as select;

use chrono::NaiveDate;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::LogNormal;
use rand_xoshiro::SplitMix64;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::rows::NULL_INTEGER;
use vfq_core::value::encode_date;

use super::codes::{CodeList, CodeSampler};
use super::{FIRST_YEAR, LAST_YEAR};

/// The stored integer or dictionary index of each base attribute, by attribute identifier.
pub(super) type Row = [i64; BASE_ATTRIBUTE_COUNT];

/// A probability in 256ths: an event occurs if a random byte is below it.
type Probability = u8;

/// SplitMix64 adds this to its state for each draw.
const SPLITMIX_INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;
/// Each row has this many draws of its owner's stream to itself.
const DRAWS_PER_ROW: u64 = 16;

const DAYS_SUPPLY: [i64; 16] = [3, 5, 7, 10, 14, 28, 28, 30, 30, 30, 30, 30, 30, 60, 90, 90];
// These tables hold indexes into `CARE_SETTINGS` and `PAYERS`.
const PHARMACY_SETTING: i64 = 3;
const ROUTINE_SETTINGS: [i64; 16] = [0, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 4, 4];
const ACUTE_SETTINGS: [i64; 16] = [0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 2, 2, 2];
const SENIOR_PAYERS: [i64; 16] = [0, 0, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 4];
const INSURED_PAYERS: [i64; 16] = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3, 4];
const LOW_INCOME_PAYERS: [i64; 16] = [0, 0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 3, 4, 4, 4];

/// The parameters that all owners share.
pub(super) struct Model {
    pub diagnoses: CodeList,
    pub drugs: CodeList,
    chapters: Vec<CodeSampler>,
    drug_classes: Vec<CodeSampler>,
    /// For each diagnosis, NULL included, the profile of its category.
    profiles: Vec<DiagnosisProfile>,
    /// For each drug, the price of 30 days in cents.
    prices: Vec<u32>,
    first_date: i64,
    last_date: i64,
}

/// The parameters of one owner.
#[derive(Clone, Copy)]
pub(super) struct OwnerProfile {
    pub is_pharmacy: bool,
    row_seed: u64,
    specialty_chapter: usize,
    specialty: Probability,
    has_diagnosis: Probability,
    has_drug: Probability,
    low_income: Probability,
    age_shift: i64,
}

#[derive(Clone, Copy)]
struct DiagnosisProfile {
    mean_age: u8,
    female: Probability,
    acute: Probability,
    winter: Probability,
    drug_class: u32,
}

impl Model {
    pub fn new(diagnoses: CodeList, drugs: CodeList, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let drug_classes = drugs.build_prefix_samplers(3);
        let category_sizes = diagnoses.list_prefix_ranges(3).into_iter().map(|range| range.len());
        let mut profiles = Vec::new();
        for code_count in category_sizes.chain([1]) {
            let profile = DiagnosisProfile {
                mean_age: rng.random_range(25..=70),
                female: rng.random_range(60..=210),
                acute: rng.random_range(0..=120),
                winter: if rng.random_bool(0.2) { 80 } else { 0 },
                drug_class: drugs.sample_prefix(&drug_classes, &mut rng) as u32,
            };
            profiles.extend(std::iter::repeat_n(profile, code_count));
        }
        let price = LogNormal::new(7.8f64, 1.2).expect("the deviation is finite");
        let prices = (0..drugs.code_count()).map(|_| rng.sample(price).min(5e6) as u32).collect();
        let encode_day = |year, month, day| {
            encode_date(NaiveDate::from_ymd_opt(year, month, day).expect("the date exists"))
        };
        Self {
            chapters: diagnoses.build_prefix_samplers(1),
            diagnoses,
            drugs,
            drug_classes,
            profiles,
            prices,
            first_date: encode_day(FIRST_YEAR, 1, 1),
            last_date: encode_day(LAST_YEAR, 12, 31),
        }
    }

    pub fn sample_owner(&self, rng: &mut impl Rng) -> OwnerProfile {
        let is_pharmacy = rng.random_bool(0.3);
        OwnerProfile {
            is_pharmacy,
            row_seed: rng.random(),
            specialty_chapter: self.diagnoses.sample_prefix(&self.chapters, rng),
            specialty: rng.random_range(0..=100),
            has_diagnosis: rng.random_range(if is_pharmacy { 60..=130 } else { 240..=254 }),
            has_drug: rng.random_range(if is_pharmacy { 250..=255 } else { 70..=150 }),
            low_income: rng.random_range(20..=140),
            age_shift: rng.random_range(-10..=10),
        }
    }

    /// Generates one row from `owner` and `row_index` alone, so any range can be regenerated.
    ///
    /// A row that `is_appended` is mostly from the last 32 days of the history.
    #[inline]
    pub fn generate_row(&self, owner: &OwnerProfile, row_index: u64, is_appended: bool) -> Row {
        let offset = row_index.wrapping_mul(DRAWS_PER_ROW).wrapping_mul(SPLITMIX_INCREMENT);
        let mut rng = SplitMix64::seed_from_u64(owner.row_seed.wrapping_add(offset));
        let diagnosis = self.sample_diagnosis(owner, &mut rng);
        let profile = &self.profiles[diagnosis];
        let date = self.sample_date(profile, is_appended, &mut rng);
        let [drug, amount, days_supply] = self.sample_dispensing(owner, profile, &mut rng);
        let [age, sex, setting, payer] = sample_patient(owner, profile, &mut rng);
        [date, diagnosis as i64, drug, amount, days_supply, age, sex, setting, payer]
    }

    #[inline]
    fn sample_diagnosis(&self, owner: &OwnerProfile, rng: &mut SplitMix64) -> usize {
        let [specialty_draw, presence_draw, ..] = rng.next_u64().to_le_bytes();
        let specialty = &self.chapters[owner.specialty_chapter];
        let sampler = select(specialty_draw < owner.specialty, specialty, self.diagnoses.sampler());
        let diagnosis = sampler.sample_index(rng);
        select(presence_draw < owner.has_diagnosis, diagnosis, self.diagnoses.code_count())
    }

    #[inline]
    fn sample_date(
        &self,
        profile: &DiagnosisProfile,
        is_appended: bool,
        rng: &mut SplitMix64,
    ) -> i64 {
        let draws = rng.next_u64();
        let [.., growth_draw, winter_draw, late_draw, recent_draw] = draws.to_le_bytes();
        if is_appended && late_draw >= 16 {
            return self.last_date - i64::from(recent_draw % 32);
        }
        let day_count = self.last_date - self.first_date + 1;
        let [day, other_day] =
            [0, 16].map(|shift| (i64::from((draws >> shift) as u16) * day_count) >> 16);
        // Sometimes taking the later of two days makes the volume grow linearly over the years.
        let day = select(growth_draw < 80, day.max(other_day), day);
        let winter_day = day - day % 365 * 3 / 4;
        self.first_date + select(winter_draw < profile.winter, winter_day, day)
    }

    /// Returns the drug, the amount and the days of supply.
    #[inline]
    fn sample_dispensing(
        &self,
        owner: &OwnerProfile,
        profile: &DiagnosisProfile,
        rng: &mut SplitMix64,
    ) -> [i64; 3] {
        let [class_draw, presence_draw, supply_draw, billing_draw, price_draws @ ..] =
            rng.next_u64().to_le_bytes();
        let class = &self.drug_classes[profile.drug_class as usize];
        let drug = select(class_draw < 80, class, self.drugs.sampler()).sample_index(rng);
        let days_supply = DAYS_SUPPLY[usize::from(supply_draw % 16)];
        let price_permille = 490 + price_draws.into_iter().map(i64::from).sum::<i64>();
        let price = i64::from(self.prices[drug]) * days_supply * price_permille / 30_000;
        let amount = match billing_draw {
            0..3 => -price,
            3..8 => NULL_INTEGER,
            _ => price,
        };
        let is_dispensed = presence_draw < owner.has_drug;
        [
            select(is_dispensed, drug, self.drugs.code_count()) as i64,
            select(is_dispensed, amount, NULL_INTEGER),
            select(is_dispensed, days_supply, NULL_INTEGER),
        ]
    }
}

/// Returns the age, sex, care setting and payer.
#[inline]
fn sample_patient(
    owner: &OwnerProfile,
    profile: &DiagnosisProfile,
    rng: &mut SplitMix64,
) -> [i64; 4] {
    let [older_draw, younger_draw, sex_draw, acute_draw, setting_draw, income_draw, payer_draw, _] =
        rng.next_u64().to_le_bytes();
    let age_deviation = (i64::from(older_draw) - i64::from(younger_draw)).div_euclid(6);
    let age = (i64::from(profile.mean_age) + owner.age_shift + age_deviation).abs().min(110);
    let sex = i64::from(sex_draw >= profile.female) + i64::from(sex_draw == u8::MAX);
    let settings = select(acute_draw < profile.acute, &ACUTE_SETTINGS, &ROUTINE_SETTINGS);
    let setting =
        if owner.is_pharmacy { PHARMACY_SETTING } else { settings[usize::from(setting_draw % 16)] };
    let payers = select(income_draw < owner.low_income, &LOW_INCOME_PAYERS, &INSURED_PAYERS);
    let payer = select(age >= 65, &SENIOR_PAYERS, payers)[usize::from(payer_draw % 16)];
    [age, sex, setting, payer]
}
