//! Runs the comparisons of one file, and decides what their matches mean.

use std::collections::{BTreeMap, BTreeSet};

use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;

use super::comparison::{MatchKey, RowComparison};
use super::profile::{FileProfile, ProfileBuilder};
use super::significance::Evidence;
use super::{Ambiguity, AmbiguityCause, EarlierFile, Overlap, Repetition, RowScanner};
use crate::identifiers::{IdentifierLayout, Identifiers, Reliability};

/// A file that repeats more records is taken for a new export of their period, in which stored
/// records may have been corrected.
const MAX_RESENT_ROW_COUNT: usize = 100;

/// Compares the file of `scanner` with `earlier_files`, which are in the order of their loads.
pub async fn find_overlap<S: RowScanner>(
    scanner: &mut S,
    earlier_files: &[EarlierFile],
) -> Result<Overlap, S::Error> {
    let Some(last_file) = earlier_files.last() else { return Ok(Overlap::default()) };
    let mut builder = ProfileBuilder::default();
    builder.prefix_digests.extend(earlier_files.iter().map(|file| (file.profile.row_count, None)));
    let identifiers = scanner.scan_file(|batch| builder.add_batch(batch)).await?;
    let profile = builder.build(identifiers.as_ref());
    let mut search = Search {
        earlier_files,
        profile: &profile,
        identifiers: identifiers.as_ref(),
        permuted_file: None,
        is_repeated: vec![false; profile.row_count],
        stored_states: vec![StoredRowState::Unrelated; last_file.stored_rows.end as usize],
        has_bulk_match: false,
        cause: None,
        coincidence_count: 0,
    };
    search.permuted_file = earlier_files.iter().rfind(|file| {
        file.profile.row_count == profile.row_count
            && file.profile.digests.unordered_values == profile.digests.unordered_values
            && search.get_difference(file) != Difference::Identifiers
    });
    let prefix_files = search.match_prefixes(&builder);
    for (step, file_indexes) in search.plan_steps() {
        search.run_step(scanner, &step, file_indexes).await?;
    }
    // All rows of these files recur, but they are too few or too similar for a step to accept them.
    let doubtful_files = search.permuted_file.map_or(prefix_files, |file| vec![file]);
    if !doubtful_files.is_empty() && !search.is_repeated.contains(&true) {
        search.match_first_rows(&doubtful_files);
        (search.cause, search.coincidence_count) = (Some(AmbiguityCause::NoIdentifier), 0);
    }
    Ok(search.finish())
}

struct Search<'a> {
    earlier_files: &'a [EarlierFile],
    profile: &'a FileProfile,
    identifiers: Option<&'a Identifiers>,
    /// An earlier file that has the same rows in any order, and no comparable identifiers.
    permuted_file: Option<&'a EarlierFile>,
    /// One entry for each row of the file.
    is_repeated: Vec<bool>,
    /// One entry for each stored row.
    stored_states: Vec<StoredRowState>,
    /// Whether rows were matched as a whole, and not one by one by their identifiers.
    has_bulk_match: bool,
    cause: Option<AmbiguityCause>,
    coincidence_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StoredRowState {
    Unrelated,
    /// The file repeats rows of the same dates, but not this one.
    Omitted,
    Repeated,
}

/// One comparison. Steps run in ascending order, each on the rows that are still unmatched.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    key: MatchKey,
    /// The number of the file's attributes that are not among `attributes`.
    ignored_attribute_count: usize,
    attributes: BTreeSet<AttributeId>,
    difference: Difference,
}

/// What two rows with equal values and different fingerprints are known to differ in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Difference {
    /// Nothing, since their files have different columns.
    None,
    UnmappedFields,
    Identifiers,
}

/// The meaning of a step's matches.
enum Verdict {
    DifferentRecords,
    /// Each match is one record.
    SameRecords,
    /// The file repeats stored rows, but any single match may be a coincidence.
    RepeatedRows,
    Ambiguous(AmbiguityCause),
}

