//! Generates rows from the model, one column at a time.
//!
//! The diagnosis depends on the owner's specialty. Age, sex, care setting, season and drug class
//! depend on the diagnosis category, the payer on age, and the amount on the drug and its supply.
//!
//! A row has five random words, and no two decisions read the same byte:
//!
//! | Word | Bytes 0 to 3 | Bytes 4 to 7 |
//! | --- | --- | --- |
//! | Diagnosis | Code | Specialty, presence |
//! | Date | Two days | Growth, winter, lateness, recent day |
//! | Drug | Code | Class, presence, supply |
//! | Amount | Price | Billing |
//! | Patient | Two for age, sex, acuteness | Setting, income, payer |

use std::borrow::Cow;
use std::cell::OnceCell;
use std::hint::select_unpredictable as select;
use std::ops::Range;

use vfq_rows::NULL_INTEGER;

use super::draws::{Draw, combine_columns, generate_draws};
use super::model::{DiagnosisProfile, Model, OwnerProfile};
use super::patients::{RowPatients, Trait};

// The shares, in 256ths, of the rows that have their patient's condition, drug and episode.
const CONDITION_SHARE: u64 = 64;
const REFILL_SHARE: u64 = 80;
const EPISODE_SHARE: u64 = 128;

const DAYS_SUPPLY: ByteDistribution =
    ByteDistribution::new([3, 5, 7, 10, 14, 28, 28, 30, 30, 30, 30, 30, 30, 60, 90, 90]);
// These hold indexes into `CARE_SETTINGS` and `PAYERS`.
const PHARMACY_SETTING: u32 = 3;
const ROUTINE_SETTINGS: ByteDistribution =
    ByteDistribution::new([0, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 4, 4]);
const ACUTE_SETTINGS: ByteDistribution =
    ByteDistribution::new([0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 2, 2, 2]);
const SENIOR_PAYERS: ByteDistribution =
    ByteDistribution::new([0, 0, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 4]);
const INSURED_PAYERS: ByteDistribution =
    ByteDistribution::new([0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3, 4]);
const LOW_INCOME_PAYERS: ByteDistribution =
    ByteDistribution::new([0, 0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 3, 4, 4, 4]);

/// The columns of a range of one owner's rows. Each depends on the owner and the row index alone,
/// so any range and any subset of the columns can be regenerated.
pub(super) struct ColumnGenerator<'a> {
    model: &'a Model,
    owner: OwnerProfile,
    rows: Range<u64>,
    /// The dictionary index of each row's diagnosis.
    pub diagnoses: Vec<u32>,
    profiles: Vec<DiagnosisProfile>,
    draws: [OnceCell<Vec<Draw>>; 5],
    drugs: OnceCell<Vec<u32>>,
    pub patients: Option<RowPatients>,
    /// The profile of the chronic condition of each row's patient.
    patient_profiles: OnceCell<Vec<DiagnosisProfile>>,
}

#[derive(Clone, Copy)]
enum Word {
    Diagnosis,
    Date,
    Drug,
    Amount,
    Patient,
}

/// 16 equally likely bytes. They are held in words, because shifts vectorize and indexing does not.
#[derive(Clone, Copy)]
struct ByteDistribution([u64; 2]);

impl ByteDistribution {
    const fn new(bytes: [u8; 16]) -> Self {
        let bits = u128::from_le_bytes(bytes);
        Self([bits as u64, (bits >> 64) as u64])
    }

    #[inline]
    fn choose(self, random_byte: u64) -> u32 {
        (select(random_byte & 8 == 0, self.0[0], self.0[1]) >> (random_byte % 8 * 8)) as u32 & 0xff
    }
}

impl<'a> ColumnGenerator<'a> {
    pub fn new(model: &'a Model, owner: OwnerProfile, rows: Range<u64>) -> Self {
        let mut draws = generate_draws(owner.row_seed, rows.clone(), Word::Diagnosis as u64);
        let patients = owner.population.map(|all| all.assign_rows(owner.row_seed, rows.clone()));
        if let Some(patients) = &patients {
            draws = patients.share_draws(&draws, Trait::Condition, CONDITION_SHARE);
        }
        let null_index = model.diagnoses.code_count() as u32;
        let codes = select_diagnoses(model, owner, &draws);
        let diagnoses = combine_columns(&draws, &codes, move |draw, code| {
            select(draw.get_byte(5) < owner.has_diagnosis.into(), code, null_index)
        });
        let profiles = diagnoses.iter().map(|&index| model.profiles[index as usize]).collect();
        let (draws, drugs, patient_profiles) = Default::default();
        Self { model, owner, rows, diagnoses, profiles, draws, drugs, patients, patient_profiles }
    }

