//! Finds another version of a file that no digest identifies. `--repeated-rows keep` compares no single
//! rows, so it would store them again.
//!
//! That version is a later one, or an earlier one that another release or other options have read.

use vfq_rows::RowBatch;

use super::index::{HistoryIndex, Scope};
use super::new_file::NewFile;
use super::profile::{Layout, StoredHash};
use super::{EarlierLoad, Evidence, FileLoad, LoadError, Refusal};
use crate::fingerprint::{FingerprintVersion, SPELLING_MASK};
use crate::key_text::PADDING_COUNT;
use crate::row_hash::hash_rows;
use crate::{Position, SourceBatch};

/// Fewer rows can be equal by coincidence, and `keep` declares them new, unless their positions are
/// those of two versions of one file.
const MIN_CONCLUSIVE_ROW_COUNT: usize = 8;

/// Refuses `file` if its rows after the prefix and the rows of a load are equal until either ends.
pub async fn check_overlap<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    file: &NewFile,
) -> Result<(), LoadError<L::Error>> {
    let Some((first_row, first_position)) = read_first_new_row(load, file).await? else {
        return Ok(());
    };
    let first_row_hash = hash_rows(&first_row, &file.columns.filled_attributes);
    let (own_layouts, uncertain_layouts) = file.list_layouts(index);
    let uncertain_layouts = (uncertain_layouts.into_iter())
        .filter(|layout| hash_rows(&first_row, &layout.attributes) == first_row_hash);
    for layout in own_layouts.into_iter().chain(uncertain_layouts) {
        if layout.attributes.is_empty() || matches!(layout.stored_hash, StoredHash::Key { .. }) {
            continue;
        }
        let value_hash = hash_rows(&first_row, &layout.attributes)[0];
        let token = Scope::of_rows(layout).create_tokenizer().hash_word(value_hash);
        let first_rows = index.find_segments(&[token])?;
        let loads = load.describe_loads(&first_rows).await?.into_iter().zip(first_rows);
        let candidates = loads.filter_map(|(earlier, first_row)| {
            let earlier = earlier.filter(|earlier| earlier.rows.start == first_row)?;
            let is_compared =
                file.compared_loads.as_ref().is_none_or(|set| set.contains(&first_row));
            (is_compared && earlier.profile.as_ref()?.layout == *layout).then_some(earlier)
        });
        let has_comparable_fields = |earlier: &EarlierLoad| {
            layout.get_field_names_hash() == Some(file.columns.unmapped_names_hash)
                && earlier.find_conflict(&file.columns.reading).is_none()
        };
        let (comparable, other): (Vec<_>, _) = candidates.partition(has_comparable_fields);
        let has_paddings = file.columns.reading.has_text_time()
            && layout.get_fingerprint_version() == FingerprintVersion::V2;
        let paddings = (0..PADDING_COUNT)
            .filter(|_| has_paddings)
            .map(|index| (&comparable, !SPELLING_MASK, Some(index)));
        for (candidates, field_mask, padding_index) in
            [(&comparable, !SPELLING_MASK, None), (&other, 0, None)].into_iter().chain(paddings)
        {
            let overlap =
                find_equal_load(load, file, layout, candidates, field_mask, padding_index).await?;
            if let Some((earlier, row_count)) = overlap {
                let (latest_stored_row, file_name) = (earlier.rows.start, earlier.name);
                let evidence = Evidence { row_count, first_position, latest_stored_row, file_name };
                return Err(LoadError::Refused(Refusal::PossibleVersion(evidence).into()));
            }
        }
    }
    Ok(())
}

