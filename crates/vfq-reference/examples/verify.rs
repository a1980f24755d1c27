//! Verifies a saved answer with the reference verifier, and prints what it establishes.

use std::process::ExitCode;
use std::{env, fs};

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use vfq_reference::{Answer, StatementResult, Trust, verify_answer};

fn main() -> ExitCode {
    let (error, exit_code) = match read_inputs().map(|(file, trust)| verify_answer(&file, &trust)) {
        Ok(Ok(answer)) => {
            print_answer(answer);
            return ExitCode::SUCCESS;
        }
        Ok(Err(error)) => (error, 4),
        Err(error) => (error, 2),
    };
    eprintln!("error: {error:#}");
    exit_code.into()
}

fn read_inputs() -> Result<(Vec<u8>, Trust)> {
    let [_, trust_path, answer_path] = &Vec::from_iter(env::args_os())[..] else {
        bail!("usage: verify TRUST_FILE ANSWER_FILE");
    };
    let read_file = |path| fs::read(path).with_context(|| format!("cannot read {path:?}"));
    Ok((read_file(answer_path)?, toml::from_slice(&read_file(trust_path)?)?))
}

/// Prints all text from the file in quotes, with control characters escaped.
fn print_answer(Answer { author, checkpoint: (size, root), min_cell_count, statements }: Answer) {
    println!("Checkpoint  size {size}, root {}", BASE64_STANDARD.encode(root));
    println!("Saved by    member {author}");
    for StatementResult { sql, assurance, table, included, excluded, coverage } in statements {
        println!(
            "\n{sql:?}\n{:?}",
            Vec::from_iter(table.columns.iter().map(|column| &column.name))
        );
        for row in table.rows {
            let is_masked = |count| (1..min_cell_count.unwrap_or(0)).contains(count);
            if is_masked(&row.selection_count) {
                continue;
            }
            match row.record_counts.iter().any(is_masked) {
                true => println!("masked"),
                false => {
                    println!("{:?}", Vec::from_iter(row.cells.iter().map(ToString::to_string)))
                }
            }
        }
        println!("Coverage    {} of owners, {} of rows", coverage[0], coverage[1]);
        println!("Excluded    {excluded:?}");
        println!("Assurance   {assurance}, over {} owners", included.len());
    }
}
