//! The rows that a load omits, and the user's decision about rows that no comparison can decide.
//!
//! A job passes the same flags for every file, so no constant flag makes that decision. Its refusal
//! prints two codes, which `--uncertain-rows` accepts only for the rows in question.

use super::index::HistoryIndex;
use super::matches::MatchSummary;
use super::profile::RowDigests;
use super::{Declarations, FileLoad, LoadError, Refusal, Uncertainty};
use crate::row_hash::{hash_rows, mix_bits};

/// The rows of a file that are not appended.
#[derive(Default)]
pub struct Selection {
    /// One entry for each row, or none if no row is omitted.
    pub is_omitted: Vec<bool>,
    pub(super) extended_digests: Option<RowDigests>,
    /// The summary of the omitted rows.
    pub repeated: Option<MatchSummary>,
    pub notices: Vec<String>,
    /// The [`MatchedRows::pairs`] of all calls of [`Self::omit_rows`].
    pub omitted_pairs: Vec<(usize, u32)>,
    /// Whether the user has declared that rows are repeats although their columns cannot be compared.
    pub has_incomparable_repeats: bool,
}

/// Rows of the file that match stored rows.
pub struct MatchedRows {
    pub row_indexes: Vec<usize>,
    /// The index of each row that a pass has matched, and that of its stored row.
    pub pairs: Vec<(usize, u32)>,
    pub summary: MatchSummary,
}

impl MatchedRows {
    pub fn merge(mut self, other: Self) -> Self {
        self.row_indexes.extend(other.row_indexes);
        self.pairs.extend(other.pairs);
        Self { summary: self.summary.merge(other.summary), ..self }
    }

    /// Hashes the values, unmapped fields and keys of these rows, regardless of their positions.
    async fn hash_contents<L: FileLoad>(&self, load: &mut L) -> Result<u64, L::Error> {
        let mut row_indexes = self.row_indexes.clone();
        row_indexes.sort_unstable();
        let mut row_indexes = row_indexes.into_iter().peekable();
        let (mut first_row, mut sum) = (0, 0_u64);
        let scanning = load.scan_file(|batch| {
            let hashes = hash_rows(&batch.rows, &batch.rows.columns.keys().copied().collect());
            while let Some(row) = row_indexes.next_if(|&row| row < first_row + hashes.len()) {
                let index = row - first_row;
                let key_hash = batch.key_hashes.get(index).copied().unwrap_or(0);
                let words = [hashes[index], batch.fingerprints[index], key_hash];
                sum = sum.wrapping_add(words.iter().fold(1, |hash, word| mix_bits(hash ^ word)));
            }
            first_row += hashes.len();
        });
        scanning.await?;
        Ok(sum)
    }
}

impl Selection {
    /// Omits `rows` too.
    pub fn omit_rows(&mut self, MatchedRows { row_indexes, pairs, summary }: MatchedRows) {
        self.omitted_pairs.extend(pairs);
        row_indexes.into_iter().for_each(|row| self.is_omitted[row] = true);
        self.repeated = Some(self.repeated.map_or(summary, |other| other.merge(summary)));
        self.recount_repeated_rows();
    }

    /// Updates `repeated` after a change of `is_omitted`.
    pub fn recount_repeated_rows(&mut self) {
        let row_count = self.is_omitted.iter().filter(|&&is_omitted| is_omitted).count();
        self.repeated = (self.repeated.filter(|_| row_count > 0))
            .map(|summary| MatchSummary { row_count, ..summary });
    }

    /// Omits or adds `rows` as `--uncertain-rows` declares, and otherwise refuses the file.
    pub async fn decide_uncertain_rows<L: FileLoad>(
        &mut self,
        load: &mut L,
        index: &HistoryIndex,
        declarations: &Declarations<'_>,
        cause: Uncertainty,
        rows: MatchedRows,
    ) -> Result<(), LoadError<L::Error>> {
        let Declarations { key, options, .. } = declarations;
        load.set_options((*options).clone());
        // Skipped rows return in each file of a cumulative export, so their code stays valid for
        // exactly those rows. Kept rows are stored, which invalidates theirs.
        let match_hash = key.hash_words([cause as u64, rows.summary.latest_stored_row]);
        let skip_hash = key.hash_words([match_hash, rows.hash_contents(load).await?]);
        let keep_hash = key.hash_words([skip_hash, index.row_count()]);
        let skip_code = format!("skip-{:08x}", skip_hash as u32);
        let keep_code = format!("keep-{:08x}", keep_hash as u32);
        let row_count = rows.summary.row_count;
        if options.uncertain_rows.contains(&keep_code) {
            self.notices.push(format!("rows added by --uncertain-rows: {row_count}"));
            rows.row_indexes.into_iter().for_each(|row| self.is_omitted[row] = false);
            self.recount_repeated_rows();
        } else if options.uncertain_rows.contains(&skip_code) {
            self.notices.push(format!("rows skipped by --uncertain-rows: {row_count}"));
            self.omit_rows(rows);
        } else {
            let evidence = rows.summary.describe(load).await?;
            let refusal = Refusal::UncertainRows { evidence, cause, skip_code, keep_code };
            return Err(LoadError::Refused(refusal.into()));
        }
        Ok(())
    }
}
