//! Checks the fraud evidence of file versions 1 and 2, which can open views.

use vfq_core::aggregate::Aggregate;
use vfq_core::state::Catalog;
use vfq_core::sync::StateUpdate;
use vfq_files::FileFormat;
use vfq_legacy::fraud::version1::{self, AttributeRange, Opening};
use vfq_legacy::fraud::version2::{self, ClaimOpening, Contradiction};
use vfq_verify::{Trust, VerifiedOwnerState};

use super::{FRAUD_EVIDENCE_FORMAT, Finding, describe_rows, describe_total, format_value};

/// Describes the fraud that `bytes` prove, or returns `None` unless they are an intact old file.
pub fn verify_fraud(trust: &Trust, bytes: &[u8]) -> Option<anyhow::Result<String>> {
    let [first, second] = [1, 2].map(|version| FileFormat { version, ..FRAUD_EVIDENCE_FORMAT });
    (first.decode(bytes).map(|evidence| verify_version1(trust, evidence)))
        .or_else(|_| second.decode(bytes).map(|evidence| verify_version2(trust, evidence)))
        .ok()
}

fn verify_version2(
    trust: &Trust,
    (proof, update): (version2::FraudProof, StateUpdate),
) -> anyhow::Result<String> {
    let root = &proof.claim.root.signed.body;
    let state = VerifiedOwnerState::advance(trust, root.owner, None, &update)?;
    let finding = Finding {
        scan: proof.claim.scan(),
        version: root.version,
        source: match &proof.claim.opening {
            ClaimOpening::View { view, .. } => format!("view {view}"),
            ClaimOpening::Result(logged) => format!("round {}", logged.result.root.body.lane.round),
        },
        has_row_proof: matches!(proof.contradiction, Contradiction::RowProof(..)),
    };
    let contradiction =
        finding.describe(state.catalog(), proof.verify(trust, state.catalog())?.each_ref());
    Ok(format!("owner {} committed to false cells: {contradiction}", root.owner))
}

fn verify_version1(
    trust: &Trust,
    (proof, update): (version1::FraudProof, StateUpdate),
) -> anyhow::Result<String> {
    let owner = proof.subset.root.signed.body.owner;
    let state = VerifiedOwnerState::advance(trust, owner, None, &update)?;
    let catalog = state.catalog();
    let [subset_total, superset_total] = proof.verify(trust, catalog)?;
    Ok(format!(
        "owner {owner} committed false views: for {}, {} contradicts {}, which must include the same rows",
        describe_rows(proof.region.iter().filter_map(|range| describe_range(catalog, range))),
        describe_opening(catalog, &proof.subset, &subset_total),
        describe_opening(catalog, &proof.superset, &superset_total)
    ))
}

fn describe_range(catalog: &Catalog, range: &AttributeRange) -> Option<String> {
    let attribute = catalog.attributes().get(range.attribute.index())?;
    let (name, start) = (&attribute.name, format_value(attribute, &range.start));
    Some(match &range.end {
        end if *end == range.start.successor() => format!("{name} = {start}"),
        Some(end) => format!("{start} <= {name} < {}", format_value(attribute, end)),
        None => format!("{name} >= {start}"),
    })
}

fn describe_opening(catalog: &Catalog, opening: &Opening, total: &Aggregate) -> String {
    let (view, version) = (opening.view, opening.root.signed.body.version);
    let measures =
        catalog.get_view(view).map_or(&[][..], |record| &record.view.definition.measures);
    format!("view {view} at version {version} ({})", describe_total(catalog, measures, total))
}
