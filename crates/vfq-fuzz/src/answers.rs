//! Whole answers: computing one from a statement, and verifying a saved one.

use vfq_client::{ANSWER_FORMAT, Answer, AnswerStats, SavedAnswer, verify_answer_file};
use vfq_core::encoding::{decode, encode};
use vfq_core::keys::Signed;
use vfq_replica::testing::derive_key;
use vfq_report::build_reports;
use vfq_sql::{PlanOptions, parse_query, plan_query};
use vfq_verify::answer::{AnswerVerifier, CoveragePolicy, CoverageScope, Statement};

use crate::Target;
use crate::fixture::{FIXTURE, Fixture};
use crate::text::STATEMENTS;
use crate::trees::prove_scan;

/// An input is the content of an answer file without its header, signature and checksum.
pub const SAVED_ANSWER: Target =
    Target { name: "saved_answer", build_seeds: build_answers, check_input: check_answer };

/// Answers `sql` from the fixture's owners, or returns `None` if it needs a round.
///
/// # Panics
/// If the verifier rejects the planner's plan or an honest proof.
pub fn run_query(sql: &str) -> Result<Option<Answer>, String> {
    let Fixture { state, views, .. } = &*FIXTURE;
    let query =
        parse_query(sql, state.catalog().attributes()).map_err(|error| error.to_string())?;
    let planned = plan_query(&query, state, &PlanOptions::default());
    let plan = planned.map_err(|error| error.to_string())?.plan;
    if plan.is_on_demand() {
        return Ok(None);
    }

    let statement = Statement::new(sql, plan);
    let policy = CoveragePolicy { min_coverage: 0.0, scope: CoverageScope::default() };
    let mut verifier = AnswerVerifier::new(state, policy, vec![(statement, query)]).unwrap();
    for index in 0..verifier.scans().len() {
        let scan = &verifier.scans()[index];
        let proof = prove_scan(views, &scan.bound().scan);
        let proofs = Vec::from_iter(
            scan.slots().list_missing().map(|(owner, _)| (owner, proof.clone().into())),
        );
        assert!(
            verifier.add_contributions(index, proofs).is_empty(),
            "an honest proof is rejected"
        );
    }
    let verified = verifier.finish().map_err(|error| error.to_string())?;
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
