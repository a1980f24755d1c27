//! Whole answers: computing one from a statement, and verifying a saved one.

use vfq_client::fuzzing::{check_progress, encode_progress};
use vfq_client::{
    ANSWER_FORMAT, Answer, AnswerStats, LOGGED_ANSWER_FORMAT, SavedAnswer, verify_answer_file,
};
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::MemberId;
use vfq_core::keys::{Signable, Signed};
use vfq_core::row_scan::{CellCodec, Cells};
use vfq_files::FileFormat;
use vfq_plan::{EvaluationError, Plan, bind_plan};
use vfq_replica::testing::{TestRegistry, TestRound, derive_key};
use vfq_report::build_reports;
use vfq_row_proof::{CommittedRows, Layout, prove_scans};
use vfq_sql::{check_plan, parse_query};
use vfq_verify::answer::logged::LoggedAnswer;
use vfq_verify::answer::{
    AnswerError, AnswerVerifier, CoveragePolicy, CoverageScope, MissingProofs, PROVE_ALL, Statement,
};
use vfq_verify::build_root_context;
use vfq_verify::row_proof::{ProofVerifier, ReceivedProof, RowProof, RowProofInput};

use crate::Target;
use crate::fixture::{FIXTURE, Fixture};

pub const STATEMENTS: [&str; 8] = [
    "SELECT COUNT(*) FROM records",
    "SELECT sex, COUNT(*) AS n FROM records GROUP BY 1 HAVING n > 3 ORDER BY n DESC LIMIT 2",
    "SELECT owner_region, SUM(dispense_amount), AVG(age) FROM records GROUP BY owner_region",
    "SELECT FLOOR(age / 10) * 10 AS band, COUNT(*) FROM records GROUP BY band",
    "SELECT DATE_TRUNC('month', service_date), COUNT(*) FROM records \
     WHERE diagnosis_code LIKE 'E11%' AND service_date >= DATE '2026-01-01' GROUP BY 1",
    "SELECT LEFT(drug_code, 3), COUNT(days_supply) FROM records \
     WHERE drug_code IS NOT NULL AND NOT (payer IN ('other', 'medicare')) GROUP BY 1",
    "SELECT COUNT(*) FROM records WHERE owner_id <> 1 OR age BETWEEN 18 AND 64",
    "SELECT COUNT(*) FROM records WHERE dispense_amount < -1.25e2 AND smoker = TRUE",
];

/// Each seed takes two row proofs.
const SEED_COUNT: usize = 3;

/// An input is the content of an answer file without its header, signature and checksum.
pub const SAVED_ANSWER: Target =
    Target { name: "saved_answer", build_seeds: build_answers, check_input: check_answer };

/// The same, for a pending or Certified answer.
pub const LOGGED_ANSWER: Target = Target {
    name: "logged_answer",
    build_seeds: || build_logged_answers().iter().map(|(_, logged)| encode(logged)).collect(),
    check_input: check_logged_answer,
};

/// The same, for the progress of a study.
pub const STUDY_PROGRESS: Target = Target {
    name: "study_progress",
    build_seeds: || {
        let answers = build_logged_answers().into_iter();
        answers
            .map(|(answer, mut logged)| encode_progress(&answer, logged.groups.remove(0).rounds))
            .collect()
    },
    check_input: |input| check_progress(input, &STATEMENTS),
};
const CERTIFIERS: [MemberId; 3] = [MemberId(4), MemberId(5), MemberId(6)];

/// Answers `sql` from the fixture's owners, or returns `None` if it needs a finer plan.
///
/// # Panics
/// If the verifier rejects the planner's plan or an honest result.
pub fn run_query(sql: &str) -> Result<Option<Answer>, String> {
    Ok(run_round(&FIXTURE.registry, sql)?.map(|(answer, _)| answer))
}

