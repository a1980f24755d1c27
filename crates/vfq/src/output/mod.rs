//! Prints answers and listings for people and for programs.

mod answer;
mod progress;

use std::fmt::Display;
use std::io::{self, BufWriter, Write};

use serde::Serialize;
use vfq_report::{Field, Grid};

pub use vfq_report::escape_for_terminal;

pub use self::answer::AnswerOutput;
pub use self::progress::{ProgressDisplay, replace_terminal_line};

const MAX_TABLE_TEXT_CHARACTERS: usize = 240;

/// The format of an answer or a listing.
#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Format {
    #[default]
    Table,
    Csv,
    Json,
}

impl Format {
    /// Shortens a long `text` for a table. The other formats keep all of it.
    pub fn abbreviate_text(self, text: String) -> String {
        match text.char_indices().nth(MAX_TABLE_TEXT_CHARACTERS) {
            Some((offset, _)) if self == Self::Table => format!("{}...", &text[..offset]),
            _ => text,
        }
    }
}

/// The format of a report whose structure does not fit CSV.
#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum ReportFormat {
    #[default]
    Table,
    Json,
}

impl ReportFormat {
    /// Prints `table`, or else `json`, which has the same content.
    pub fn print_report(self, table: impl Display, json: &impl Serialize) -> io::Result<()> {
        let text = match self {
            Self::Table => table.to_string(),
            Self::Json => serde_json::to_string_pretty(json)?,
        };
        writeln!(io::stdout(), "{}", text.trim_end())
    }
}

/// Prints `message`, which can quote text from coordinators and from files, to standard error.
/// A failed write is ignored, so that it changes neither the command's result nor its exit code.
pub fn print_diagnostic(message: impl Display) {
    for line in message.to_string().lines() {
        let _ = writeln!(io::stderr(), "{}", escape_for_terminal(line));
    }
}

/// Prints `items`, which serialize as flat objects with the members `column_names`.
pub fn print_listing(
    column_names: &[&str],
    items: &[serde_json::Value],
    format: Format,
) -> io::Result<()> {
    let convert_value = |value: &serde_json::Value| match value {
        serde_json::Value::Null => Field::Null,
        serde_json::Value::String(text) => Field::text(text),
        other => Field::number(other),
    };
    let convert_item = |item: &serde_json::Value| {
        column_names.iter().map(|name| convert_value(&item[name])).collect()
    };
    let grid = Grid {
        column_names: column_names.iter().map(|&name| name.to_owned()).collect(),
        rows: items.iter().map(convert_item).collect(),
    };
    print_grid(&grid, &items, format)
}

/// Prints `grid` as a table or as CSV, or else `json`, which has the same content.
pub fn print_grid(grid: &Grid, json: &impl Serialize, format: Format) -> io::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    match format {
        Format::Table => write!(output, "{}", grid.format_table())?,
        Format::Csv => write!(output, "{}", grid.format_csv())?,
        Format::Json => write_json(json, &mut output)?,
    }
    output.flush()
}

pub fn write_json(value: &impl Serialize, output: &mut impl Write) -> io::Result<()> {
    serde_json::to_writer(&mut *output, value)?;
    writeln!(output)
}
