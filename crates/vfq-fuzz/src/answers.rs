//! Whole answers: computing one from a statement, and verifying a saved one.

use vfq_client::{ANSWER_FORMAT, Answer, AnswerStats, SavedAnswer, verify_answer_file};
use vfq_core::encoding::{decode, encode};
use vfq_core::keys::Signed;
use vfq_core::row_scan::{CellCodec, Cells};
use vfq_plan::{EvaluationError, Plan, bind_plan};
use vfq_replica::testing::derive_key;
use vfq_report::build_reports;
use vfq_sql::{check_plan, parse_query};
use vfq_verify::answer::{
    AnswerError, AnswerVerifier, CoveragePolicy, CoverageScope, SavedRoundScan, Statement,
};

use crate::Target;
use crate::fixture::{FIXTURE, Fixture, verify_state};
use crate::text::STATEMENTS;

/// An input is the content of an answer file without its header, signature and checksum.
pub const SAVED_ANSWER: Target =
    Target { name: "saved_answer", build_seeds: build_answers, check_input: check_answer };

/// Answers `sql` from the fixture's owners, or returns `None` if it needs a finer plan.
///
/// # Panics
/// If the verifier rejects the planner's plan or an honest result.
pub fn run_query(sql: &str) -> Result<Option<Answer>, String> {
    let Fixture { state, rows, trust, .. } = &*FIXTURE;
    let schema = state.catalog().attributes();
    let query = parse_query(sql, schema).map_err(|error| error.to_string())?;
    check_plan(&query, Plan::OnDemand, state).map_err(|error| error.to_string())?;
    let (mut registry, plan) =
        (FIXTURE.registry.clone(), bind_plan(&query, &Plan::OnDemand, state).unwrap());
    let round = registry.open_scans(plan.row_scans.iter().map(|bound| &bound.scan));

    let statements = vec![(Statement::new(sql, Plan::OnDemand), query)];
    let policy = CoveragePolicy { min_coverage: 0.0, scope: CoverageScope::default() };
    let verifier = AnswerVerifier::new(&verify_state(&registry), policy, statements);
    let mut verifier = verifier.map_err(|error| error.to_string())?;
    let scans = verifier.round_scans().iter().map(|collected| {
        let (scan, mut cells) = (&collected.bound().scan, Cells::new());
        rows.add_to_cells(scan, &mut cells);
        let bytes = CellCodec::new(scan, schema).unwrap().encode_cells(&cells);
        let cells = collected.slots().list_missing().map(|(owner, _)| (owner, bytes.clone()));
        SavedRoundScan {
            results: Some(registry.log_cells(&round, scan, cells)),
            failures: Vec::new(),
        }
    });
    verifier.add_saved_results(trust, scans.collect()).expect("an honest result is accepted");
    let verified = match verifier.finish() {
        Err(AnswerError::Evaluation { error: EvaluationError::NeedsRefinement(_), .. }) => {
            return Ok(None);
        }
        result => result.map_err(|error| error.to_string())?,
    };
    Ok(Some(Answer::new(verified, AnswerStats::default(), &derive_key("analyst", 0))))
}

fn build_answers() -> Vec<Vec<u8>> {
    let answers = STATEMENTS.iter().filter_map(|sql| run_query(sql).unwrap());
    let files = answers.map(|answer| ANSWER_FORMAT.decode(&answer.encode_file()).unwrap());
    files.map(|signed: Signed<SavedAnswer>| encode(&signed.body)).collect()
}

/// An answer that verifies and excludes no owner has the true result of the statement it names.
fn check_answer(input: &[u8]) -> Option<()> {
    let saved = decode::<SavedAnswer>(input).ok()?;
    let signed = Signed::sign(saved, FIXTURE.trust.network(), &derive_key("analyst", 0));
    let answer = verify_answer_file(ANSWER_FORMAT.encode(&signed).into(), &FIXTURE.trust).ok()?;
    assert_eq!(build_reports(&answer, None).len(), answer.tables().len());
    if answer.excluded().is_empty()
        && let Ok(Some(expected)) = run_query(&answer.summary().statements[0].statement.sql)
    {
        assert_eq!(answer.table(), expected.table());
    }
    Some(())
}
