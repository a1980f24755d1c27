//! The rows that a load omits, and the user's decision about rows that no comparison can decide.
//!
//! A job passes the same flags for every file, so no constant flag makes that decision. Its refusal
//! prints two codes, which `--uncertain-rows` accepts only for the rows in question.

use super::index::HistoryIndex;
use super::matches::MatchSummary;
use super::profile::RowDigests;
use super::{Declarations, History, LoadError, Refusal, Uncertainty};

/// The rows of a file that are not appended.
#[derive(Default)]
pub struct Selection {
    /// One entry for each row, or none if no row is omitted.
    pub is_omitted: Vec<bool>,
    pub(super) extended_digests: Option<RowDigests>,
    /// The summary of the omitted rows.
    pub repeated: Option<MatchSummary>,
    pub notices: Vec<String>,
}

/// Rows of the file that match stored rows.
pub struct MatchedRows {
    pub row_indexes: Vec<usize>,
    pub summary: MatchSummary,
}

impl MatchedRows {
    pub fn merge(mut self, other: Self) -> Self {
        self.row_indexes.extend(other.row_indexes);
        Self { summary: self.summary.merge(other.summary), ..self }
    }
}

impl Selection {
    /// Omits `rows` too.
    pub fn omit_rows(&mut self, MatchedRows { row_indexes, summary }: MatchedRows) {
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
    pub async fn decide_uncertain_rows<H: History>(
        &mut self,
        history: &mut H,
        index: &HistoryIndex,
        declarations: &Declarations<'_>,
        cause: Uncertainty,
        rows: MatchedRows,
    ) -> Result<(), LoadError<H::Error>> {
        let Declarations { key, options, .. } = declarations;
        // Skipped rows return in each file of a rolling export, so their code stays valid while the
        // same stored row is the last match. Kept rows are stored, which invalidates theirs.
        let skip_hash = key.hash_words([cause as u64, rows.summary.latest_stored_row]);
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
            let evidence = rows.summary.describe(history).await?;
            let refusal = Refusal::UncertainRows { evidence, cause, skip_code, keep_code };
            return Err(LoadError::Refused(refusal.into()));
        }
        Ok(())
    }
}
