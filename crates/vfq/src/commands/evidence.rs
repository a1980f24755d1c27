//! `vfq evidence`: checks a file that proves a fork of the registry or an owner's fraud.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::anyhow;
use vfq_client::FORK_EVIDENCE_FORMAT;
use vfq_core::aggregate::Aggregate;
use vfq_core::schema::Attribute;
use vfq_core::state::Catalog;
use vfq_core::sync::{StateUpdate, SyncScope};
use vfq_core::value::{Value, format_decimal};
use vfq_files::{FileError, FileFormat, create_private_directory, read_toml, write_atomically};
use vfq_verify::fraud::{AttributeRange, EvidenceError, FraudProof, Opening};
use vfq_verify::{ForkEvidence, Trust, VerifiedOwnerState, VerifiedState};

use crate::exit::{CommandResult, Failure, FailureKind};

/// Holds a fraud proof, and a state update with the catalog that defines its views.
const FRAUD_EVIDENCE_FORMAT: FileFormat = FileFormat { magic: b"vfq-fraud\n", version: 1 };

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

/// Writes `proof` to a file in `directory`, and describes the outcome. `state` must hold the
/// proof's views.
pub fn save_fraud_evidence(directory: &Path, proof: &FraudProof, state: &VerifiedState) -> String {
    let root = &proof.superset.root.signed.body;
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

/// Verifies `proof`, and describes its contradiction.
pub fn describe_fraud(
    trust: &Trust,
    catalog: &Catalog,
    proof: &FraudProof,
) -> Result<String, EvidenceError> {
    let fraud = proof.verify(trust, catalog)?;
    let ranges: Vec<_> =
        proof.region.iter().filter_map(|range| describe_range(catalog, range)).collect();
    Ok(format!(
        "for {}, {} contradicts {}, which must include the same rows",
        if ranges.is_empty() { "the total".into() } else { ranges.join(" and ") },
        describe_opening(catalog, &proof.subset, fraud.subset_total()),
        describe_opening(catalog, &proof.superset, fraud.superset_total())
    ))
}

/// A failed write is part of the description, because it must not hide the finding.
fn save_evidence(directory: &Path, file_name: &str, bytes: &[u8]) -> String {
    let path = directory.join(file_name);
    match create_private_directory(directory).and_then(|()| write_atomically(&path, bytes)) {
        Ok(()) => format!("the evidence is in {}", path.display()),
        Err(error) => format!("the evidence was not saved: {error}"),
    }
}

fn describe_range(catalog: &Catalog, range: &AttributeRange) -> Option<String> {
    let Attribute { name, value_type, .. } = catalog.attributes().get(range.attribute.index())?;
    let format_value = |value: &Value| match value {
        Value::Null => "NULL".into(),
        _ if value_type.domain().contains(value) => value_type.format_value(value),
        _ => format!("{value:?}"),
    };
    let start = format_value(&range.start);
    Some(match &range.end {
        end if *end == range.start.successor() => format!("{name} = {start}"),
        Some(end) => format!("{start} <= {name} < {}", format_value(end)),
        None => format!("{name} >= {start}"),
    })
}

fn describe_opening(catalog: &Catalog, opening: &Opening, total: &Aggregate) -> String {
    let attributes = catalog
        .get_view(opening.view)
        .into_iter()
        .flat_map(|record| &record.view.definition.measures);
    let sums = attributes.zip(&total.measures).map(|(id, measure)| {
        let attribute = &catalog.attributes()[id.index()];
        let sum = format_decimal(measure.sum, attribute.value_type.numeric_scale().unwrap_or(0));
        format!(", {} sum {sum} of {} values", attribute.name, measure.non_null_count)
    });
    let (view, version) = (opening.view, opening.root.signed.body.version);
    format!("view {view} at version {version} (count {}{})", total.count, sums.collect::<String>())
}

fn verify_fraud(trust: &Trust, bytes: &[u8]) -> anyhow::Result<String> {
    let (proof, update): (FraudProof, StateUpdate) =
        FRAUD_EVIDENCE_FORMAT.decode(bytes).map_err(|reason| anyhow!(reason))?;
    let owner = proof.subset.root.signed.body.owner;
    let state = VerifiedOwnerState::advance(trust, owner, None, &update)?;
    Ok(format!(
        "owner {owner} committed false views: {}",
        describe_fraud(trust, state.catalog(), &proof)?
    ))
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
