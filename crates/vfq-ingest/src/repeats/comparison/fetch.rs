//! Reads the stored rows that a comparison needs, through the index.

use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;
use vfq_rows::RowBatch;

use super::{Comparison, Method, can_compare_all_dates};
use crate::SourceBatch;
use crate::fingerprint::IDENTIFIER_MASK;
use crate::repeats::index::{HistoryIndex, Scope, Tokenizer, get_segment, list_date_tokens};
use crate::repeats::profile::StoredHash;
use crate::repeats::stored_rows::{StoredRow, StoredRows, count_lower_hashes};
use crate::repeats::{FileLoad, History, LoadError};
use crate::row_hash::{hash_rows, list_dates};

impl Comparison<'_> {
    /// Reads the stored rows that the rows of the file for which `is_selected` holds can match.
    pub(super) async fn fetch_stored_rows<L: FileLoad>(
        &mut self,
        load: &mut L,
        index: &HistoryIndex,
        is_selected: impl Fn(usize) -> bool,
    ) -> Result<(), LoadError<L::Error>> {
        let (file, layout) = (self.file, self.layout);
        let layout_tokens = vec![Scope::Layout(layout).to_token()];
        let mut date_tokens = self.compares_dates().then(|| list_date_tokens(layout, &file.dates));
        if self.method == Method::LegacyKeys {
            let ranges = self.list_ranges(load, &index.find_segments(&layout_tokens)?).await?;
            date_tokens.take_if(|_| can_compare_all_dates(count_rows(&ranges), file.row_count));
        }
        if let Some(tokens) = &date_tokens
            && index.find_segments(tokens)?.is_empty()
        {
            return Ok(());
        }
        let mut row_tokens = match self.has_row_tokens() {
            true => Some(self.list_row_tokens(load, is_selected).await?),
            false => None,
        };
        let tokens = row_tokens.as_ref().or(date_tokens.as_ref()).unwrap_or(&layout_tokens);
        let ranges = self.list_ranges(load, &index.find_segments(tokens)?).await?;

        // Selecting the rows by their tokens saves memory only if most have none.
        let stored_row_count = count_rows(&ranges);
        let keeps_all = row_tokens.take_if(|tokens| 2 * tokens.len() >= stored_row_count).is_some();
        let tokenizer = self.create_tokenizer();
        let can_match = |row: &StoredRow| match &row_tokens {
            Some(tokens) => {
                let token = tokenizer.hash_word(row.lookup_hash);
                tokens.get(count_lower_hashes(tokens, token, |&token| token)) == Some(&token)
            }
            None => date_tokens.is_none() || file.dates.contains(&row.date),
        };
        let mut attributes = &layout.attributes | &file.columns.mapped_attributes;
        if self.is_by_key() {
            attributes.extend(&file.columns.stated_attributes);
        }
        let (schema, mut rows) = (
            load.attributes().to_vec(),
            Vec::with_capacity(if keeps_all { stored_row_count } else { 0 }),
        );
        let (mask, mut masked_bits) = (self.get_fingerprint_mask(), FxHashMap::default());
        for range in ranges {
            let mut next_row = range.start as u32;
            let scanning = load.scan_rows(range, &attributes, |batch, stored_hashes| {
                let batch_rows = self.convert_stored_rows(batch, &stored_hashes, next_row, &schema);
                let (first_row, first_index) = (next_row, rows.len());
                next_row += batch_rows.len() as u32;
                rows.par_extend(batch_rows.into_par_iter().with_min_len(1024).filter(can_match));
                if mask != u64::MAX {
                    masked_bits.extend(rows[first_index..].iter().map(|row| {
                        (row.row_index, stored_hashes[(row.row_index - first_row) as usize] & !mask)
                    }));
                }
            });
            scanning.await?;
        }
        self.prepare_legacy_rows(&mut rows, &masked_bits);
        self.stored_rows = StoredRows::new(rows);
        Ok(())
    }

    /// Whether the index has a token for each lookup hash, and only matching rows are needed.
    fn has_row_tokens(&self) -> bool {
        if self.method == Method::Fields {
            return !self.layout.is_legacy();
        }
        self.is_by_key()
            || self.file.columns.key.is_none()
                && self.shared_attributes == self.layout.attributes
                && !matches!(self.layout.stored_hash, StoredHash::Key { .. })
    }

    fn create_tokenizer(&self) -> Tokenizer {
        match self.method {
            Method::Fields => Scope::Fields(self.layout).create_tokenizer(),
            _ => Scope::of_rows(self.layout).create_tokenizer(),
        }
    }

    async fn list_row_tokens<L: FileLoad>(
        &self,
        load: &mut L,
        is_selected: impl Fn(usize) -> bool,
    ) -> Result<Vec<u64>, L::Error> {
        let last_batches = &self.file.last_batches;
        let first_row = last_batches.front().map(|&(first_row, _)| first_row);
        let first_row = first_row.filter(|&first_row| !(0..first_row).any(&is_selected));
        let (tokenizer, mut tokens) = (self.create_tokenizer(), Vec::new());
        let mut row_indexes = first_row.unwrap_or(0)..;
        let add_batch = |batch: &SourceBatch| {
            // Otherwise each respelling would hold the stored row of every key that it leaves as is.
            let written = self.written_encoding.map(|encoding| batch.get_key_hashes(encoding));
            let hashes = self.compute_lookup_hashes(batch).into_iter().enumerate();
            let rows = hashes.zip(&mut row_indexes).filter(|&((index, hash), row_index)| {
                is_selected(row_index) && written.is_none_or(|hashes| hashes[index] != hash)
            });
            tokens.extend(rows.map(|((_, hash), _)| tokenizer.hash_word(hash)));
        };
        match first_row {
            Some(_) => last_batches.iter().map(|(_, batch)| batch).for_each(add_batch),
            None => _ = load.scan_file(add_batch).await?,
        }
        tokens.par_sort_unstable();
        tokens.dedup();
        Ok(tokens)
    }

    /// Returns the rows of those segments at `first_rows` that belong to this comparison.
    async fn list_ranges<H: History>(
        &self,
        history: &mut H,
        first_rows: &[u64],
    ) -> Result<Vec<Range<u64>>, H::Error> {
        let tokenizer = Scope::of_rows(self.layout).create_tokenizer();
        let mut ranges = Vec::<Range<u64>>::new();
        for (&first_row, load) in first_rows.iter().zip(history.describe_loads(first_rows).await?) {
            if let Some(load) = load
                && let Some(profile) = &load.profile
                && Scope::of_rows(&profile.layout).create_tokenizer() == tokenizer
                && self
                    .file
                    .compared_loads
                    .as_ref()
                    .is_none_or(|set| set.contains(&load.rows.start))
            {
                let segment = get_segment(&load, first_row);
                let previous = ranges.pop_if(|previous| previous.end == segment.start);
                ranges.push(previous.map_or(segment.start, |previous| previous.start)..segment.end);
            }
        }
        Ok(ranges)
    }

    fn convert_stored_rows(
        &self,
        mut batch: RowBatch,
        stored_hashes: &[u64],
        first_row: u32,
        schema: &[(AttributeId, Attribute)],
    ) -> Vec<StoredRow> {
        let stored_values_hashes = match self.layout.is_legacy() {
            true => hash_rows(&batch, &self.layout.attributes),
            false => vec![0; batch.row_count],
        };
        self.layout.normalize_rows(&mut batch, schema);
        let lookup_hashes = match self.method {
            Method::Keys(_) | Method::Fields => stored_hashes.into(),
            Method::LegacyKeys => (stored_values_hashes.iter().zip(stored_hashes))
                .map(|(values_hash, stored_hash)| values_hash ^ stored_hash & IDENTIFIER_MASK)
                .collect(),
            Method::Values => hash_rows(&batch, &self.shared_attributes),
        };
        let detail_hashes = self.compute_detail_hashes(&batch, stored_hashes);
        let rows = list_dates(&batch, &self.shared_attributes).enumerate().map(|(index, date)| {
            StoredRow {
                lookup_hash: lookup_hashes[index],
                detail_hash: detail_hashes[index],
                stored_values_hash: stored_values_hashes[index],
                date,
                row_index: first_row + index as u32,
            }
        });
        rows.collect()
    }
}

fn count_rows(ranges: &[Range<u64>]) -> usize {
    ranges.iter().map(|range| (range.end - range.start) as usize).sum()
}
