//! Finds the longest earlier file that is an exact prefix of a new one.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;

use chrono::format::{Item, StrftimeItems};
use rayon::prelude::*;

use super::index::{HistoryIndex, Scope};
use super::profile::{FileProfile, RowDigests};
use super::{Declarations, EarlierLoad, FileLoad, History, LoadError};
use crate::date::has_time_of_day;
use crate::fingerprint::FingerprintVersion;
use crate::{Position, RepeatedRows, SourceBatch};

/// The number of prefixes that are looked up together.
const LOOKUP_BATCH_SIZE: usize = 1 << 21;
/// An earlier file's bytes are sought in up to two lines for each of its rows, and this many more.
const MAX_EXTRA_LINE_COUNT: u64 = 64;

/// An earlier file with which the new one starts.
pub struct Prefix {
    pub load: EarlierLoad,
    pub profile: FileProfile,
    /// False if only its bytes recur, and today's reading of them has other digests.
    pub has_same_digests: bool,
    /// The number of its rows that today's reading of its bytes lacks, such as skipped totals.
    pub missing_row_count: u64,
}

/// Looks up every prefix of a file's rows.
pub struct PrefixFinder<'a> {
    index: &'a HistoryIndex,
    declarations: &'a Declarations<'a>,
    source: &'a str,
    digests: RowDigests,
    digests_v1: RowDigests,
    pending_prefixes: Vec<RowDigests>,
    /// The digests in [`FingerprintVersion::V1`] of the batches in which those differ.
    pending_prefixes_v1: Vec<RowDigests>,
    candidates: io::Result<Candidates>,
}

/// The digests of prefixes, each with the first row of a load that may have them.
#[derive(Default)]
struct Candidates {
    by_digests: Vec<(RowDigests, u64)>,
    /// These count only for a load with [`FingerprintVersion::V1`].
    by_digests_v1: Vec<(RowDigests, u64)>,
    /// The fingerprints of release 0.1.0 depend on the columns that it took for identifiers. So its
    /// files are found by their values, and confirmed by their bytes.
    by_legacy_values: Vec<(RowDigests, u64)>,
}

impl<'a> PrefixFinder<'a> {
    pub fn new(
        index: &'a HistoryIndex,
        declarations: &'a Declarations<'a>,
        source: &'a str,
    ) -> Self {
        Self {
            index,
            declarations,
            source,
            digests: RowDigests::default(),
            digests_v1: RowDigests::default(),
            pending_prefixes: Vec::new(),
            pending_prefixes_v1: Vec::new(),
            candidates: Ok(Candidates::default()),
        }
    }

    /// Adds the next rows of the file.
    pub fn add_batch(&mut self, batch: &SourceBatch) {
        let differs_in_v1 = self.digests_v1 != self.digests || batch.hashes_v1.is_some();
        self.digests.add_batch(batch, |digests| self.pending_prefixes.push(digests));
        if differs_in_v1 {
            let add_prefix = |digests| self.pending_prefixes_v1.push(digests);
            self.digests_v1.add_batch_in_version(batch, FingerprintVersion::V1, add_prefix);
        } else {
            self.digests_v1 = self.digests;
        }
        if self.pending_prefixes.len() + batch.rows.row_count > LOOKUP_BATCH_SIZE {
            self.look_up_pending_prefixes();
        }
    }

