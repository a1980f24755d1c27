//! The rules that a declaration must satisfy before any input is read.

use crate::declaration::{Declaration, LoadMode};
use crate::error::StoreError;
use crate::refusal::Refusal;

pub fn check_declaration(declaration: &Declaration) -> Result<(), StoreError> {
    let Declaration { range, limits, .. } = declaration;
    let mode = declaration.get_mode();
    let refusal = if declaration.is_by_patient {
        let reason = "a list of patients needs the mode delete or upsert, and no key";
        let is_valid =
            matches!(mode, LoadMode::Delete | LoadMode::Upsert) && !declaration.has_key();
        return if is_valid { Ok(()) } else { Err(StoreError::InvalidInput(reason.into())) };
    } else if !declaration.has_key() && matches!(mode, LoadMode::Upsert | LoadMode::Delete) {
        Refusal::MissingKey(mode)
    } else if !declaration.has_key() && (declaration.is_versioned || declaration.has_multirow_keys)
    {
        Refusal::KeyOptionWithoutKey
    } else if range.from.zip(range.to).is_some_and(|(from, to)| from > to) {
        Refusal::EmptyRange
    } else if declaration.as_of_us.is_none()
        && mode != LoadMode::Append
        && !is_versioned_upsert(mode, declaration.is_versioned)
    {
        Refusal::MissingAsOf(mode)
    } else if ![limits.max_lost_share, limits.max_equal_share]
        .iter()
        .all(|share| (0.0..=1.0).contains(share))
    {
        let reason = "max_lost_share and max_equal_share must be between 0 and 1";
        return Err(StoreError::InvalidInput(reason.into()));
    } else {
        return Ok(());
    };
    Err(refusal.into())
}

pub fn is_versioned_upsert(mode: LoadMode, is_versioned: bool) -> bool {
    is_versioned && matches!(mode, LoadMode::Upsert | LoadMode::Delete)
}
