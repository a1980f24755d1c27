//! Prints answers and listings for people and for programs.

mod answer;
mod grid;
mod sql_error;

use std::io::{self, BufWriter, Write};

use serde::Serialize;

pub use self::answer::AnswerOutput;
pub use self::grid::{Field, Grid, escape_for_terminal};
pub use self::sql_error::locate_sql_error;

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
    let mut output = BufWriter::new(io::stdout().lock());
    match format {
        Format::Table => grid.write_table(&mut output)?,
        Format::Csv => grid.write_csv(&mut output)?,
        Format::Json => write_json(&items, &mut output)?,
    }
    output.flush()
}

pub fn write_json(value: &impl Serialize, output: &mut impl Write) -> io::Result<()> {
    serde_json::to_writer(&mut *output, value)?;
    writeln!(output)
}
