//! The guard against identifiers that would merge two people, or split one.
//!
//! Two spellings of one patient key differ in case, and may be two people. Two keys with one bare form
//! may be one person. A stored spelling counts only while its patient has a live row or an opt-out.
//! A key without any spelling is a plain number, or comes from an earlier release.

use rayon::prelude::*;
use vfq_files::FileError;

use super::StoreHost;
use super::bitmap::{Bitmap, PrefixFilter};
use super::history::History;
use super::input::Input;
use super::patient_keys::{PatientColumn, PatientKeys, get_patient_prefix};
use crate::format::patient_spelling::PatientSpelling;
use crate::outcome::Violation;

#[derive(Default)]
pub struct SpellingCheck {
    pub violations: Vec<Violation>,
    /// All spellings after the load of each key that gets a new one, sorted.
    pub changed_spellings: Vec<PatientSpelling>,
}

/// Compares the identifiers of `input` with each other, and with those of `remaining_rows` and
/// `opt_outs`.
pub fn check_spellings(
    host: &impl StoreHost,
    history: &History,
    input: &Input,
    remaining_rows: &Bitmap,
    opt_outs: &PatientKeys,
) -> Result<SpellingCheck, FileError> {
    let attribute = host.get_patient_attribute();
    let (records, declaration) = (PatientColumn { rows: input, attribute }, &input.declaration);
    let stored = read_related_spellings(host, input, &records)?;
    if stored.is_empty() && input.spellings.is_empty() {
        return Ok(SpellingCheck::default());
    }
    let mut spellings = [&stored[..], &input.spellings].concat();
    spellings.par_sort_unstable();
    spellings.dedup();
    let is_stored = |spelling: &PatientSpelling| stored.binary_search(spelling).is_ok();
    let is_read = |spelling: &PatientSpelling| input.spellings.binary_search(spelling).is_ok();
    let changed_keys = spellings.par_chunk_by(|left, right| left.key == right.key);
    let changed_keys: Vec<_> = changed_keys.filter(|key| !key.iter().all(is_stored)).collect();

    let rows = PatientColumn { rows: &history.stored, attribute };
    let similar_keys = match declaration.allows_similar_patients {
        true => Vec::new(),
        false => list_similar_keys(&spellings, &records, input, (&rows, remaining_rows), opt_outs)?,
    };
    let ambiguous_keys = changed_keys.iter().filter(|key| key.len() > 1).map(|key| key[0].key);
    let keys = PatientKeys::from_iter(ambiguous_keys.chain(similar_keys.concat()));
    let first_records = records.find_first_rows(&input.rows, &keys)?;
    let first_rows = rows.find_first_rows(remaining_rows, &keys)?;
    let is_held = |key: &i64| first_rows.contains_key(key) || opt_outs.contains(key);

    let (mut changed_spellings, mut case_keys) = (Vec::new(), Vec::new());
    for spellings in changed_keys {
        let (key, earlier_count) = (spellings[0].key, changed_spellings.len());
        let is_kept = |spelling: &&_| spellings.len() == 1 || is_held(&key) || is_read(spelling);
        changed_spellings.extend(spellings.iter().filter(is_kept));
        if changed_spellings.len() > earlier_count + 1 && !declaration.ignores_patient_case {
            case_keys.push(key);
        }
    }
    let is_split = |key: &i64, other: &i64| match declaration.is_by_patient {
        // The list would miss the rows of `other`.
        true => is_held(other) && !first_records.contains_key(other) && !opt_outs.contains(other),
        false => !is_held(key) && (is_held(other) || first_records.contains_key(other)),
    };
    let form_keys = similar_keys.iter().flat_map(|keys| {
        keys.iter().filter(|&key| keys.iter().any(|other| other != key && is_split(key, other)))
    });
    let locate_keys = |keys: &mut dyn Iterator<Item = &i64>| {
        let records = Vec::from_iter(keys.filter_map(|key| first_records.get(key)));
        Some((u64::from(**records.iter().min()?), records.len() as u64))
    };
    let violations = [
        locate_keys(&mut case_keys.iter()).map(|(record_index, patient_count)| {
            Violation::PatientCase { record_index, patient_count }
        }),
        locate_keys(&mut { form_keys }).map(|(record_index, patient_count)| {
            Violation::PatientForm { record_index, patient_count }
        }),
    ];
    Ok(SpellingCheck { violations: violations.into_iter().flatten().collect(), changed_spellings })
}

/// Returns a superset of the stored spellings that have the bare form of an identifier of `input`.
fn read_related_spellings(
    host: &impl StoreHost,
    input: &Input,
    records: &PatientColumn,
) -> Result<Vec<PatientSpelling>, FileError> {
    let Some(stored) = host.access_store(|store| store.open_spellings())? else {
        return Ok(Vec::new());
    };
    let filter = PrefixFilter::new(input.record_count);
    let insert_key = |key| {
        // Most keys repeat, and a write is contended.
        if !filter.may_contain(get_patient_prefix(key)) {
            filter.insert(get_patient_prefix(key));
        }
    };
    records.visit_keys(&input.rows, &|rows| rows.for_each(|(_, key)| insert_key(key)))?;
    input.spellings.par_iter().for_each(|spelling| insert_key(spelling.get_bare_key()));
    stored
        .read_spellings(|spelling| filter.may_contain(get_patient_prefix(spelling.get_bare_key())))
}

/// Returns the groups of several keys that have one bare form. `spellings` is sorted.
fn list_similar_keys(
    spellings: &[PatientSpelling],
    records: &PatientColumn,
    input: &Input,
    (rows, remaining_rows): (&PatientColumn, &Bitmap),
    opt_outs: &PatientKeys,
) -> Result<Vec<Vec<i64>>, FileError> {
    let lacks_spelling = |key: &i64| spellings.binary_search_by_key(key, |it| it.key).is_err();
    let bare_keys = spellings.par_iter().map(PatientSpelling::get_bare_key).filter(lacks_spelling);
    let bare_keys = PatientKeys::from_iter(bare_keys.collect::<Vec<_>>());
    let mut used_keys = records.find_first_rows(&input.rows, &bare_keys)?;
    used_keys.extend(rows.find_first_rows(remaining_rows, &bare_keys)?);

    let mut forms = Vec::from_iter(spellings.iter().map(|it| (it.bare_hash, it.key)));
    let bare_forms = spellings.iter().map(|it| (it.bare_hash, it.get_bare_key()));
    forms.extend(
        bare_forms.filter(|(_, key)| used_keys.contains_key(key) || opt_outs.contains(key)),
    );
    forms.par_sort_unstable();
    forms.dedup();
    let groups = forms.chunk_by(|left, right| left.0 == right.0).filter(|group| group.len() > 1);
    Ok(groups.map(|group| group.iter().map(|&(_, key)| key).collect()).collect())
}