fn run_round(registry: &TestRegistry, sql: &str) -> Result<Option<(Answer, TestRound)>, String> {
    let Fixture { state, rows, .. } = &*FIXTURE;
    let schema = state.catalog().attributes();
    let query = parse_query(sql, schema).map_err(|error| error.to_string())?;
    check_plan(&query, Plan::OnDemand, state).map_err(|error| error.to_string())?;
    let plan = bind_plan(&query, &Plan::OnDemand, state).unwrap();
    let mut round = TestRound::open(registry, plan.row_scans.iter().map(|bound| &bound.scan));

    let statements = vec![(Statement::new(sql, Plan::OnDemand), query)];
    let policy = CoveragePolicy { min_coverage: 0.0, scope: CoverageScope::default() };
    let verifier = AnswerVerifier::new(round.round.state(), policy, statements);
    let mut verifier = verifier.map_err(|error| error.to_string())?;
    round.add_cells(&mut verifier, |scan, _| {
        let mut cells = Cells::new();
        rows.add_to_cells(scan, &mut cells);
        Some(CellCodec::new(scan, schema).unwrap().encode_cells(&cells))
    });
    let verified = match verifier.finish() {
        Err(AnswerError::Evaluation { error: EvaluationError::NeedsRefinement(_), .. }) => {
            return Ok(None);
        }
        result => result.map_err(|error| error.to_string())?,
    };
    Ok(Some((Answer::new(verified, AnswerStats::default(), &derive_key("analyst", 0)), round)))
}

fn build_answers() -> Vec<Vec<u8>> {
    let answers = STATEMENTS.iter().filter_map(|sql| run_query(sql).unwrap()).take(SEED_COUNT);
    let files = answers.map(|answer| add_row_proofs(&answer).encode_file().unwrap());
    let saved = files.map(|file| ANSWER_FORMAT.decode::<Signed<SavedAnswer>>(&file).unwrap());
    saved.map(|signed| encode(&signed.body)).collect()
}

fn add_row_proofs(answer: &Answer) -> Answer {
    let mut committed = answer.to_committed().require_proofs(PROVE_ALL).unwrap();
    let (state, schema) = (&answer.summary().state, FIXTURE.state.catalog().attributes());
    for MissingProofs { scans, owners } in committed.list_missing_proofs().unwrap() {
        for owner in owners {
            let root = FIXTURE.registry.state().get_owner(owner).unwrap().root.clone().unwrap();
            let (context, segment) = (
                build_root_context(state.network(), &root.body).unwrap(),
                &FIXTURE.segments[owner.index()],
            );
            let layout = &Layout { segments: vec![segment.summary.clone()] };
            let proved = prove_scans(
                &context,
                schema,
                CommittedRows { layout, sources: &[segment] },
                &scans,
            );
            let proof = RowProof::new(&scans, schema, proved.unwrap());
            let input = RowProofInput { owner, scans: scans.clone(), proof };
            let received = ReceivedProof::new(input, root.into(), Default::default());
            let mut results = ProofVerifier::default().verify_proofs(state, &[received], 1);
            committed.add_row_proof(&results.remove(0).unwrap());
        }
    }
    Answer::new(committed.finish().unwrap(), AnswerStats::default(), &derive_key("analyst", 0))
}

fn build_logged_answers() -> Vec<(Answer, LoggedAnswer)> {
    let mut registry = FIXTURE.registry.clone();
    CERTIFIERS.into_iter().for_each(|member| registry.enroll_test_certifier(member, false));
    let rounds = STATEMENTS.iter().filter_map(|sql| run_round(&registry, sql).unwrap());
    let files = rounds.take(SEED_COUNT).map(|(answer, round)| {
        let attestations = CERTIFIERS.map(|member| round.sign_attestation(member, |_| ()));
        let logged = round.build_logged_answer(&answer, attestations.into());
        (answer, logged)
    });
    files.collect()
}

fn check_answer(input: &[u8]) -> Option<()> {
    check_file(ANSWER_FORMAT, decode::<SavedAnswer>(input).ok()?)
}

fn check_logged_answer(input: &[u8]) -> Option<()> {
    check_file(LOGGED_ANSWER_FORMAT, decode::<LoggedAnswer>(input).ok()?)
}

/// An answer that verifies and excludes no owner has the true result of the statement it names.
fn check_file(format: FileFormat, saved: impl Signable) -> Option<()> {
    let signed = Signed::sign(saved, FIXTURE.trust.network(), &derive_key("analyst", 0));
    let answer = verify_answer_file(format.encode(&signed).into(), &FIXTURE.trust).ok()?;
    assert_eq!(build_reports(&answer, None).len(), answer.tables().len());
    if answer.excluded().is_empty()
        && let Ok(Some(expected)) = run_query(&answer.summary().statements[0].statement.sql)
    {
        assert_eq!(answer.table(), expected.table());
    }
    Some(())
}