    /// Returns the prefix, unless another file has already extended it differently: the new file may
    /// then have corrected the rows which that one added. `--repeated-rows keep` declares them new.
    pub async fn finish<L: FileLoad>(
        mut self,
        load: &mut L,
    ) -> Result<Option<Prefix>, LoadError<L::Error>> {
        self.look_up_pending_prefixes();
        let Self { index, declarations, source, digests, candidates, .. } = self;
        let candidates = candidates.map_err(LoadError::DamagedIndex)?;
        // With a key or a skip action, the comparison of each row finds those that are still stored.
        let is_usable = |file: &Prefix| !file.load.may_lack_rows || declarations.keeps_equal_rows();
        let options = declarations.options;
        let refuses_repeats = options.id_columns.is_empty() && options.repeated_rows.is_none();
        let has_digests = |file: &Prefix, digests| {
            (is_usable(file) || refuses_repeats) && file.profile.digests == digests
        };
        let has_digests_v1 = |file: &Prefix, digests| {
            file.profile.fingerprint_version == FingerprintVersion::V1 && has_digests(file, digests)
        };
        let prefix = find_longest(load, source, candidates.by_digests, has_digests).await?;
        let mut prefix_v1 =
            find_longest(load, source, candidates.by_digests_v1, has_digests_v1).await?;
        // The keys cover such a time, and so decide better than the digests.
        if let Some(file) = &prefix_v1
            && !declarations.options.id_columns.is_empty()
            && declarations.options.date_format.as_deref().is_some_and(has_unhashed_time)
            && !file.is_byte_prefix(load).await?
        {
            prefix_v1 = None;
        }
        let mut prefix = prefix_v1.into_iter().chain(prefix).max_by_key(Prefix::row_count);

        let mut replaced_file = None;
        // Files of release 0.1.0 are indexed without a source.
        for indexed_source in BTreeSet::from(["", source]) {
            let name_token = Scope::Name(indexed_source, declarations.name.as_bytes()).to_token();
            if let Some(&first_row) = index.find_segments(&[name_token])?.last() {
                replaced_file = describe_file(load, source, first_row).await?.or(replaced_file);
            }
        }
        let has_values =
            |file: &Prefix, digests: RowDigests| file.profile.digests.values == digests.values;
        let legacy_file =
            find_longest(load, source, candidates.by_legacy_values, has_values).await?;
        let mut files = vec![replaced_file, legacy_file];
        // `keep` compares no rows, so only its bytes identify a renamed file with other attributes.
        for layout in
            index.list_layouts(source).into_iter().filter(|_| declarations.keeps_equal_rows())
        {
            if let Some(&first_row) =
                index.find_segments(&[Scope::Layout(layout).to_token()])?.last()
            {
                files.push(describe_file(load, source, first_row).await?);
            }
        }
        for file in files.into_iter().flatten().filter(is_usable) {
            let row_count = file.row_count();
            if row_count > prefix.as_ref().map_or(0, Prefix::row_count)
                && file.is_byte_prefix(load).await?
            {
                let missing_row_count = file.count_missing_rows(load).await?;
                if row_count - missing_row_count > prefix.as_ref().map_or(0, Prefix::row_count) {
                    prefix = Some(Prefix { has_same_digests: false, missing_row_count, ..file });
                }
            }
        }

        let Some(prefix) = prefix else { return Ok(None) };
        let token =
            Scope::Extension(source).create_tokenizer().hash_digests(prefix.profile.digests);
        let is_final = prefix.row_count() == digests.row_count;
        let extensions = load.describe_loads(&index.find_segments(&[token])?).await?;
        let is_extended = (extensions.into_iter().flatten().filter_map(|load| load.profile))
            .any(|profile| profile.extended_digests == Some(prefix.profile.digests));
        let keeps_rows = declarations.options.repeated_rows == Some(RepeatedRows::Keep);
        Ok((is_final || keeps_rows || !is_extended).then_some(prefix))
    }

    fn look_up_pending_prefixes(&mut self) {
        let Self { index, pending_prefixes: prefixes, pending_prefixes_v1: prefixes_v1, .. } = self;
        let source = self.source;
        let result = self.candidates.as_mut().map_or(Ok(()), |candidates| {
            let has_legacy_files =
                index.list_layouts(source).iter().any(|layout| layout.is_legacy());
            for source in BTreeSet::from([source, if has_legacy_files { "" } else { source }]) {
                let tokenizer = Scope::File(source).create_tokenizer();
                let compute_token = |digests: &RowDigests| tokenizer.hash_digests(*digests);
                look_up_prefixes(index, prefixes, compute_token, &mut candidates.by_digests)?;
                look_up_prefixes(index, prefixes_v1, compute_token, &mut candidates.by_digests_v1)?;
            }
            if !has_legacy_files {
                return Ok(());
            }
            let tokenizer = Scope::LegacyFile("").create_tokenizer();
            let compute_token = |digests: &RowDigests| tokenizer.hash_word(digests.values);
            look_up_prefixes(index, prefixes, compute_token, &mut candidates.by_legacy_values)
        });
        prefixes.clear();
        prefixes_v1.clear();
        if let Err(error) = result {
            self.candidates = Err(error);
        }
    }
}

