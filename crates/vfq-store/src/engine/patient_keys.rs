//! Sets of patient keys, and the search for them in rows.

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use vfq_core::ids::AttributeId;
use vfq_core::schema::MAX_PATIENT_KEY;
use vfq_files::FileError;
use vfq_rows::{Column, NULL_INTEGER};

use super::bitmap::{Bitmap, PrefixFilter};
use super::scan::SelectableRows;

pub type PatientKeys = FxHashSet<i64>;
/// Receives the index and the patient key of some rows, by ascending index.
type KeyVisitor<'a> = &'a (dyn Fn(&mut dyn Iterator<Item = (u32, i64)>) + Sync);

/// The number of bits of a patient key.
pub const PATIENT_KEY_BITS: u32 = MAX_PATIENT_KEY.ilog2() + 1;

/// The patient keys of the stored rows or of an input.
pub struct PatientColumn<'a> {
    pub rows: &'a dyn SelectableRows,
    /// `None` if the network has no patient key.
    pub attribute: Option<AttributeId>,
}

impl PatientColumn<'_> {
    /// Passes the rows of `selection` that have a key to `visit`, in parallel.
    pub fn visit_keys(&self, selection: &Bitmap, visit: KeyVisitor) -> Result<(), FileError> {
        let Some(attribute) = self.attribute else { return Ok(()) };
        self.rows.visit_selection(selection, Some(&[attribute].into()), &|indexes, batch| {
            if let Some(Column::Integers(keys)) = batch.columns.get(&attribute) {
                let rows = indexes.iter().copied().zip(keys.iter().copied());
                visit(&mut rows.filter(|&(_, key)| key != NULL_INTEGER));
            }
            Ok(())
        })
    }

    /// Returns the keys of the rows of `selection`.
    pub fn collect_keys(&self, selection: &Bitmap) -> Result<PatientKeys, FileError> {
        let keys = Mutex::new(PatientKeys::default());
        self.visit_keys(selection, &|rows| keys.lock().extend(rows.map(|(_, key)| key)))?;
        Ok(keys.into_inner())
    }

    /// Returns the rows of `selection` that have one of `keys`.
    pub fn select_rows(&self, selection: &Bitmap, keys: &PatientKeys) -> Result<Bitmap, FileError> {
        let selected = selection.create_empty();
        self.visit_matches(selection, keys, &|rows| {
            selected.insert_ascending(rows.map(|(index, _)| index));
        })?;
        Ok(selected)
    }

    /// Returns those of `keys` that a row of `selection` has, each with the index of the first.
    pub fn find_first_rows(
        &self,
        selection: &Bitmap,
        keys: &PatientKeys,
    ) -> Result<FxHashMap<i64, u32>, FileError> {
        let first_rows = Mutex::new(FxHashMap::default());
        self.visit_matches(selection, keys, &|rows| {
            let (rows, mut first_rows) = (Vec::from_iter(rows), first_rows.lock());
            for (index, key) in rows {
                let first_row = first_rows.entry(key).or_insert(index);
                *first_row = index.min(*first_row);
            }
        })?;
        Ok(first_rows.into_inner())
    }

    fn visit_matches(
        &self,
        selection: &Bitmap,
        keys: &PatientKeys,
        visit: KeyVisitor,
    ) -> Result<(), FileError> {
        if keys.is_empty() {
            return Ok(());
        }
        let filter = PrefixFilter::new(keys.len() as u64);
        keys.iter().for_each(|&key| filter.insert(get_patient_prefix(key)));
        let is_member = |key| filter.may_contain(get_patient_prefix(key)) && keys.contains(&key);
        self.visit_keys(selection, &|rows| visit(&mut rows.filter(|&(_, key)| is_member(key))))
    }
}

/// Returns the high 32 bits of a patient key, for a [`PrefixFilter`].
pub fn get_patient_prefix(key: i64) -> u32 {
    (key >> (PATIENT_KEY_BITS - u32::BITS)) as u32
}
