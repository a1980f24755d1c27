//! Finds the stored loads of the earlier versions of a growing file.

use rustc_hash::FxHashSet;

use super::prefix::Prefix;
use super::profile::RowDigests;
use super::{Declarations, FileLoad};
use crate::fingerprint::FingerprintVersion;

/// The stored loads whose files are prefixes of a new file.
#[derive(Default)]
pub struct Versions {
    /// The first row of each load.
    pub first_rows: FxHashSet<u64>,
    /// The number of rows that they omitted, apart from those of the versions that they extended.
    pub skipped_row_count: u64,
}

/// Returns the versions of the file of `load`, of which `longest` is one.
pub async fn find_versions<L: FileLoad>(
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
