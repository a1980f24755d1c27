//! Sets of patients, with one bit for each.

/// A set of patient numbers, which must be below a reserved limit.
#[derive(Default)]
pub struct PatientBitmap(pub Vec<u64>);

impl PatientBitmap {
    pub fn reserve(&mut self, patient_limit: usize) {
        self.0.resize(patient_limit.div_ceil(64), 0);
    }

    #[inline(always)]
    pub fn contains(&self, patient: u32) -> bool {
        self.0[patient as usize / 64] >> (patient % 64) & 1 == 1
    }

    #[inline(always)]
    pub fn insert(&mut self, patient: u32) {
        self.0[patient as usize / 64] |= 1 << (patient % 64);
    }

    #[inline(always)]
    pub fn remove(&mut self, patient: u32) {
        self.0[patient as usize / 64] &= !(1 << (patient % 64));
    }
}
