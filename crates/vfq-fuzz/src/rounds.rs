//! What a coordinator sends about one entry: its blocks and their log proof.

use std::sync::LazyLock;

use vfq_core::encoding::{decode, encode};
use vfq_core::round::{EntryBlocks, EntryInclusion, ScanResult};
use vfq_core::row_scan::{CellCodec, Cells};
use vfq_plan::{Plan, bind_plan};
use vfq_replica::testing::TestRound;
use vfq_sql::parse_query;
use vfq_verify::answer::{AnswerVerifier, CoveragePolicy, Statement};
use vfq_verify::results::EntryHistory;

use crate::Target;
use crate::fixture::{FIXTURE, OWNER};

const SQL: &str = "SELECT sex, COUNT(*) FROM records GROUP BY sex";

pub const ROUND_RESULTS: Target = Target {
    name: "round_results",
    build_seeds: || vec![LOGGED_RESULT.2.clone()],
    check_input: check_results,
};

/// A round, the cells of [`OWNER`], and the messages that deliver them.
static LOGGED_RESULT: LazyLock<(TestRound, Vec<u8>, Vec<u8>)> = LazyLock::new(|| {
    let (state, mut cells) = (&FIXTURE.state, Cells::new());
    let query = parse_query(SQL, state.catalog().attributes()).unwrap();
    let scan = bind_plan(&query, &Plan::OnDemand, state).unwrap().row_scans.remove(0).scan;
    FIXTURE.rows.add_to_cells(&scan, &mut cells);
    let cells = CellCodec::new(&scan, state.catalog().attributes()).unwrap().encode_cells(&cells);
    let mut round = TestRound::open(&FIXTURE.registry, [&scan]);
    let block = round.build_block(0, [(OWNER, Some(ScanResult::Cells(&cells)))]);
    let (blocks, entry) = round.build_entry(0, &[OWNER], vec![block]);
    let messages = encode(&(blocks, round.log_entry(entry)));
    (round, cells, messages)
});

/// Whatever is counted must be the owner's result.
fn check_results(input: &[u8]) -> Option<()> {
    let ((blocks, inclusion), (round, cells, _)) =
        (decode::<(EntryBlocks, EntryInclusion)>(input).ok()?, &*LOGGED_RESULT);
    let mut checked = round.create_verifier().check_blocks(0, blocks, &round.keys).ok()?;
    checked.verify_inclusion(&inclusion, &mut EntryHistory::new(&round.round)).ok()?;
    let query = parse_query(SQL, FIXTURE.state.catalog().attributes()).unwrap();
    let policy = CoveragePolicy { min_coverage: 0.0, scope: Default::default() };
    let statements = vec![(Statement::new(SQL, Plan::OnDemand), query)];
    let mut answer = AnswerVerifier::new(round.round.state(), policy, statements).unwrap();
    for result in checked.blocks()[0].list_results() {
        answer.add_block_result(0, result).ok()?;
    }
    let counted = answer.round_scans()[0].slots().list_filled();
    assert!(counted.map(|(owner, cells)| (owner, &cells[..])).all(|other| other == (OWNER, cells)));
    Some(())
}