async fn read_first_new_row<L: FileLoad>(
    load: &mut L,
    file: &NewFile,
) -> Result<Option<(RowBatch, Position)>, L::Error> {
    let select_row = |first_row: usize, batch: &SourceBatch| {
        let index = file.prefix_row_count.checked_sub(first_row)?;
        let position = *batch.positions.get(index)?;
        Some((batch.rows.slice(index..index + 1), position))
    };
    let mut row = file.last_batches.iter().find_map(|(start, batch)| select_row(*start, batch));
    if row.is_none() && file.prefix_row_count < file.row_count {
        let mut first_row = 0;
        let scanning = load.scan_file(|batch| {
            row = row.take().or_else(|| select_row(first_row, batch));
            first_row += batch.rows.row_count;
        });
        scanning.await?;
    }
    Ok(row)
}

/// Returns the first of `candidates`, which have `layout`, that overlaps `file`, and the number of
/// equal rows. Field hashes are compared under `field_mask`, in any padding with `padding_index`.
async fn find_equal_load<L: FileLoad>(
    load: &mut L,
    file: &NewFile,
    layout: &Layout,
    candidates: &[EarlierLoad],
    field_mask: u64,
    padding_index: Option<usize>,
) -> Result<Option<(EarlierLoad, usize)>, L::Error> {
    if candidates.is_empty() {
        return Ok(None);
    }
    let hash_with_fields = |rows: &RowBatch, field_hashes: &[u64]| {
        let hashes = hash_rows(rows, &layout.attributes).into_iter().zip(field_hashes);
        Vec::from_iter(hashes.map(|(hash, fields)| hash ^ (fields & field_mask)))
    };
    let (mut file_hashes, version) = (Vec::new(), layout.get_fingerprint_version());
    let scanning = load.scan_file(|batch| {
        let padded = padding_index.and_then(|index| batch.padded_field_hashes.get(&index));
        let field_hashes = padded.map_or(batch.get_field_hashes(version), Vec::as_slice);
        file_hashes.extend(hash_with_fields(&batch.rows, field_hashes));
    });
    scanning.await?;
    let (new_hashes, schema) = (&file_hashes[file.prefix_row_count..], load.attributes().to_vec());
    let mut count_equal_rows = async |first_row: u64, row_count: usize| {
        let (rows, mut hashes) = (first_row..first_row + row_count as u64, Vec::new());
        let scanning = load.scan_rows(rows, &layout.attributes, |mut batch, field_hashes| {
            layout.normalize_rows(&mut batch, &schema);
            hashes.extend(hash_with_fields(&batch, &field_hashes));
        });
        scanning.await.map(|()| {
            hashes.iter().zip(new_hashes).take_while(|(left, right)| left == right).count()
        })
    };
    for earlier in candidates {
        let stored_row_count = (earlier.rows.end - earlier.rows.start) as usize;
        let row_count = new_hashes.len().min(stored_row_count);
        // A version of the file has omitted the rows of the prefix too.
        let may_be_version = earlier.profile.as_ref().is_some_and(|profile| {
            profile.get_row_count() as usize >= file.prefix_row_count + stored_row_count
        });
        // The shorter file may have been read while its last line was incomplete.
        let is_unterminated = new_hashes.len() == row_count
            && file.columns.reading.has_unterminated_line
            || stored_row_count == row_count
                && earlier.get_reading().is_some_and(|reading| reading.has_unterminated_line);
        let min_equal_count = row_count.saturating_sub(1).max(match may_be_version {
            // Files that already differ in their second rows share too little to assume that.
            true if file.prefix_row_count == 0 && row_count > 1 && !is_unterminated => 2,
            true => 1,
            false => MIN_CONCLUSIVE_ROW_COUNT,
        });
        let sample_count = min_equal_count.min(MIN_CONCLUSIVE_ROW_COUNT);
        if row_count >= min_equal_count
            && count_equal_rows(earlier.rows.start, sample_count).await? == sample_count
        {
            let equal_count = count_equal_rows(earlier.rows.start, row_count).await?;
            if equal_count >= min_equal_count {
                return Ok(Some((earlier.clone(), equal_count)));
            }
        }
    }
    Ok(None)
}
