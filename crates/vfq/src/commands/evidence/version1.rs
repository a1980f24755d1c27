//! Checks the fraud evidence of release 0.1.0, in which two views contradict each other.

use vfq_core::aggregate::Aggregate;
use vfq_core::state::Catalog;
use vfq_core::sync::StateUpdate;
use vfq_verify::fraud::version1::{AttributeRange, FraudProof, Opening};
use vfq_verify::{Trust, VerifiedOwnerState};

use super::{describe_rows, describe_total, format_value};

pub fn verify_fraud(
    trust: &Trust,
    (proof, update): (FraudProof, StateUpdate),
) -> anyhow::Result<String> {
    let owner = proof.subset.root.signed.body.owner;
    let state = VerifiedOwnerState::advance(trust, owner, None, &update)?;
    let catalog = state.catalog();
    let fraud = proof.verify(trust, catalog)?;
    Ok(format!(
        "owner {owner} committed false views: for {}, {} contradicts {}, which must include the same rows",
        describe_rows(proof.region.iter().filter_map(|range| describe_range(catalog, range))),
        describe_opening(catalog, &proof.subset, fraud.subset_total()),
        describe_opening(catalog, &proof.superset, fraud.superset_total())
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
