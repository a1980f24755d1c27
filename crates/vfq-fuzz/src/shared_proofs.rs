//! Replies with a row proof that several queries share.

use std::sync::Arc;

use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT};
use vfq_core::encoding::{decode, encode};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_row_proof::{CommittedRows, Layout, Lists, Objective};
use vfq_verify::build_root_context;
use vfq_verify::row_proof::{ProofVerifier, ReceivedProof, RowProof, RowProofInput, SharedScans};

use crate::Target;
use crate::fixture::{FIXTURE, OWNER};

/// An input is an encoded [`RowProof`] and its [`SharedScans`]. An accepted one has the true cells.
pub const SHARED_PROOF: Target = Target {
    name: "shared_proof",
    build_seeds: || vec![build_reply()],
    check_input: |input| {
        let (proof, shared_scans) = decode(input).ok()?;
        let [scan, _] = build_scans();
        let mut expected = Cells::new();
        FIXTURE.rows.add_to_cells(&scan, &mut expected);
        let root = Arc::new(FIXTURE.registry.state().get_owner(OWNER)?.root.clone()?);
        let input = RowProofInput { owner: OWNER, scans: [scan].into(), proof };
        let received = [ReceivedProof::new(input, root, shared_scans)];
        let verified =
            ProofVerifier::default().verify_proofs(&FIXTURE.state, &received, 1).pop()?;
        assert_eq!(verified.ok()?.read_cells(FIXTURE.state.catalog().attributes()), [expected]);
        Some(())
    },
};

fn build_scans() -> [RowScan; 2] {
    [AGE, DISPENSE_AMOUNT].map(|measure| RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: vec![measure],
        patients: None,
    })
}

fn build_reply() -> Vec<u8> {
    let (state, segment) = (FIXTURE.registry.state(), &FIXTURE.segments[OWNER.index()]);
    let root = state.get_owner(OWNER).and_then(|record| record.current_root()).unwrap();
    let (context, schema) =
        (build_root_context(state.network(), root).unwrap(), state.catalog().attributes());
    let shared = SharedScans { scans: build_scans().into(), roots: vec![context; 2] };
    let (layout, sources) = (&Layout { segments: vec![segment.summary.clone()] }, &[segment as _]);
    let scans = (&shared.scans[..], &shared.roots[..]);
    let proved = Lists::from(CommittedRows { layout, sources }).prove_shared_scans(
        &context,
        schema,
        scans,
        Objective::Size,
        (|| false, |_: &_| ()),
        drop,
    );
    encode(&(RowProof::new(&shared.scans, schema, proved.unwrap()), encode(&shared)))
}
