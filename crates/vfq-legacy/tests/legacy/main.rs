//! The fixtures of earlier releases, intact and altered.

mod fraud;
mod signed_answers;
mod tree_proofs;
mod unsigned_answers;

use anyhow::Result;
use vfq_files::fixtures::get_fixture_path;
use vfq_files::read_toml;
use vfq_legacy::answer::verify_answer_file;
use vfq_verify::Trust;
use vfq_verify::answer::VerifiedAnswer;
use vfq_verify::row_proof::verify_row_proofs;

fn read_trust(path: &str) -> Trust {
    read_toml(&get_fixture_path(path)).unwrap()
}

fn verify_file(content: &[u8], trust: &Trust) -> Result<VerifiedAnswer> {
    let result = verify_answer_file(content, trust, &mut |state, inputs| {
        verify_row_proofs(state, inputs.to_vec(), 1)
    });
    Ok(result.expect("the file has an old version")?.0)
}

#[track_caller]
fn assert_rejected<T>(result: Result<T>, expected: &str) {
    let message = format!("{:#}", result.map(drop).expect_err(expected));
    assert!(message.contains(expected), "{message:?} lacks {expected:?}");
}

fn list_exclusions(answer: &VerifiedAnswer) -> Vec<String> {
    let exclusions = answer.excluded().iter();
    exclusions.map(|exclusion| format!("{} {}", exclusion.owner, exclusion.reason)).collect()
}

fn format_cells(answer: &VerifiedAnswer) -> String {
    let rows = answer.tables().iter().flat_map(|table| &table.rows);
    Vec::from_iter(rows.flat_map(|row| &row.cells).map(ToString::to_string)).join(" ")
}