    /// Rows that are appended are mostly from the last 32 days of the history.
    pub fn generate_dates(&self, is_appended: bool) -> Vec<i64> {
        let (first_date, day_count) = (self.model.first_date, self.model.day_count);
        let dates =
            combine_columns(self.get_draws(Word::Date), &self.profiles, move |draw, profile| {
                let (day, other_day) =
                    (draw.select_below(0, day_count), draw.select_below(2, day_count));
                // Sometimes taking the later of two days makes the volume grow linearly over the years.
                let day = select(draw.get_byte(4) < 80, day.max(other_day), day) as u16;
                let winter_day = day - day % 365 * 3 / 4;
                let day = select(draw.get_byte(5) < profile.winter(), winter_day, day);
                let recent_day = day_count - 1 - draw.get_byte(7) as u16 % 32;
                first_date
                    + i64::from(select(is_appended & (draw.get_byte(6) >= 16), recent_day, day))
            });
        let Some(patients) = &self.patients else { return dates };
        let last_day = i32::from(day_count) - 1;
        // The rows of an episode are spread over 8 months, but an appended row stays recent.
        let days = combine_columns(&dates, &patients.sharing, move |date, sharing| {
            let is_spread =
                !is_appended & (sharing.get_byte(Trait::Episode as u32) < EPISODE_SHARE);
            let day =
                (date - first_date) as i32 + select(is_spread, sharing.get_byte(3) as i32 - 128, 0);
            last_day - (last_day - day.abs()).abs()
        });
        combine_columns(&days, &patients.generate_draws(Trait::Birth), move |day, birth| {
            let first_day = select_birth_day(birth, day_count).max(0);
            let scaled = first_day + ((day * (last_day - first_day)) >> 12);
            first_date + i64::from(select(day < first_day, scaled, day))
        })
    }

    /// Returns the dictionary index of each row's drug.
    pub fn get_drugs(&self) -> &Vec<u32> {
        self.drugs.get_or_init(|| {
            let (tables, null_index) =
                (&self.model.drug_tables, self.model.drugs.code_count() as u32);
            let (draws, all_codes) = (self.get_draws(Word::Drug), tables.all_codes);
            let classes: Vec<_> = self
                .profiles
                .iter()
                .map(|profile| tables.by_prefix[profile.drug_class()])
                .collect();
            let positions = combine_columns(draws, &classes, move |draw, class| {
                let [special, general] =
                    [class, all_codes].map(|table| table.select_position(draw));
                select(draw.get_byte(4) < 80, special, general)
            });
            let is_dispensed = self.create_dispensing_test();
            combine_columns(
                draws,
                &tables.aliases.look_up_indexes(&positions),
                move |draw, drug| select(is_dispensed(draw), drug, null_index),
            )
        })
    }

    pub fn generate_days_supply(&self) -> Vec<i64> {
        let (draws, is_dispensed) = (self.get_draws(Word::Drug), self.create_dispensing_test());
        combine_columns(draws, draws, move |draw, _| {
            select(is_dispensed(draw), DAYS_SUPPLY.choose(draw.get_byte(6)).into(), NULL_INTEGER)
        })
    }

    pub fn generate_amounts(&self) -> Vec<i64> {
        let prices: Vec<_> =
            self.get_drugs().iter().map(|&drug| self.model.prices[drug as usize]).collect();
        // 30 times the list price of the supply, or a negative number for a row without a drug.
        let scaled_prices =
            combine_columns(&prices, &self.generate_days_supply(), |price, days| {
                select(days == NULL_INTEGER, -1, price as i32 * days as i32)
            });
        combine_columns(self.get_draws(Word::Amount), &scaled_prices, |draw, scaled_price| {
            let permille = 490 + (0..4).map(|index| draw.get_byte(index) as u32).sum::<u32>();
            // This is `scaled_price * permille / 30_000` in 32-bit divisions, which vectorize.
            let (quotient, remainder) =
                (scaled_price as u32 / 30_000, scaled_price as u32 % 30_000);
            let price = i64::from(quotient * permille + remainder * permille / 30_000);
            let is_null = (scaled_price < 0) | (3..8).contains(&draw.get_byte(4));
            select(is_null, NULL_INTEGER, select(draw.get_byte(4) < 3, -price, price))
        })
    }

