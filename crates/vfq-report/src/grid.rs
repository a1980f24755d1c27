//! Formats rows as an aligned table or as CSV.
//!
//! Owners choose names and category values. Such text must stay text: it may neither control a
//! terminal nor become a formula in a spreadsheet.

use std::borrow::Cow;

use unicode_width::UnicodeWidthStr;
use vfq_plan::table::Cell;

/// One value of a [`Grid`].
#[derive(Debug, Clone, PartialEq)]
pub enum Field {
    /// NULL.
    Null,
    /// A number that this program formatted. It is aligned right and never escaped.
    Number(String),
    /// Text from any source.
    Text(String),
}

impl Field {
    /// Creates a [`Self::Number`] that shows `value`.
    pub fn number(value: impl ToString) -> Self {
        Self::Number(value.to_string())
    }

    /// Creates a [`Self::Text`] that shows `value`.
    pub fn text(value: impl ToString) -> Self {
        Self::Text(value.to_string())
    }
}

/// Rows with one field for each of `column_names`.
pub struct Grid {
    /// The headings.
    pub column_names: Vec<String>,
    /// The rows.
    pub rows: Vec<Vec<Field>>,
}

impl Grid {
    pub(super) fn from_cells<'a>(names: impl Iterator<Item = &'a str>, rows: &[Vec<Cell>]) -> Self {
        let convert_cell = |cell: &Cell| match cell {
            Cell::Null => Field::Null,
            Cell::Integer(_) | Cell::Decimal { .. } | Cell::Float(_) => Field::number(cell),
            Cell::Text(_) | Cell::Date(_) | Cell::Boolean(_) => Field::text(cell),
        };
        let rows = rows.iter().map(|row| row.iter().map(convert_cell).collect());
        Self { column_names: names.map(str::to_owned).collect(), rows: rows.collect() }
    }

    /// Returns an aligned table for a terminal.
    pub fn format_table(&self) -> String {
        let mut lines = vec![String::new(); self.rows.len() + 2];
        for (index, name) in self.column_names.iter().enumerate() {
            let fields = self.rows.iter().map(|row| &row[index]);
            let is_numeric = fields.clone().any(|field| matches!(field, Field::Number(_)));
            let mut texts = vec![escape_for_terminal(name)];
            texts.extend(fields.map(|field| match field {
                Field::Null => "NULL".to_owned(),
                Field::Number(text) | Field::Text(text) => escape_for_terminal(text),
            }));
            let width = texts.iter().map(|text| text.width()).max().unwrap_or(0);
            texts.insert(1, if name.is_empty() { String::new() } else { "-".repeat(width) });
            for (line, text) in lines.iter_mut().zip(texts) {
                let padding = " ".repeat(width - text.width());
                line.extend(if is_numeric { [padding, text] } else { [text, padding] });
                line.push_str("  ");
            }
        }
        lines.iter().flat_map(|line| [line.trim_end(), "\n"]).collect()
    }

    /// Returns CSV with a header row.
    pub fn format_csv(&self) -> String {
        let mut bytes = Vec::new();
        self.write_csv(&mut bytes).expect("each row has one field for each column");
        String::from_utf8(bytes).expect("each field is UTF-8")
    }

    fn write_csv(&self, output: &mut Vec<u8>) -> csv::Result<()> {
        let mut writer = csv::Writer::from_writer(output);
        let names = self.column_names.iter();
        writer.write_record(names.map(|name| escape_for_spreadsheet(name).into_owned()))?;
        for row in &self.rows {
            writer.write_record(row.iter().map(|field| match field {
                Field::Null => String::new(),
                Field::Number(text) => text.clone(),
                Field::Text(text) => escape_for_spreadsheet(text).into_owned(),
            }))?;
        }
        Ok(writer.flush()?)
    }
}

/// Replaces control characters, line separators and bidirectional overrides by `\u{…}`.
pub fn escape_for_terminal(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let changes_layout = matches!(
            character,
            '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'
        );
        if character.is_control() || changes_layout {
            escaped.extend(character.escape_unicode());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate.
pub fn escape_for_spreadsheet(text: &str) -> Cow<'_, str> {
    if text.trim_start().starts_with(['=', '+', '-', '@']) {
        format!("'{text}").into()
    } else {
        text.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_grid(rows: Vec<Vec<Field>>) -> Grid {
        Grid { column_names: vec!["name".into(), "n".into()], rows }
    }

    #[test]
    fn aligns_wide_characters_and_numbers() {
        let rows = vec![
            vec![Field::text("診療所"), Field::number(5)],
            vec![Field::Null, Field::number(-120)],
        ];
        let expected = "name       n\n------  ----\n診療所     5\nNULL    -120\n";
        assert_eq!(build_grid(rows).format_table(), expected);
    }

    #[test]
    fn keeps_text_from_controlling_the_terminal() {
        assert_eq!(escape_for_terminal("é\x1b[2J\u{202e}\n"), r"é\u{1b}[2J\u{202e}\u{a}");
    }

    #[test]
    fn keeps_text_from_becoming_a_formula_but_leaves_negative_numbers() {
        let rows = vec![
            vec![Field::text("=SUM(1,2)"), Field::number("-1.50")],
            vec![Field::text(" @x"), Field::Null],
        ];
        assert_eq!(build_grid(rows).format_csv(), "name,n\n\"'=SUM(1,2)\",-1.50\n' @x,\n");
    }
}
