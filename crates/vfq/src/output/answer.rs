//! Prints an answer's rows together with its checkpoint, coverage and exclusions.

use std::io::{self, BufWriter, Write};

use vfq_report::Report;
use vfq_report::escape_for_terminal;

use super::{Format, write_json};

/// The output flags of `query` and `verify`.
#[derive(Default, clap::Args)]
pub struct AnswerOutput {
    /// With csv, the checkpoint, coverage and exclusions go to standard error
    #[arg(long, value_enum, default_value_t)]
    pub format: Format,
    /// Mask values that rest on 1 to N-1 records
    #[arg(long, value_name = "N")]
    pub min_cell_count: Option<u64>,
    /// Whether each summary starts with its statement. JSON always includes the statement.
    #[arg(skip)]
    pub shows_statement: bool,
}

impl AnswerOutput {
    pub fn print_reports(&self, reports: &[Report]) -> io::Result<()> {
        let mut output = BufWriter::new(io::stdout().lock());
        match (self.format, reports) {
            (Format::Json, [report]) => write_json(report, &mut output)?,
            (Format::Json, _) => write_json(&reports, &mut output)?,
            _ => {
                for (index, report) in reports.iter().enumerate() {
                    if index > 0 {
                        writeln!(output)?;
                    }
                    self.write_report(report, &mut output)?;
                }
            }
        }
        output.flush()?;
        // The other formats have them in the summary.
        if self.format == Format::Json {
            for warning in reports.iter().flat_map(|report| &report.warnings) {
                writeln!(io::stderr(), "warning: {}", escape_for_terminal(warning))?;
            }
        }
        Ok(())
    }

    fn write_report(&self, report: &Report, output: &mut impl Write) -> io::Result<()> {
        let statement =
            if self.shows_statement { format_statement(&report.sql) } else { String::new() };
        let summary = statement + &report.format_summary();
        if self.format == Format::Csv {
            if let Some(table) = &report.table {
                write!(output, "{}", table.format_csv())?;
            }
            output.flush()?;
            return write!(io::stderr(), "{summary}");
        }
        if let Some(table) = &report.table {
            writeln!(output, "{}", table.format_table())?;
        }
        write!(output, "{summary}")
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
