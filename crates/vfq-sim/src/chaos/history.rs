//! The record of what clients and owners sent and received, and of the faults in force.
//!
//! A history is a directory. Each process appends JSON lines to its own `.jsonl` file, and each
//! recorder ends by storing the registry's log in a `.leaves` file.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_files::FileFormat;
use vfq_owner::Publication;
use vfq_registry::NodeRole;

use crate::cluster::{ClusterDirectory, open_for_append};
use crate::dishonest_owner::OwnerBehavior;
use crate::hooks::OwnerWrite;

const LOG_FORMAT: FileFormat = FileFormat { magic: b"vfq-history-log", version: 1 };
const EVENTS_EXTENSION: &str = "jsonl";
const LOG_EXTENSION: &str = "leaves";

/// Everything that the checkers read.
#[derive(Debug, Clone, Default)]
pub struct History {
    /// The events of all processes, in no particular order.
    pub events: Vec<Event>,
    /// The leaves of the registry's log after the recording ended.
    pub log: Vec<Vec<u8>>,
}

/// One line of a history. Times are in milliseconds since 1970.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Event {
    /// A recorder sent queries throughout `period_ms`.
    Recording { period_ms: Range<u64> },
    /// A query was sent and has returned.
    Query(Box<QueryRecord>),
    /// An owner in `process` was asked to make a write.
    WriteSent { process: ProcessName, write: OwnerWrite },
    /// The owner acknowledged or refused `write`.
    WriteReturned {
        time_ms: u64,
        process: ProcessName,
        write: OwnerWrite,
        result: Result<Box<Publication>, String>,
    },
    /// An owner host started. Writes sent to its predecessor of the same name never return.
    OwnersStarted { time_ms: u64, process: ProcessName },
    /// The injector killed an owner host that it will not start again. Its writes never return.
    OwnersKilled { time_ms: u64, process: ProcessName },
    /// A registry node served this signed note as its checkpoint.
    Checkpoint { time_ms: u64, node: String, note: String },
    /// A registry node reported a new role.
    Role { time_ms: u64, node: String, role: NodeRole },
    /// A fault was injected and has ended.
    Fault(FaultRecord),
    /// `owner` had `behavior` at some time in `period_ms`.
    DishonestOwner { period_ms: Range<u64>, owner: OwnerId, behavior: OwnerBehavior },
    /// A fault that was in force throughout `period_ms` must have had this effect.
    Expectation { period_ms: Range<u64>, expectation: Expectation },
}

/// Names an owner host by its data directory, which one process locks at a time. A duplicate has the
/// same owners and keys, but another directory.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessName(pub PathBuf);

/// A query and its outcome.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct QueryRecord {
    /// Names the session, within which checkpoints must not go backwards.
    pub session: String,
    /// From before the query was submitted until after it returned.
    pub period_ms: Range<u64>,
    /// What was asked.
    pub request: QueryRequest,
    /// What was returned.
    pub outcome: QueryOutcome,
}

/// A statement and its options.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct QueryRequest {
    /// A statement that reads no announced attribute.
    pub sql: String,
    /// The coverage threshold.
    pub min_coverage: f64,
}

/// How a query ended.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryOutcome {
    /// It was answered.
    Answered(AnswerRecord),
    /// It was refused for coverage.
    Refused(AnswerRecord),
    /// The network was unavailable, which an outage permits.
    Unavailable(String),
    /// It failed in a way that no fault permits.
    Failed(String),
}

/// The JSON that `vfq query` prints.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/querying.md describes the fields")]
pub struct AnswerRecord {
    #[serde(default)]
    pub rows: Vec<Vec<serde_json::Value>>,
    pub checkpoint: CheckpointRecord,
    pub coverage: CoverageRecord,
    pub included: Vec<IncludedOwner>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub partly_proved: Vec<OwnerId>,
    pub excluded: Vec<ExcludedOwner>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "part of `AnswerRecord`")]
pub struct CheckpointRecord {
    pub size: u64,
    pub root: String,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[allow(missing_docs, reason = "part of `AnswerRecord`")]
pub struct CoverageRecord {
    pub owners: f64,
    pub rows: f64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "part of `AnswerRecord`")]
pub struct IncludedOwner {
    pub owner_id: OwnerId,
    pub version: u64,
    pub root: Hash,
    pub row_count: u64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub proved: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "part of `AnswerRecord`")]
pub struct ExcludedOwner {
    pub owner_id: OwnerId,
    pub reason: String,
    pub row_count: u64,
}

