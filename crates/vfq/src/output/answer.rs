//! Prints an answer's rows together with its checkpoint, coverage and exclusions.

use std::io::{self, BufWriter, Write};

use serde::Serialize;
use vfq_report::Report;
use vfq_report::escape_for_terminal;
use vfq_report::third_party::VerifiedSummary;

use super::{Format, write_json};

/// The output flags of `query` and `verify`.
#[derive(Default, clap::Args)]
pub struct AnswerOutput {
    /// With csv, the checkpoint, coverage and exclusions go to standard error
    #[arg(long, value_enum, default_value_t)]
    pub format: Format,
    /// Mask values that rest on 1 to N-1 patients, or records without a patient_id
    #[arg(long, value_name = "N")]
    pub min_cell_count: Option<u64>,
    /// Whether each summary starts with its statement. JSON always includes the statement.
    #[arg(skip)]
    pub shows_statement: bool,
}

impl AnswerOutput {
    pub fn print_reports(&self, reports: &[Report]) -> io::Result<()> {
        self.print_results(reports, |index, is_csv| {
            let (report, table) = (&reports[index], reports[index].table.as_ref());
            let rows = table.map(|it| if is_csv { it.format_csv() } else { it.format_table() });
            (&report.sql, rows, report.format_summary())
        })?;
        // The other formats have them in the summary.
        if self.format == Format::Json {
            for warning in reports.iter().flat_map(|report| &report.warnings) {
                writeln!(io::stderr(), "warning: {}", escape_for_terminal(warning))?;
            }
        }
        Ok(())
    }

    pub fn print_summary(&self, verified: &VerifiedSummary) -> io::Result<()> {
        let tables = &verified.summary().tables;
        let json = Vec::from_iter(tables.iter().map(|table| verified.build_json(table)));
        self.print_results(&json, |index, is_csv| {
            let table = &tables[index];
            let rows = match is_csv {
                true => table.build_grid("NA").format_csv(),
                false => table.build_grid("*").format_table(),
            };
            (&table.sql, Some(rows), verified.format_summary(table))
        })
    }

    /// `format_result` returns the statement, the rows and the summary of the item of `json` at an
    /// index. Its second parameter selects CSV.
    fn print_results<'a>(
        &self,
        json: &[impl Serialize],
        format_result: impl Fn(usize, bool) -> (&'a String, Option<String>, String),
    ) -> io::Result<()> {
        let mut output = BufWriter::new(io::stdout().lock());
        match (self.format, json) {
            (Format::Json, [item]) => write_json(item, &mut output)?,
            (Format::Json, _) => write_json(&json, &mut output)?,
            _ => {
                for index in 0..json.len() {
                    if index > 0 {
                        writeln!(output)?;
                    }
                    let (sql, rows, summary) = format_result(index, self.format == Format::Csv);
                    let statement = self.shows_statement.then(|| format_statement(sql));
                    let summary = statement.unwrap_or_default() + &summary;
                    if self.format == Format::Csv {
                        write!(output, "{}", rows.unwrap_or_default())?;
                        output.flush()?;
                        write!(io::stderr(), "{summary}")?;
                    } else {
                        write!(output, "{}{summary}", rows.map_or(String::new(), |it| it + "\n"))?;
                    }
                }
            }
        }
        output.flush()
    }
}

/// Formats `sql` as lines of a summary. Its author may be hostile, so line breaks, which end
/// comments, are kept, and each further line is marked so that it cannot imitate the summary.
fn format_statement(sql: &str) -> String {
    let lines: Vec<_> =
        sql.trim().lines().map(|line| escape_for_terminal(&line.replace('\t', "    "))).collect();
    format!("Statement   {}\n", lines.join("\n          | "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statement_cannot_imitate_the_summary_or_control_the_terminal() {
        assert_eq!(
            format_statement("SELECT 1 /*\r\nExcluded    none\x1b[2K*/\n"),
            "Statement   SELECT 1 /*\n          | Excluded    none\\u{1b}[2K*/\n"
        );
    }
}
