//! Finds the rows that the earlier versions of a growing file have lost in a reset.

use rustc_hash::FxHashSet;

use super::comparison::MatchKind;
use super::index::HistoryIndex;
use super::matches::{MatchSummary, Matches};
use super::new_file::NewFile;
use super::prefix::Prefix;
use super::profile::RowDigests;
use super::selection::Selection;
use super::{Declarations, FileLoad, LoadError, Refusal};
use crate::fingerprint::FingerprintVersion;

/// The stored loads whose files are prefixes of a new file.
#[derive(Default)]
struct Versions {
    /// The first row of each load.
    first_rows: FxHashSet<u64>,
    /// The number of rows that they omitted, apart from those of the versions that they extended.
    skipped_row_count: u64,
}

/// Changes `selection` to append the rows of `prefix` that no stored version of `file` has. Under
/// `keep`, an equal row of another file is another record, unless a version has skipped it. Without
/// an action, the file is refused if it has such rows.
pub async fn select_lost_rows<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    declarations: &Declarations<'_>,
    file: NewFile,
    prefix: &Prefix,
    selection: &mut Selection,
) -> Result<(), LoadError<L::Error>> {
    let ((layouts, _), prefix_row_count) = (file.list_layouts(index), file.prefix_row_count);
    let versions = find_versions(load, declarations, prefix).await?;
    let mut file = NewFile { prefix_row_count: 0, ..file };
    let mut match_prefix = async |compared_loads| -> Result<Vec<bool>, LoadError<L::Error>> {
        file.compared_loads = compared_loads;
        let mut matches = Matches::new(load, &file, None).await?;
        matches.compare_rows(load, index, &layouts).await?;
        let kinds = matches.kinds.into_iter().take(prefix_row_count);
        Ok(kinds.map(|kind| kind.is_some_and(|kind| kind != MatchKind::SameFields)).collect())
    };
    let count_matches = |is_stored: &[bool]| is_stored.iter().filter(|&&is_match| is_match).count();
    let mut is_stored = match_prefix(Some(versions.first_rows)).await?;
    if versions.skipped_row_count > 0 {
        let max_match_count = count_matches(&is_stored) + versions.skipped_row_count as usize;
        is_stored = match_prefix(None).await?;
        if count_matches(&is_stored) > max_match_count {
            let refusal = Refusal::AmbiguousLostRows(prefix.load.name.clone());
            return Err(LoadError::Refused(refusal.into()));
        }
    }
    if let Some(summary) = selection.repeated
        && !declarations.keeps_equal_rows()
        && is_stored.contains(&false)
    {
        let summary = MatchSummary { row_count: count_matches(&is_stored), ..summary };
        let evidence = summary.describe(load).await?;
        return Err(LoadError::Refused(Refusal::PossibleRepeats(evidence).into()));
    }
    for (is_omitted, is_stored) in selection.is_omitted.iter_mut().zip(is_stored) {
        *is_omitted &= is_stored;
    }
    selection.recount_repeated_rows();
    Ok(())
}

/// Returns the versions of the file of `load`, of which `longest` is one.
async fn find_versions<L: FileLoad>(
    load: &mut L,
    declarations: &Declarations<'_>,
    longest: &Prefix,
) -> Result<Versions, L::Error> {
    let candidates = load.list_loads(0).await?.into_iter().filter_map(|load| {
        let profile = load.profile.clone()?;
        let is_candidate = profile.layout.belongs_to(declarations.options.get_source())
            && profile.digests.row_count <= longest.row_count();
        is_candidate.then_some(Prefix {
            load,
            profile,
            has_same_digests: false,
            missing_row_count: 0,
        })
    });
    let candidates = Vec::from_iter(candidates);
    let row_counts = FxHashSet::from_iter(candidates.iter().map(Prefix::row_count));
    let mut known_digests = FxHashSet::from_iter([longest.profile.digests]);
    let (mut digests, mut value_digests) = (RowDigests::default(), FxHashSet::default());
    let (mut digests_v1, mut known_digests_v1) = (RowDigests::default(), FxHashSet::default());
    let scanning = load.scan_file(|batch| {
        digests_v1.add_batch_in_version(batch, FingerprintVersion::V1, |digests| {
            known_digests_v1.extend(row_counts.contains(&digests.row_count).then_some(digests));
        });
        digests.add_batch(batch, |digests| {
            if row_counts.contains(&digests.row_count) {
                known_digests.insert(digests);
                value_digests.insert(digests.values);
            }
        });
    });
    scanning.await?;

    let mut versions = Versions::default();
    // A load extends only earlier loads.
    for file in candidates.into_iter().rev() {
        // Other options or an earlier release can have given the same bytes other digests.
        let may_have_bytes = [declarations.name, &longest.load.name].contains(&&*file.load.name)
            || value_digests.contains(&file.profile.digests.values);
        if known_digests.contains(&file.profile.digests)
            || file.profile.fingerprint_version == FingerprintVersion::V1
                && known_digests_v1.contains(&file.profile.digests)
            || may_have_bytes && file.is_byte_prefix(load).await?
        {
            let (rows, extended_digests) = (&file.load.rows, file.profile.extended_digests);
            let extended_count = extended_digests.map_or(0, |digests| digests.row_count);
            versions.skipped_row_count +=
                file.row_count().saturating_sub(extended_count + rows.end - rows.start);
            versions.first_rows.insert(rows.start);
            known_digests.extend(extended_digests);
        }
    }
    Ok(versions)
}