impl Prefix {
    pub fn row_count(&self) -> u64 {
        self.profile.digests.row_count - self.missing_row_count
    }

    /// Whether the file of `load` starts with the bytes of this one.
    pub async fn is_byte_prefix<L: FileLoad>(&self, load: &mut L) -> Result<bool, L::Error> {
        load.starts_with_file(&self.load, self.row_count()..self.compute_line_limit()).await
    }

    fn compute_line_limit(&self) -> u64 {
        2 * self.profile.digests.row_count + MAX_EXTRA_LINE_COUNT
    }

    /// Returns how many rows fewer than [`Self::row_count`] `load` has within this byte prefix.
    async fn count_missing_rows<L: FileLoad>(&self, load: &mut L) -> Result<u64, L::Error> {
        let mut lines = Vec::new();
        let scanning = load.scan_file(|batch| {
            let positions = batch.positions.iter().take(self.row_count() as usize - lines.len());
            lines.extend(positions.map(|&(Position::Line(line) | Position::Row(line))| line));
        });
        scanning.await?;
        // The binary search starts at the last row, which is usually inside the prefix.
        let (mut start, mut end) = (0, lines.len());
        while start < end {
            let index = if end == lines.len() { end - 1 } else { start.midpoint(end) };
            let line_counts = lines[index]..self.compute_line_limit();
            match load.starts_with_file(&self.load, line_counts).await? {
                true => start = index + 1,
                false => end = index,
            }
        }
        Ok(self.row_count() - end as u64)
    }
}

/// Whether `date_format` has a time of day that [`FingerprintVersion::V1`] omits, because it has
/// no colon.
pub fn has_unhashed_time(date_format: &str) -> bool {
    let has_colon = |item| matches!(item, Item::Literal(text) if text.contains(':'));
    has_time_of_day(date_format) && !StrftimeItems::new(date_format).any(has_colon)
}

fn look_up_prefixes(
    index: &HistoryIndex,
    prefixes: &[RowDigests],
    compute_token: impl Fn(&RowDigests) -> u64,
    candidates: &mut Vec<(RowDigests, u64)>,
) -> io::Result<()> {
    let mut entries = Vec::from_iter(prefixes.iter().map(|prefix| (compute_token(prefix), prefix)));
    entries.par_sort_unstable_by_key(|&(token, _)| token);
    let tokens = Vec::from_iter(entries.iter().map(|&(token, _)| token));
    index.find_tokens(&tokens, |index, first_row| candidates.push((*entries[index].1, first_row)))
}

/// Returns the longest of `candidates` for whose file and digests `is_match` holds.
async fn find_longest<H: History>(
    history: &mut H,
    source: &str,
    mut candidates: Vec<(RowDigests, u64)>,
    is_match: impl Fn(&Prefix, RowDigests) -> bool,
) -> Result<Option<Prefix>, H::Error> {
    candidates.sort_by_key(|&(digests, first_row)| Reverse((digests.row_count, first_row)));
    for (digests, first_row) in candidates {
        if let Some(file) = describe_file(history, source, first_row).await?
            && is_match(&file, digests)
        {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

async fn describe_file<H: History>(
    history: &mut H,
    source: &str,
    row_index: u64,
) -> Result<Option<Prefix>, H::Error> {
    let load = history.describe_loads(&[row_index]).await?.pop().flatten();
    Ok(load.and_then(|load| {
        let profile = load.profile.clone().filter(|profile| profile.layout.belongs_to(source))?;
        Some(Prefix { load, profile, has_same_digests: true, missing_row_count: 0 })
    }))
}
