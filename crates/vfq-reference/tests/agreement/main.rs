//! Compares the reference verifier with the one that `vfq verify` runs.

mod certified;
mod commitments;
mod false_contributions;
mod mutations;
mod network;
mod patients;
mod pins;
mod proof_rule;
mod rankings;
mod rotations;
mod valid_answers;

use rand::Rng;
use vfq_client::{ANSWER_FORMAT, Assurance, SavedAnswer, verify_answer_file};
use vfq_core::encoding::encode;
use vfq_core::keys::{SecretKey, Signable};
use vfq_files::FileFormat;
use vfq_reference::{Answer, StatementResult, verify_answer};
use vfq_replica::testing::{ORIGIN, derive_key};
use vfq_verify::Trust;

/// The error of the fast verifier and that of the reference verifier.
type Errors = [String; 2];

fn build_trust() -> Trust {
    Trust::new(ORIGIN, derive_key("steward", 0).public_key())
}

/// Returns the file in which `key` signs `body`, which need not be a valid encoding.
fn sign_file(body: &[u8], key: &SecretKey) -> Vec<u8> {
    sign_file_as(ANSWER_FORMAT, SavedAnswer::DOMAIN, body, key)
}

fn sign_file_as(format: FileFormat, domain: &str, body: &[u8], key: &SecretKey) -> Vec<u8> {
    let prefix = encode(&(domain, build_trust().network()));
    let signature = key.sign_bytes(blake3::hash(&[&prefix, body].concat()).as_bytes());
    let version = format.version.to_le_bytes();
    let content = [format.magic, &version, body, &signature.to_bytes()].concat();
    [&content[..], blake3::hash(&content).as_bytes()].concat()
}

/// Signs `saved` as the first analyst and calls [`compare_on_file`].
fn compare_verifiers(saved: &SavedAnswer, case: &str) -> Result<Answer, Errors> {
    compare_on_file(&sign_file(&encode(saved), &derive_key("analyst", 0)), &build_trust(), case)
}

/// Returns the outcome for `file`, and panics with the name `case` if the verifiers disagree.
fn compare_on_file(file: &[u8], trust: &Trust, case: &str) -> Result<Answer, Errors> {
    let fast =
        verify_answer_file(file.to_vec().into(), trust).map(|answer| convert_answer(&answer));
    match (fast, verify_answer(file, &toml::from_str(&toml::to_string(trust).unwrap()).unwrap())) {
        (Ok(fast), Ok(reference)) => {
            assert_eq!(fast, reference, "{case}");
            Ok(reference)
        }
        (Err(fast), Err(reference)) => Err([fast.to_string(), format!("{reference:#}")]),
        (Ok(_), Err(error)) => panic!("{case}: only the reference verifier rejects: {error:#}"),
        (Err(error), Ok(_)) => panic!("{case}: only the fast verifier rejects: {error}"),
    }
}

fn convert_answer(answer: &vfq_client::Answer) -> Answer {
    let statements = answer.summary().statements.iter().zip(answer.tables());
    let statements = statements.map(|(summary, table)| StatementResult {
        sql: summary.statement.sql.clone(),
        assurance: match summary.assurance() {
            Assurance::Committed => "committed",
            Assurance::Certified => "certified",
            Assurance::Proved => "proved",
        },
        table: table.clone(),
        included: summary.owners.included.to_vec(),
        excluded: (summary.owners.excluded.iter())
            .map(|exclusion| (exclusion.owner, exclusion.reason.to_string()))
            .collect(),
        coverage: [summary.owners.coverage.owners, summary.owners.coverage.rows],
    });
    Answer {
        author: answer.saved_by().unwrap().0,
        checkpoint: (answer.checkpoint().size(), answer.checkpoint().root().0),
        min_cell_count: answer.min_cell_count(),
        statements: statements.collect(),
    }
}

/// Changes, inserts or removes the byte at `index`.
fn mutate_byte(bytes: &mut Vec<u8>, index: usize, random: &mut impl Rng) {
    match random.random_range(0..10) {
        0 => bytes.insert(index, random.random_range(0..3)),
        1 => drop(bytes.drain(index..=index)),
        // This pads a varint.
        2 => drop(bytes.splice(index..=index, [bytes[index] | 0x80, 0])),
        3 => bytes[index] = bytes[index].wrapping_add(1),
        4 => bytes[index] = bytes[index].wrapping_sub(1),
        5 => bytes[index] = !bytes[index],
        _ => bytes[index] ^= 1 << random.random_range(0..8),
    }
}
