//! Prints the rows of a data file as an owner with the base schema would store them.

use std::fs::File;
use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use vfq_core::base_schema::build_base_schema;
use vfq_core::ids::AttributeId;
use vfq_ingest::{FingerprintKey, IngestOptions, RowReader};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: IngestOptions,
    /// Print only the row count and the time to read the file
    #[arg(long)]
    count: bool,
    data_file: PathBuf,
}

fn main() -> anyhow::Result<()> {
    let Arguments { options, count: is_counting, data_file } = Arguments::parse();
    let attributes = Vec::from_iter((0..).map(AttributeId).zip(build_base_schema()));
    let start_time = Instant::now();
    let key = FingerprintKey([0; _]);
    let mut reader = RowReader::from_file(File::open(data_file)?, &attributes, &options, key)?;
    let mut row_count = 0;
    for batch in &mut reader {
        let batch = batch?.rows;
        row_count += batch.row_count;
        for row_index in (0..batch.row_count).filter(|_| !is_counting) {
            let fields = attributes.iter().map(|(id, attribute)| {
                attribute.value_type.format_value(&batch.get_value(*id, row_index))
            });
            println!("{}", fields.collect::<Vec<_>>().join("\t"));
        }
    }
    reader.format_notices().iter().for_each(|notice| eprintln!("{notice}"));
    if is_counting {
        println!("{row_count} rows in {:.6} s", start_time.elapsed().as_secs_f64());
    }
    Ok(())
}
