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
use vfq_files::{FileError, FileFormat, create_private_directory, read_toml};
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
        let verify_evidence =
            if bytes.starts_with(FRAUD_EVIDENCE_FORMAT.magic) { verify_fraud } else { verify_fork };
        let finding = verify_evidence(&trust, &bytes).map_err(|error| {
            Failure::new(
                FailureKind::Verification,
                error.context(format!("{} is not valid evidence", path.display())),
            )
        })?;
        Ok(writeln!(stdout(), "{finding}")?)
    }
}

/// Writes `proof` to a new file in `directory`. `state` must hold the proof's views.
pub fn save_fraud_evidence(
    directory: &Path,
    proof: &FraudProof,
    state: &VerifiedState,
) -> Result<PathBuf, FileError> {
    let root = &proof.superset.root.signed.body;
    let update = state
        .sealed()
        .build_update(SyncScope::Owner(root.owner), None, None)
        .expect("an audited owner is enrolled");
    let path = directory.join(format!("owner-{}-version-{}.fraud", root.owner, root.version));
    create_private_directory(directory)?;
    FRAUD_EVIDENCE_FORMAT.write(&path, &(proof, update))?;
    Ok(path)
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
        describe_opening(catalog, &proof.subset, &fraud.subset_total),
        describe_opening(catalog, &proof.superset, &fraud.superset_total)
    ))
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
