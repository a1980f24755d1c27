//! `vfq evidence`: checks a file that proves a fork of the registry or an owner's fraud.

mod legacy;

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::anyhow;
use vfq_client::FORK_EVIDENCE_FORMAT;
use vfq_core::aggregate::Aggregate;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::row_scan::{Cells, Partition, RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::schema::ValueType;
use vfq_core::state::Catalog;
use vfq_core::sync::{StateUpdate, SyncScope};
use vfq_core::value::{Value, format_decimal};
use vfq_files::{FileError, FileFormat, create_private_directory, read_toml, write_atomically};
use vfq_verify::fraud::{Contradiction, EvidenceError, FraudProof};
use vfq_verify::{ForkEvidence, Trust, VerifiedOwnerState, VerifiedState};

use crate::exit::{CommandResult, Failure, FailureKind};

/// Holds a fraud proof, and a state update with the catalog that defines its attributes.
const FRAUD_EVIDENCE_FORMAT: FileFormat = FileFormat { magic: b"vfq-fraud\n", version: 4 };
/// It has no shared proof, and is otherwise like [`FRAUD_EVIDENCE_FORMAT`].
const PREVIOUS_FRAUD_EVIDENCE_FORMAT: FileFormat =
    FileFormat { version: 3, ..FRAUD_EVIDENCE_FORMAT };

#[derive(clap::Args)]
pub struct EvidenceCommand {
    /// The network's trust file
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    /// A `.fork` file from `vfq monitor` or a session, or a `.fraud` file from `vfq audit`
    evidence_file: PathBuf,
}

impl EvidenceCommand {
    pub fn run(self) -> CommandResult {
        let (trust, path) = (read_toml(&self.trust).map_err(Failure::usage)?, &self.evidence_file);
        let bytes =
            std::fs::read(path).map_err(FileError::with_path(path)).map_err(Failure::usage)?;
        let finding = if bytes.starts_with(FRAUD_EVIDENCE_FORMAT.magic) {
            verify_fraud(&trust, &bytes)
        } else if bytes.starts_with(FORK_EVIDENCE_FORMAT.magic) {
            verify_fork(&trust, &bytes)
        } else {
            Err(anyhow!("it starts like neither a .fraud nor a .fork file"))
        };
        let finding = finding.map_err(|error| {
            Failure::new(
                FailureKind::Verification,
                error.context(format!("{} is not valid evidence", path.display())),
            )
        })?;
        Ok(writeln!(stdout(), "{finding}")?)
    }
}

/// Writes `proof` to a file in `directory`, and describes the outcome.
pub fn save_fraud_evidence(directory: &Path, proof: &FraudProof, state: &VerifiedState) -> String {
    let root = &proof.claim.root.signed.body;
    let state = match state.with_roots([&proof.claim.root.signed]) {
        Ok(state) => state,
        Err(error) => return format!("cannot save the evidence: {error}"),
    };
    let update = state
        .sealed()
        .build_update(SyncScope::Owner(root.owner), None, None)
        .expect("an audited owner is enrolled");
    let file_name = format!("owner-{}-version-{}.fraud", root.owner, root.version);
    save_evidence(directory, &file_name, &FRAUD_EVIDENCE_FORMAT.encode(&(proof, update)))
}

/// Writes `evidence` to a file in `directory`, and describes the outcome.
pub fn save_fork_evidence(directory: &Path, evidence: &ForkEvidence) -> String {
    let file_name = format!("registry-{}.fork", evidence.shorter.body.size);
    save_evidence(directory, &file_name, &FORK_EVIDENCE_FORMAT.encode(evidence))
}

/// Verifies `proof`, and describes the first group in which its cells differ.
pub fn describe_fraud(
    trust: &Trust,
    catalog: &Catalog,
    proof: &FraudProof,
) -> Result<String, EvidenceError> {
    let finding = Finding {
        scan: proof.claim.scan(),
        version: proof.claim.root.signed.body.version,
        source: format!("round {}", proof.claim.result.root.body.lane.round),
        has_row_proof: !matches!(proof.contradiction, Contradiction::Claim(_)),
    };
    Ok(finding.describe(catalog, proof.verify(trust, catalog)?.cells()))
}

/// What a fraud proof is about.
struct Finding<'a> {
    scan: &'a RowScan,
    version: u64,
    /// Where the owner made its claim.
    source: String,
    has_row_proof: bool,
}

