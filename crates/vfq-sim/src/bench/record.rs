//! The raw measurements of a run, which generators on separate machines can store and merge.

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use vfq_core::ids::OwnerId;
use vfq_core::schema::Attribute;
use vfq_core::state::{OwnerRecord, RootSummary};
use vfq_files::FileFormat;

use crate::oracle::{OwnerRows, check_answer, check_patient_answer};

/// The file format of a [`RunRecord`].
pub const RECORD_FORMAT: FileFormat = FileFormat { magic: b"vfq-bench", version: 4 };

/// Everything that a run measured.
#[derive(Default, Serialize, Deserialize)]
pub struct RunRecord {
    pub(super) seconds: f64,
    pub(super) samples: Vec<Sample>,
    pub(super) sync_bytes: u64,
    pub(super) sync_cpu_ms: f64,
    /// The answers to compare with a row scan.
    pub(super) answers: Vec<RecordedAnswer>,
    /// The schema and the owners at the end of the run, if there are `answers`.
    pub(super) registry: Option<(Vec<Attribute>, Vec<OwnerRecord>)>,
}

/// The outcome of one query.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sample {
    /// The scheduled time, from the end of the warm-up.
    pub at_ms: f64,
    pub class: Option<String>,
    pub shape: Option<String>,
    /// From the scheduled time to the verified answer. A miss has at least the query timeout.
    pub latency_ms: f64,
    /// From the scheduled time to the answer or the error.
    pub response_ms: f64,
    pub outcome: Outcome,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Outcome {
    Verified(AnswerCosts),
    Refused,
    Failed(String),
    Overloaded(String),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AnswerCosts {
    pub proof_bytes: u64,
    pub verify_cpu_ms: f64,
    pub owner_coverage: f64,
    /// The fraction of selected owners that were excluded although they had no scheduled outage.
    pub healthy_excluded: f64,
    pub row_proof_count: usize,
    pub join_ms: f64,
    pub committed_after_ms: f64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RecordedAnswer {
    pub sql: String,
    pub rows_json: String,
    /// Each included owner with the summary of its root.
    pub included: Vec<(OwnerId, RootSummary)>,
}

impl RunRecord {
    /// Adds the record of another generator that ran at the same time.
    pub fn merge(&mut self, other: Self) {
        self.seconds = self.seconds.max(other.seconds);
        self.samples.extend(other.samples);
        self.sync_bytes += other.sync_bytes;
        self.sync_cpu_ms += other.sync_cpu_ms;
        self.answers.extend(other.answers);
        self.registry = self.registry.take().or(other.registry);
    }

    /// Writes the outcome of each query as one line of JSON.
    pub fn write_samples(&self, mut writer: impl Write) -> io::Result<()> {
        for sample in &self.samples {
            writeln!(writer, "{}", serde_json::to_string(sample)?)?;
        }
        writer.flush()
    }

    /// Compares each recorded answer with a scan of the rows that `open_rows` supplies.
    pub fn check_answers(
        &self,
        open_rows: impl Fn(&OwnerRecord) -> anyhow::Result<OwnerRows>,
    ) -> anyhow::Result<()> {
        let Some((schema, all_records)) = &self.registry else { return Ok(()) };
        let records = BTreeMap::from_iter(all_records.iter().map(|record| (record.id(), record)));
        for answer in &self.answers {
            let owners = answer.included.iter().map(|&(owner, summary)| {
                let mut record = OwnerRecord::clone(
                    records.get(&owner).context("an included owner has no record")?,
                );
                (record.root, record.omitted_root) = (None, Some(summary));
                open_rows(&record)
            });
            let rows: Vec<_> = serde_json::from_str(&answer.rows_json)?;
            let owners = owners.collect::<anyhow::Result<Vec<_>>>()?;
            match vfq_sql::parse_query(&answer.sql, schema) {
                Ok(query) if query.patients.is_some() => {
                    check_patient_answer(&query, schema, all_records, &owners, &rows)
                        .with_context(|| format!("row scan of `{}`", answer.sql))?
                }
                _ => check_answer(&answer.sql, schema, &owners, &rows)?,
            }
        }
        Ok(())
    }
}