    /// A patient's age follows from a birth date.
    pub fn generate_ages(&self, is_appended: bool) -> Vec<i64> {
        let (age_shift, (draws, profiles)) = (self.owner.age_shift, self.get_persons());
        let ages = combine_columns(&draws, profiles, move |draw, profile| {
            // The offset of 43 * 6 makes the division round down.
            let deviation = i64::from((258 + draw.get_byte(0) - draw.get_byte(1)) as u16 / 6) - 43;
            (profile.mean_age() as i64 + age_shift + deviation).abs().min(110)
        });
        if self.patients.is_none() {
            return ages;
        }
        let (first_date, day_count) = (self.model.first_date, self.model.day_count);
        let birth_dates = combine_columns(&draws, &ages, move |draw, middle_age| {
            let (day, first_age) =
                (select_birth_day(draw, day_count), (middle_age - 5).abs().min(99));
            first_date + i64::from(day) - select(day < 0, first_age * 1_461 / 4, 0)
        });
        combine_columns(&self.generate_dates(is_appended), &birth_dates, |date, birth_date| {
            i64::from((date - birth_date) as u32 * 4 / 1_461)
        })
    }

    pub fn generate_sexes(&self) -> Vec<u32> {
        let (draws, profiles) = self.get_persons();
        combine_columns(&draws, profiles, |draw, profile| {
            u32::from(draw.get_byte(2) >= profile.female()) + u32::from(draw.get_byte(2) == 0xff)
        })
    }

    /// Returns the word and the profile that decide each row's age and sex.
    fn get_persons(&self) -> (Cow<'_, [Draw]>, &[DiagnosisProfile]) {
        let Some(patients) = &self.patients else {
            return (self.get_draws(Word::Patient).into(), &self.profiles);
        };
        let profiles = self.patient_profiles.get_or_init(|| {
            let codes = select_diagnoses(
                self.model,
                self.owner,
                &patients.generate_draws(Trait::Condition),
            );
            codes.iter().map(|&index| self.model.profiles[index as usize]).collect()
        });
        (patients.generate_draws(Trait::Birth).into(), profiles)
    }

    pub fn generate_settings(&self) -> Vec<u32> {
        if self.owner.is_pharmacy {
            return vec![PHARMACY_SETTING; self.profiles.len()];
        }
        combine_columns(self.get_draws(Word::Patient), &self.profiles, |draw, profile| {
            let [acute, routine] = [ACUTE_SETTINGS, ROUTINE_SETTINGS]
                .map(|settings| settings.choose(draw.get_byte(4)));
            select(draw.get_byte(3) < profile.acute(), acute, routine)
        })
    }

    pub fn generate_payers(&self, is_appended: bool) -> Vec<u32> {
        let low_income = self.owner.low_income.into();
        combine_columns(
            self.get_draws(Word::Patient),
            &self.generate_ages(is_appended),
            move |draw, age| {
                let [senior, subsidized, insured] =
                    [SENIOR_PAYERS, LOW_INCOME_PAYERS, INSURED_PAYERS]
                        .map(|payers| payers.choose(draw.get_byte(6)));
                select(
                    age >= 65,
                    senior,
                    select(draw.get_byte(5) < low_income, subsidized, insured),
                )
            },
        )
    }

    /// Returns the function that tells from a row's drug word whether the row has a drug.
    fn create_dispensing_test(&self) -> impl Fn(Draw) -> bool + use<> {
        let has_drug = self.owner.has_drug.into();
        move |draw| draw.get_byte(5) < has_drug
    }

    fn get_draws(&self, word: Word) -> &[Draw] {
        self.draws[word as usize].get_or_init(|| {
            let draws = generate_draws(self.owner.row_seed, self.rows.clone(), word as u64);
            match (&self.patients, word) {
                (Some(patients), Word::Date) => {
                    patients.share_draws(&draws, Trait::Episode, EPISODE_SHARE)
                }
                (Some(patients), Word::Drug) => {
                    patients.share_draws(&draws, Trait::Drug, REFILL_SHARE)
                }
                _ => draws,
            }
        })
    }
}

/// Returns the dictionary index of the diagnosis that each of `draws` selects.
fn select_diagnoses(model: &Model, owner: OwnerProfile, draws: &[Draw]) -> Vec<u32> {
    let tables =
        if owner.is_specialty_clinic { &model.category_tables } else { &model.diagnosis_tables };
    let (specialty, all_codes) = (tables.by_prefix[owner.specialty_prefix], tables.all_codes);
    let positions = combine_columns(draws, draws, move |draw, _| {
        let [special, general] = [specialty, all_codes].map(|table| table.select_position(draw));
        select(draw.get_byte(4) < owner.specialty.into(), special, general)
    });
    tables.aliases.look_up_indexes(&positions)
}

/// Returns the day of the history on which one patient in 16 is born, and for the others a day of
/// the year before it.
#[inline]
fn select_birth_day(birth: Draw, day_count: u16) -> i32 {
    let [day, earlier_day] = [day_count - 32, 365].map(|limit| birth.select_below(4, limit) as i32);
    select(birth.get_byte(3) < 16, day, -1 - earlier_day)
}