impl Finding<'_> {
    fn describe(&self, catalog: &Catalog, [claimed, other]: [&Cells; 2]) -> String {
        let Self { scan, version, source, has_row_proof } = self;
        let key =
            claimed.keys().chain(other.keys()).find(|&key| claimed.get(key) != other.get(key));
        let key = key.expect("the cells of a fraud proof differ");
        let [claimed, other] = [claimed, other].map(|cells| {
            describe_total(catalog, &scan.measures, &cells.get(key).cloned().unwrap_or_default())
        });
        let groups =
            scan.groups.iter().zip(key).map(|(group, key)| describe_group(catalog, group, key));
        let filter_columns = scan.filter.columns().into_iter();
        let filters = filter_columns
            .map(|id| format!("a condition on {}", catalog.attributes()[id.index()].name));
        let other_source = if *has_row_proof { "its row proof" } else { "another of its results" };
        let has_cohort = scan.list_filters().count() > 1;
        let rows =
            describe_rows(groups.chain(filters).chain(has_cohort.then(|| "a cohort".into())));
        format!(
            "for {rows}, {source} at version {version} ({claimed}) contradicts {other_source} ({other})"
        )
    }
}

/// A failed write is part of the description, because it must not hide the finding.
fn save_evidence(directory: &Path, file_name: &str, bytes: &[u8]) -> String {
    let path = directory.join(file_name);
    match create_private_directory(directory).and_then(|()| write_atomically(&path, bytes)) {
        Ok(()) => format!("the evidence is in {}", path.display()),
        Err(error) => format!("the evidence was not saved: {error}"),
    }
}

fn describe_rows(conditions: impl Iterator<Item = String>) -> String {
    conditions.reduce(|left, right| format!("{left} and {right}")).unwrap_or("the total".into())
}

fn describe_group(catalog: &Catalog, group: &RowGrouping, key: &Value) -> String {
    let attribute = &catalog.attributes()[group.attribute.index()];
    let (relation, value) = match group.partition {
        Partition::Level(Level::Exact) => ("=", format_value(attribute, key)),
        Partition::Level(level) => {
            ("in the group of", format_value(attribute, &level.find_start(key)))
        }
        _ => ("in group", format!("{key:?}")),
    };
    format!("{} {relation} {value}", attribute.name)
}

fn describe_total(catalog: &Catalog, measures: &[AttributeId], total: &Aggregate) -> String {
    let sums = measures.iter().zip(&total.measures).map(|(id, measure)| {
        let attribute = &catalog.attributes()[id.index()];
        if attribute.value_type == ValueType::PatientKey {
            return format!(", {} patients", measure.non_null_count);
        }
        let sum = format_decimal(measure.sum, attribute.value_type.numeric_scale().unwrap_or(0));
        format!(", {} sum {sum} of {} values", attribute.name, measure.non_null_count)
    });
    format!("count {}{}", total.count, sums.collect::<String>())
}

fn format_value(Attribute { value_type, .. }: &Attribute, value: &Value) -> String {
    match value {
        Value::Null => "NULL".into(),
        _ if value_type.domain().contains(value) => value_type.format_value(value),
        _ => format!("{value:?}"),
    }
}

fn verify_fraud(trust: &Trust, bytes: &[u8]) -> anyhow::Result<String> {
    if let Some(result) = legacy::verify_fraud(trust, bytes) {
        return result;
    }
    let (proof, update): (FraudProof, StateUpdate) = PREVIOUS_FRAUD_EVIDENCE_FORMAT
        .decode(bytes)
        .or_else(|_| FRAUD_EVIDENCE_FORMAT.decode(bytes))
        .map_err(|reason| anyhow!(reason))?;
    let owner = proof.claim.owner();
    let state = VerifiedOwnerState::advance(trust, owner, None, &update)?;
    let contradiction = describe_fraud(trust, state.catalog(), &proof)?;
    Ok(format!("owner {owner} committed to false cells: {contradiction}"))
}

fn verify_fork(trust: &Trust, bytes: &[u8]) -> anyhow::Result<String> {
    let evidence: ForkEvidence =
        FORK_EVIDENCE_FORMAT.decode(bytes).map_err(|reason| anyhow!(reason))?;
    let signers: String =
        evidence.verify(trust)?.iter().map(|key| format!("\nsigned both: {key}")).collect();
    Ok(format!("the registry has forked: {evidence}{signers}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn describes_a_failed_write_instead_of_failing() {
        let regular_file = tempfile::NamedTempFile::new().unwrap();
        let outcome = save_evidence(regular_file.path(), "registry-1.fork", b"evidence");
        assert!(outcome.starts_with("the evidence was not saved: "), "{outcome}");
    }
}
