//! The patients of simulated owners.
//!
//! A row's patient is a function of its index, and a patient's traits are a function of its number.
//! Many rows take their code or date from the patient's words instead of their own, which correlates
//! a person's events and keeps the distribution of codes.
//!
//! | Word | Bytes 0 to 3 | Bytes 4 to 7 |
//! | --- | --- | --- |
//! | A row's membership | Patient | Other patient |
//! | A row's sharing | Condition, drug, episode, day in the episode | Choice of patient |
//! | A patient's condition | Code | Specialty |
//! | A patient's drug | Code | Class |
//! | A patient's episode | Two days | Growth |
//! | A patient's birth | Two for age, sex, whether born in the history | Day |

use std::hint::select_unpredictable as select;
use std::ops::Range;

use vfq_core::ids::OwnerId;
use vfq_core::schema::MAX_PATIENT_KEY;

use super::draws::{Draw, combine_columns, generate_draws};

const ROWS_PER_PATIENT: u64 = 30;
/// A key has the owner above this many bits of the patient's number, before it is mixed.
const PATIENT_NUMBER_BITS: u32 = 25;
/// The indexes of a row's words that select its patient, and what it shares with that.
const MEMBERSHIP_WORDS: [u64; 2] = [5, 6];

/// The patients of one owner.
#[derive(Clone, Copy)]
pub(super) struct Population {
    owner: OwnerId,
    patient_count: u32,
}

/// The patients of a range of rows.
pub(super) struct RowPatients {
    owner: OwnerId,
    seed: u64,
    numbers: Vec<u32>,
    /// Each byte decides whether the row shares one trait of its patient.
    pub sharing: Vec<Draw>,
}

/// A word of a patient. The value of the first three is the index of its byte in `sharing`.
#[derive(Clone, Copy)]
pub(super) enum Trait {
    Condition,
    Drug,
    Episode,
    Birth,
}

impl Population {
    pub fn new(owner: OwnerId, history_row_count: u64) -> Self {
        Self { owner, patient_count: (history_row_count / ROWS_PER_PATIENT).max(1) as u32 }
    }

    /// Taking the lesser of two numbers for some rows gives patients 8 to 52 expected rows.
    pub fn assign_rows(self, seed: u64, rows: Range<u64>) -> RowPatients {
        let [draws, sharing] =
            MEMBERSHIP_WORDS.map(|word| generate_draws(seed, rows.clone(), word));
        let numbers = combine_columns(&draws, &sharing, move |draw, sharing| {
            let [first, second] = draw.select_pair_below(self.patient_count);
            select(sharing.get_byte(7) < 192, first.min(second), first)
        });
        RowPatients { owner: self.owner, seed: !seed, numbers, sharing }
    }
}

impl RowPatients {
    /// Returns keys that look random, and differ among all patients of all owners.
    pub fn generate_keys(&self) -> Vec<i64> {
        let (mask, first) =
            (MAX_PATIENT_KEY as u64, u64::from(self.owner.0) << PATIENT_NUMBER_BITS);
        // Each step is a bijection of 48 bits that keeps only 0 at 0.
        combine_columns(&self.numbers, &self.numbers, move |number, _| {
            let key = (first + u64::from(number) + 1).wrapping_mul(0x9e37_79b9_7f4b) & mask;
            ((key ^ key >> 24).wrapping_mul(0xbf58_476d_1ce5) & mask) as i64
        })
    }

    /// Returns the word `name` of each row's patient.
    pub fn generate_draws(&self, name: Trait) -> Vec<Draw> {
        let seed = self.seed;
        combine_columns(&self.numbers, &self.numbers, move |number, _| {
            Draw::generate(seed, number.into(), name as u64)
        })
    }

    /// Gives `share` of 256 of `draws` bytes 0 to 4 of their patient's word `name`.
    pub fn share_draws(&self, draws: &[Draw], name: Trait, share: u64) -> Vec<Draw> {
        let shared = combine_columns(&self.generate_draws(name), draws, Draw::replace_high_bytes);
        let masks = combine_columns(&shared, &self.sharing, move |shared, sharing| {
            (shared, sharing.get_byte(name as u32) < share)
        });
        combine_columns(&masks, draws, |(shared, is_shared), draw| select(is_shared, shared, draw))
    }
}
