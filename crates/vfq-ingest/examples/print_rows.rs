//! Prints the rows of a CSV file as an owner with the base schema would store them.
//!
//! Usage: `print_rows FILE [--count]`. With `--count` it prints only the row count and throughput.

use std::process::ExitCode;
use std::time::Instant;

use vfq_core::base_schema::build_base_schema;
use vfq_core::ids::AttributeId;
use vfq_ingest::{IngestError, IngestOptions, read_file};

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let outcome = match &arguments[..] {
        [path] => print_rows(path, true).map_err(|error| error.to_string()),
        [path, flag] if flag == "--count" => {
            print_rows(path, false).map_err(|error| error.to_string())
        }
        _ => Err("usage: print_rows FILE [--count]".to_owned()),
    };
    outcome
        .inspect_err(|message| eprintln!("{message}"))
        .map_or(ExitCode::from(2), |()| ExitCode::SUCCESS)
}

fn print_rows(path: &str, should_print_values: bool) -> Result<(), IngestError> {
    let schema = build_base_schema();
    let attributes: Vec<_> = (0..).map(AttributeId).zip(&schema).collect();
    let start_time = Instant::now();
    let mut reader = read_file(path.as_ref(), &attributes, &IngestOptions::default())?;
    let mut row_count = 0;
    for batch in &mut reader {
        let batch = batch?;
        row_count += batch.row_count;
        for row_index in (0..batch.row_count).filter(|_| should_print_values) {
            let fields = batch.columns.iter().map(|(id, column)| {
                schema[id.index()].value_type.format_value(&column.get_value(row_index))
            });
            println!("{}", fields.collect::<Vec<_>>().join("\t"));
        }
    }
    reader.format_notices().iter().for_each(|notice| eprintln!("{notice}"));
    if !should_print_values {
        println!(
            "{row_count} rows, {:.0} rows/s",
            row_count as f64 / start_time.elapsed().as_secs_f64()
        );
    }
    Ok(())
}
