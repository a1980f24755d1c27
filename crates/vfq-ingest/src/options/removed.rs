//! Flags and mapping keys of earlier releases. Each is an error that names its replacement.

const REPEATED_ROWS: &str = "the option was removed. Declare what the file is with --mode, or with \
    mode in the mapping: append if all its rows are new records; replace, with --as-of and any \
    --from and --to, if it is a growing or overlapping export";
const CHANGED_ROWS: &str = "the option was removed. To apply changed records, pass --mode upsert \
    with --id-column and --as-of, or set mode = \"upsert\" in the mapping";
const UNCERTAIN_ROWS: &str = "the option was removed, since no row is guessed to be a repeat. \
    Declare what the file is with --mode, and accept a refused plan with --confirm CODE";
const INDEPENDENT_SOURCE: &str = "the option was removed. Classify the rows that have no source \
    once, with vfq owner assign, and accept a new source's first load with --confirm CODE";

/// Each removed mapping key, and its error message.
pub(super) const REMOVED_KEYS: [(&str, &str); 4] = [
    ("repeated_rows", REPEATED_ROWS),
    ("changed_rows", CHANGED_ROWS),
    ("uncertain_rows", UNCERTAIN_ROWS),
    ("independent_source", INDEPENDENT_SOURCE),
];

/// Flags whose parsers always fail.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
pub struct RemovedFlags {
    #[arg(long, hide = true, value_parser = reject_with(REPEATED_ROWS))]
    repeated_rows: Option<String>,
    #[arg(long, hide = true, value_parser = reject_with(CHANGED_ROWS))]
    changed_rows: Option<String>,
    #[arg(long, hide = true, value_parser = reject_with(UNCERTAIN_ROWS))]
    uncertain_rows: Option<String>,
    #[arg(long, hide = true, value_parser = reject_with(INDEPENDENT_SOURCE))]
    #[arg(num_args = 0, default_missing_value = "true")]
    independent_source: Option<String>,
}

fn reject_with(message: &'static str) -> impl Fn(&str) -> Result<String, &'static str> + Clone {
    move |_| Err(message)
}