/// A fault, and the loss of service that it permits. No fault permits a broken promise.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultRecord {
    /// What was done.
    pub description: String,
    /// From before the injection until after the repair.
    pub period_ms: Range<u64>,
    /// What may be unavailable.
    pub impact: Impact,
}

/// What a fault may make unavailable.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Impact {
    /// Nothing: answers stay complete and writes are acknowledged.
    Tolerated,
    /// One coordinator. By itself this permits nothing either.
    OneCoordinator,
    /// These owners' contributions and writes.
    Owners(Vec<OwnerId>),
    /// Everything.
    Outage,
}

/// The effect that a fault must have.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Expectation {
    /// The registry has no majority, so it acknowledges no new write.
    WritesRefused,
    /// A registry node says that it needs an operator.
    OperatorRequested,
    /// The queries of `session` list `owners` as excluded. Concurrent faults share a session, so a
    /// fault that affects only some queries lists their `statements`. `None` selects every query.
    OwnersExcluded { session: String, owners: Vec<OwnerId>, statements: Option<Vec<String>> },
    /// `session` was suspended for over 10 s, so it uses no earlier checkpoint afterwards.
    CheckpointsExpired { session: String },
}

/// Appends events to one file of a cluster's history.
pub struct HistoryWriter {
    path: PathBuf,
    file: File,
}

impl History {
    /// Reads the history files in `directories` and their subdirectories.
    pub fn read(directories: &[PathBuf]) -> anyhow::Result<Self> {
        let mut history = Self::default();
        for entry in directories.iter().flat_map(walkdir::WalkDir::new) {
            let path = entry?.into_path();
            match path.extension().and_then(|extension| extension.to_str()) {
                Some(EVENTS_EXTENSION) => history.read_events(&path)?,
                Some(LOG_EXTENSION) => {
                    history.log =
                        std::cmp::max_by_key(history.log, LOG_FORMAT.read(&path)?, Vec::len);
                }
                _ => {}
            }
        }
        Ok(history)
    }

    fn read_events(&mut self, path: &Path) -> anyhow::Result<()> {
        for (index, line) in fs::read(path)?.split(|&byte| byte == b'\n').enumerate() {
            // A crash can truncate a line, and a power loss can fill its end with zeros.
            let line = line.split(|&byte| byte == 0).next().unwrap_or_default();
            match serde_json::from_slice(line) {
                Err(error) if error.is_eof() => {}
                result => self
                    .events
                    .push(result.with_context(|| format!("{}:{}", path.display(), index + 1))?),
            }
        }
        Ok(())
    }
}

impl ProcessName {
    /// Names the process that is called `name` in `directory`.
    pub fn new(directory: &ClusterDirectory, name: &str) -> Self {
        Self(directory.get_data_directory(name))
    }
}

impl HistoryWriter {
    /// Opens the file of the process called `name`.
    pub fn open(directory: &ClusterDirectory, name: &str) -> anyhow::Result<Self> {
        let path = directory.get_history_directory().join(format!("{name}.{EVENTS_EXTENSION}"));
        let mut file = open_for_append(&path)?;
        if file.metadata()?.len() > 0 {
            // Ends any line that a crash has truncated.
            writeln!(file)?;
        }
        Ok(Self { path, file })
    }

    /// Appends `event` with one system call, so that concurrent writers do not interleave.
    pub fn append_event(&self, event: &Event) -> anyhow::Result<()> {
        let line = serde_json::to_string(event)? + "\n";
        (&self.file)
            .write_all(line.as_bytes())
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Makes the events so far survive a power loss.
    pub fn sync_events(&self) -> anyhow::Result<()> {
        Ok(self.file.sync_data()?)
    }

    /// Stores the `leaves` of the registry's log.
    pub fn write_log(&self, leaves: &[Vec<u8>]) -> anyhow::Result<()> {
        Ok(LOG_FORMAT.write(&self.path.with_extension(LOG_EXTENSION), &leaves)?)
    }
}

impl QueryOutcome {
    /// Returns the answer, or the same object of a refusal.
    pub fn get_record(&self) -> Option<&AnswerRecord> {
        match self {
            Self::Answered(record) | Self::Refused(record) => Some(record),
            Self::Unavailable(_) | Self::Failed(_) => None,
        }
    }
}

impl std::fmt::Display for QueryRecord {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "the query of {} at {:?}", self.session, self.period_ms)
    }
}