impl<'a> Search<'a> {
    /// Finds the earlier files whose rows, in their order, are the first rows of the file. Matches
    /// those that are certainly repeated, and returns the others.
    fn match_prefixes(&mut self, builder: &ProfileBuilder) -> Vec<&'a EarlierFile> {
        let (mut files, mut certain_row_count) = (Vec::new(), 0);
        for file @ EarlierFile { profile, .. } in self.earlier_files {
            let Some(digests) = builder.prefix_digests[&profile.row_count] else { continue };
            let difference = match digests.fingerprints == profile.digests.fingerprints {
                true => Difference::None,
                false => self.get_difference(file),
            };
            if digests.values == profile.digests.values && difference != Difference::Identifiers {
                files.push(file);
                if difference == Difference::None
                    && (file.has_many_values()
                        || self.get_difference(file) == Difference::Identifiers)
                {
                    certain_row_count = certain_row_count.max(profile.row_count);
                }
            }
        }
        let (certain_files, doubtful_files): (Vec<_>, _) =
            files.into_iter().partition(|file| file.profile.row_count <= certain_row_count);
        // A growing export must also repeat the rows that its previous version added.
        for file in self.earlier_files.iter().filter(|_| !certain_files.is_empty()) {
            if file.is_replaced && file.has_repeated_rows() {
                self.get_states(file).fill(StoredRowState::Omitted);
            }
        }
        self.match_first_rows(&certain_files);
        doubtful_files
    }

    /// Matches as many first rows of the file as the longest of `files` has.
    fn match_first_rows(&mut self, files: &[&EarlierFile]) {
        files.iter().for_each(|file| self.get_states(file).fill(StoredRowState::Repeated));
        self.has_bulk_match |= !files.is_empty();
        let row_count = files.iter().map(|file| file.profile.row_count).max();
        self.is_repeated[..row_count.unwrap_or(0)].fill(true);
    }

    /// Returns the steps, each with the indexes of the earlier files whose rows it compares.
    fn plan_steps(&self) -> BTreeMap<Step, Vec<usize>> {
        let own_attributes = &self.profile.attributes;
        let mut steps = BTreeMap::<Step, Vec<usize>>::new();
        for (index, file @ EarlierFile { profile, .. }) in self.earlier_files.iter().enumerate() {
            let mut add_step = |key, attributes: &BTreeSet<_>, difference| {
                if self.profile.may_share_rows(profile, attributes) {
                    let step = Step {
                        key,
                        ignored_attribute_count: own_attributes.len() - attributes.len(),
                        attributes: attributes.clone(),
                        difference,
                    };
                    steps.entry(step).or_default().push(index);
                }
            };
            if profile.has_fingerprints && self.profile.has_fingerprints {
                add_step(MatchKey::SourceRow, own_attributes, Difference::None);
            }
            match self.get_layouts(file) {
                Some((own, other)) if own == other => {
                    add_step(MatchKey::Identifiers, own_attributes, Difference::UnmappedFields);
                }
                Some(_) => add_step(
                    MatchKey::Identifiers,
                    &(own_attributes & &profile.attributes),
                    Difference::None,
                ),
                None => {}
            }
            let difference = self.get_difference(file);
            if difference != Difference::Identifiers
                || self.get_reliability() != Reliability::Declared
            {
                // An export is still recognized after it has gained a column.
                let has_fewer_columns = profile.attributes.is_subset(own_attributes);
                let attributes =
                    if has_fewer_columns { &profile.attributes } else { own_attributes };
                add_step(MatchKey::Values, attributes, difference);
            }
        }
        steps
    }

    async fn run_step<S: RowScanner>(
        &mut self,
        scanner: &mut S,
        step: &Step,
        file_indexes: Vec<usize>,
    ) -> Result<(), S::Error> {
        let earlier_files = self.earlier_files;
        let mut files = Vec::from_iter(file_indexes.into_iter().map(|index| &earlier_files[index]));
        files.retain(|file| {
            self.get_states(file).iter().any(|&state| state != StoredRowState::Repeated)
        });
        if files.is_empty() || !self.is_repeated.contains(&false) {
            return Ok(());
        }
        let mut comparison =
            RowComparison::new(self.profile, self.identifiers, step.key, &step.attributes);
        self.add_unmatched_rows(scanner, step, &files, &mut comparison).await?;
        let evidence = comparison.evaluate_matches(|row_index| {
            earlier_files.partition_point(|file| file.stored_rows.end <= row_index as u64)
        });
        let match_count = comparison.list_matches().count();
        let contains_replaced_file = files.iter().filter(|file| file.is_replaced).any(|file| {
            match_count >= file.profile.row_count
                && match_count == comparison.list_stored_rows().count()
        });
        let has_incomparable_identifiers = step.key == MatchKey::Values
            && step.difference != Difference::Identifiers
            && self.get_reliability() != Reliability::Unreliable
            && files.iter().any(|file| file.profile.identifier_layout.is_some());
        let is_any_match_doubtful = contains_replaced_file || has_incomparable_identifiers;
        match self.decide_step(step, evidence, match_count, is_any_match_doubtful) {
            Verdict::DifferentRecords => {
                if step.key == MatchKey::Values && step.difference != Difference::Identifiers {
                    self.coincidence_count = self.coincidence_count.max(match_count);
                }
                return Ok(());
            }
            Verdict::SameRecords => {}
            Verdict::RepeatedRows => self.has_bulk_match = true,
            Verdict::Ambiguous(cause) => _ = self.cause.get_or_insert(cause),
        }
        for index in comparison.list_stored_rows() {
            self.stored_states[index] = StoredRowState::Omitted;
        }
        for (file_index, stored_index) in comparison.list_matches() {
            self.is_repeated[file_index] = true;
            self.stored_states[stored_index] = StoredRowState::Repeated;
        }
        Ok(())
    }

    async fn add_unmatched_rows<S: RowScanner>(
        &self,
        scanner: &mut S,
        step: &Step,
        files: &[&EarlierFile],
        comparison: &mut RowComparison<'_>,
    ) -> Result<(), S::Error> {
        let mut indexes =
            (0..self.is_repeated.len()).map(|index| (!self.is_repeated[index]).then_some(index));
        scanner.scan_file(|batch| comparison.add_file_rows(batch, &mut indexes)).await?;
        // A stored fingerprint covers its row's values, so only the dates need to be read with it.
        let attributes = match step.key {
            MatchKey::Values => step.attributes.clone(),
            _ => [SERVICE_DATE].into(),
        };
        for EarlierFile { stored_rows, .. } in files {
            let mut indexes = (stored_rows.start as usize..stored_rows.end as usize).map(|index| {
                (self.stored_states[index] != StoredRowState::Repeated).then_some(index)
            });
            let add_batch = |batch: &_| comparison.add_stored_rows(batch, &mut indexes);
            scanner.scan_stored_rows(stored_rows.clone(), &attributes, add_batch).await?;
        }
        Ok(())
    }

    fn decide_step(
        &self,
        step: &Step,
        evidence: Evidence,
        match_count: usize,
        is_any_match_doubtful: bool,
    ) -> Verdict {
        use Evidence::{Conclusive, Probable};
        use MatchKey::{Identifiers, SourceRow};
        use Reliability::{Declared, Inferred, Shared};
        let names = self.identifiers.map_or(Vec::new(), |own| own.names.clone());
        let is_copy = self.permuted_file.is_some_and(|file| file.has_many_values());
        let is_repetition = evidence == Conclusive || evidence == Probable && is_copy;
        let cause = match (step.key, self.get_reliability(), step.difference) {
            _ if match_count == 0 => None,
            (SourceRow | Identifiers, Declared, _) => return Verdict::SameRecords,
            (SourceRow, Inferred, _) if evidence != Evidence::None => return Verdict::SameRecords,
            (Identifiers, Inferred, _) | (_, _, Difference::None) if is_repetition => {
                return Verdict::RepeatedRows;
            }
            (SourceRow | Identifiers, Shared | Inferred, _) => {
                Some(AmbiguityCause::EqualIdentifiers(names))
            }
            (.., Difference::Identifiers) => {
                (evidence == Conclusive).then_some(AmbiguityCause::DifferentIdentifiers(names))
            }
            _ => (evidence != Evidence::None || is_any_match_doubtful)
                .then_some(AmbiguityCause::NoIdentifier),
        };
        cause.map_or(Verdict::DifferentRecords, Verdict::Ambiguous)
    }

    fn finish(mut self) -> Overlap {
        let (mut latest_file_index, mut omitted_row_count) = (0, 0);
        let Some(first_index) = self.is_repeated.iter().position(|&is_repeated| is_repeated) else {
            return Overlap { repetition: None, coincidence_count: self.coincidence_count };
        };
        for (index, file) in self.earlier_files.iter().enumerate() {
            let has_same_columns = file.profile.attributes == self.profile.attributes;
            let states = self.get_states(file);
            if states.contains(&StoredRowState::Repeated) {
                latest_file_index = index;
            } else if !file.has_repeated_rows() || !has_same_columns {
                // It is from another source, unless it added only the new rows of a growing export.
                continue;
            }
            omitted_row_count +=
                states.iter().filter(|&&state| state == StoredRowState::Omitted).count();
        }
        let row_count = self.is_repeated.iter().filter(|&&is_repeated| is_repeated).count();
        let is_partial = omitted_row_count > 0 && row_count < self.is_repeated.len();
        let is_resent =
            !self.has_bulk_match && row_count <= MAX_RESENT_ROW_COUNT.min(omitted_row_count);
        let partial_overlap = AmbiguityCause::PartialOverlap { omitted_row_count };
        let cause = self.cause.or((is_partial && !is_resent).then_some(partial_overlap));
        let ambiguity = cause.map(|cause| Ambiguity {
            matched_row_count: row_count,
            row_count: self.is_repeated.len(),
            file_name: self.earlier_files[latest_file_index].name.clone(),
            first_record_number: first_index + 1,
            cause,
        });
        let is_repeated = self.is_repeated.into_iter();
        let repetition = Repetition { row_count, latest_file_index, ambiguity, is_repeated };
        Overlap { repetition: Some(repetition), coincidence_count: self.coincidence_count }
    }

    fn get_reliability(&self) -> Reliability {
        self.identifiers.map_or(Reliability::Unreliable, |identifiers| identifiers.reliability)
    }

    /// Returns the layouts of the file and of `other`, if they have the same identifier columns.
    fn get_layouts(&self, other: &EarlierFile) -> Option<(IdentifierLayout, IdentifierLayout)> {
        let layouts = self.profile.identifier_layout.zip(other.profile.identifier_layout);
        layouts.filter(|(own, other)| own.names_hash == other.names_hash)
    }

    fn get_difference(&self, file @ EarlierFile { profile, .. }: &EarlierFile) -> Difference {
        let has_all_columns = profile.attributes.is_subset(&self.profile.attributes);
        if self.get_reliability() != Reliability::Unreliable
            && self.get_layouts(file).is_some_and(|(own, other)| own == other || has_all_columns)
        {
            Difference::Identifiers
        } else if profile.has_fingerprints
            && self.profile.has_fingerprints
            && profile.attributes == self.profile.attributes
        {
            Difference::UnmappedFields
        } else {
            Difference::None
        }
    }

    fn get_states(&mut self, file: &EarlierFile) -> &mut [StoredRowState] {
        &mut self.stored_states[file.stored_rows.start as usize..file.stored_rows.end as usize]
    }
}
