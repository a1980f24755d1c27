//! Prints answers and listings for people and for programs.

mod answer;

use std::io::{self, BufWriter, Write};

use anyhow::anyhow;
use serde::Serialize;
use vfq_client::QueryError;
pub use vfq_client::report::escape_for_terminal;
use vfq_client::report::{Field, Grid};

pub use self::answer::AnswerOutput;
use crate::exit::Failure;

const MAX_TABLE_TEXT_CHARACTERS: usize = 240;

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

/// Converts `error`, adding an excerpt of the statement if the error has a position in it.
pub fn locate_sql_error(error: QueryError) -> Failure {
    match error {
        QueryError::Sql { .. } => Failure::usage(anyhow!(error.format_with_excerpt())),
        _ => error.into(),
    }
}
