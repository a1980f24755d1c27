//! Reads the file of a [`RunRecord`] in any format version.

use std::path::Path;

use vfq_files::{FileError, FileFormat};

use super::record::{AnswerCosts, Outcome, RECORD_FORMAT, RunRecord, Sample};

const RECORD_FORMAT_V1: FileFormat = FileFormat { version: 1, ..RECORD_FORMAT };

/// The fields of [`AnswerCosts`] that format version 1 has.
type CostsV1 = (u64, f64, u64, f64, f64, f64, f64, bool);

impl RunRecord {
    /// Reads the record in `path`. The costs that its format version lacks are 0.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let read_version_1 = || RECORD_FORMAT_V1.read(path).map(migrate_record);
        RECORD_FORMAT.read(path).or_else(|error| read_version_1().or(Err(error)))
    }
}

fn migrate_record(record: RunRecord<CostsV1>) -> RunRecord {
    let RunRecord { seconds, samples, sync_bytes, sync_cpu_ms, answers, registry } = record;
    let samples = samples.into_iter().map(migrate_sample).collect();
    RunRecord { seconds, samples, sync_bytes, sync_cpu_ms, answers, registry }
}

fn migrate_sample(sample: Sample<CostsV1>) -> Sample {
    let Sample { at_ms, class, shape, latency_ms, response_ms, outcome } = sample;
    let outcome = match outcome {
        Outcome::Verified(costs) => Outcome::Verified(AnswerCosts {
            proof_bytes: costs.0,
            verify_cpu_ms: costs.1,
            cached_bytes: costs.2,
            cache_hit_rate: costs.3,
            cache_cpu_ms: costs.4,
            owner_coverage: costs.5,
            healthy_excluded: costs.6,
            is_on_demand: costs.7,
            ..Default::default()
        }),
        Outcome::Refused => Outcome::Refused,
        Outcome::Failed(message) => Outcome::Failed(message),
        Outcome::Overloaded(message) => Outcome::Overloaded(message),
    };
    Sample { at_ms, class, shape, latency_ms, response_ms, outcome }
}
