//! Scan proofs and transition proofs of one small owner.

use std::sync::LazyLock;

use vfq_core::base_schema::{AGE, build_base_schema};
use vfq_core::entry::RowTransition;
use vfq_core::hash::Hash;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::root::{OwnerRoot, RowCommitment};
use vfq_core::row_scan::RowScan;
use vfq_row_proof::*;
use vfq_sim::data::{Dataset, DatasetConfig};

use crate::Target;

const NETWORK: NetworkId = NetworkId(Hash::ZERO);
const OWNER: OwnerId = OwnerId(0);

/// A proof that verifies for the true cells does not verify for others.
pub const SCAN_PROOF: Target = Target {
    name: "scan_proof",
    build_seeds: || VERSIONS.iter().map(|version| version.proved.proof.clone()).collect(),
    check_input: |proof| {
        let (schema, scans) = (build_base_schema(), build_scans());
        VERSIONS.iter().find_map(|Version { context, proved, .. }| {
            let claim = ScanClaim {
                context: *context,
                scans: &scans,
                scan_roots: &[],
                cells: &proved.cells,
                proof,
            };
            verify_scans(&schema, &claim).ok()?;
            let mut false_cells = proved.cells.clone();
            false_cells[0].values_mut().for_each(|cell| cell.measures[0].sum += 1);
            assert!(verify_scans(&schema, &ScanClaim { cells: &false_cells, ..claim }).is_err());
            Some(())
        })
    },
};

/// A proof that verifies for the true root does not verify for another count of rows or of
/// retractions.
pub const TRANSITION_PROOF: Target = Target {
    name: "transition_proof",
    build_seeds: || VERSIONS.iter().map(|version| version.transition.proof.to_vec()).collect(),
    check_input: |proof| {
        VERSIONS.iter().find_map(|Version { root, transition, .. }| {
            let transition = RowTransition { proof: proof.to_vec().into(), ..transition.clone() };
            verify_transition(NETWORK, root, &transition).ok()?;
            let mut false_roots = [root.clone(), root.clone()];
            false_roots[0].row_count += 1;
            false_roots[1].counters.retracted_count += 1;
            for root in &false_roots {
                assert!(verify_transition(NETWORK, root, &transition).is_err());
            }
            Some(())
        })
    },
};

struct Version {
    root: OwnerRoot,
    /// From the previous version.
    transition: RowTransition,
    context: RootContext,
    proved: ProvedCells,
}

/// The owner appends, retracts, compacts and clears.
static VERSIONS: LazyLock<Vec<Version>> = LazyLock::new(|| {
    let config = DatasetConfig { min_rows: 9, max_rows: 9, ..DatasetConfig::default() };
    let (data, key) =
        (Dataset::new(config).unwrap().owner(OWNER), BlindingKey::derive(&[0; 32], NETWORK, OWNER));
    let [first, second, retracted, compacted, third] = [0..3, 3..6, 0..2, 2..6, 6..9]
        .map(|range| encode_segment(&key, &build_base_schema(), &data, range).unwrap());
    let rewrite = Rewrite {
        list: ListKind::Rows,
        replaced: list_summaries(&[&first, &second]),
        purged: list_summaries(&[&retracted]),
        created: list_summaries(&[&compacted]),
    };
    let sources = [&first, &second, &retracted, &compacted].map(|segment| segment as _);
    let part = prove_rewrite_part(&key, NETWORK, OWNER, &rewrite, &sources, 0).unwrap();
    // The change, the appended segments and all segments of each version.
    let create_lists = |rows, retractions| Lists { rows, retractions };
    let steps = [
        (
            None,
            create_lists(vec![&first, &second], vec![]),
            create_lists(vec![&first, &second], vec![]),
        ),
        (
            None,
            create_lists(vec![], vec![&retracted]),
            create_lists(vec![&first, &second], vec![&retracted]),
        ),
        (
            Some(Change::Rewrite(part)),
            create_lists(vec![&third], vec![]),
            create_lists(vec![&compacted, &third], vec![]),
        ),
        (
            Some(Change::Clear),
            create_lists(vec![&first], vec![]),
            create_lists(vec![&first], vec![]),
        ),
    ];
    let (mut versions, mut old) = (Vec::<Version>::new(), Lists::default());
    for (change, appended, segments) in steps {
        let base_counters = versions.last().map(|last| last.root.counters).unwrap_or_default();
        let appended = appended.map(|segments| list_summaries(segments));
        let next = build_transition(&old, &base_counters, change.as_ref(), &appended).unwrap();
        let base = versions.last().map(|last| (last.context.commitment, last.context.row_count));
        let transition = RowTransition { base, base_counters, proof: next.proof.clone().into() };
        versions.push(build_version(&next, transition, &segments));
        old = next.layouts;
    }
    versions
});

fn build_version(
    Transition { layouts, counters, .. }: &Transition,
    transition: RowTransition,
    segments: &Lists<Vec<&EncodedSegment>>,
) -> Version {
    let (row_count, commitment) = (layouts.row_count(), layouts.compute_commitment());
    let context = RootContext { network: NETWORK, owner: OWNER, version: 1, row_count, commitment };
    let root = OwnerRoot {
        owner: OWNER,
        version: 1,
        previous_root: Hash::ZERO,
        row_count,
        row_log_root: Hash::ZERO,
        attribute_count: 0,
        row_commitment: Some(RowCommitment { hash: commitment, segment_row_counts: [].into() }),
        counters: *counters,
        retraction_segment_row_counts: [].into(),
        load_history: [].into(),
        legacy_views: None,
    };
    let sources = segments.map(|list| Vec::from_iter(list.iter().map(|&segment| segment as _)));
    let [rows, retractions] =
        ListKind::ALL.map(|list| CommittedRows { layout: &layouts[list], sources: &sources[list] });
    let lists = Lists { rows, retractions };
    // The versions' row counts have both parities, so the seeds have both forms.
    let objective = [Objective::Size, Objective::Time][row_count as usize % 2];
    let (schema, scans) = (build_base_schema(), build_scans());
    let proved =
        lists.prove_scans_with_limits(&context, &schema, &scans, objective, || false, drop);
    let proved = proved.unwrap();
    Version { root, transition, context, proved }
}

fn build_scans() -> [RowScan; 1] {
    [RowScan { filter: Predicate::TRUE, groups: Vec::new(), measures: vec![AGE], patients: None }]
}

fn list_summaries(segments: &[&EncodedSegment]) -> Vec<SegmentSummary> {
    segments.iter().map(|segment| segment.summary.clone()).collect()
}
