//! Prints the rows of data files as an owner with the base schema would store them.

use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use vfq_core::base_schema::build_base_schema;
use vfq_core::ids::AttributeId;
use vfq_ingest::{IngestOptions, KeySecret, LoadInput, ReadSettings};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: IngestOptions,
    /// Print only the row count and the time to read the file
    #[arg(long)]
    count: bool,
    #[arg(required = true)]
    data_files: Vec<PathBuf>,
}

fn main() -> anyhow::Result<()> {
    let Arguments { options, count: is_counting, data_files } = Arguments::parse();
    let attributes = Vec::from_iter((0..).map(AttributeId).zip(build_base_schema()));
    let start_time = Instant::now();
    let settings = ReadSettings {
        attributes,
        options,
        key_secret: KeySecret([0; _]),
        is_released_source: false,
        has_legacy_rules: false,
    };
    let mut row_count = 0;
    let report = LoadInput::open(&data_files, None)?.read_batches(&settings, |_, batch| {
        let batch = batch.records.rows;
        row_count += batch.row_count;
        for row_index in (0..batch.row_count).filter(|_| !is_counting) {
            let fields = settings.attributes.iter().map(|(id, attribute)| {
                attribute.value_type.format_value(&batch.get_value(*id, row_index))
            });
            println!("{}", fields.collect::<Vec<_>>().join("\t"));
        }
        Ok(())
    })?;
    report.format_notices(false).iter().for_each(|notice| eprintln!("{notice}"));
    if is_counting {
        println!("{row_count} rows in {:.6} s", start_time.elapsed().as_secs_f64());
    }
    Ok(())
}
