//! Prints an answer's rows together with its checkpoint, coverage and exclusions.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};

use chrono::DateTime;
use vfq_client::{Basis, Coverage, CoverageScope, Report};
use vfq_core::query::Term;
use vfq_core::table::{Cell, ResultTable};

use super::{Field, Format, Grid, escape_for_terminal, write_json};

/// The width of the longest histogram bar, in characters.
const BAR_WIDTH: f64 = 30.0;
/// Blocks of 0 to 7 eighths of a character.
const PARTIAL_BLOCKS: [&str; 8] = ["", "▏", "▎", "▍", "▌", "▋", "▊", "▉"];

/// The output flags of `query` and `verify`.
#[derive(Default, clap::Args)]
pub struct AnswerOutput {
    /// With csv, the checkpoint, coverage and exclusions go to standard error
    #[arg(long, value_enum, default_value_t)]
    pub format: Format,
    /// Mask counts, sums and averages of 1 to N-1 records
    #[arg(long, value_name = "N")]
    pub min_cell_count: Option<u64>,
}

impl AnswerOutput {
    /// Prints `reports`. `tables` supplies their column types, and is empty for a refusal.
    pub fn print_reports(&self, reports: &[Report], tables: &[ResultTable]) -> io::Result<()> {
        let mut output = BufWriter::new(io::stdout().lock());
        match (self.format, reports) {
            (Format::Json, [report]) => write_json(report, &mut output)?,
            (Format::Json, _) => write_json(&reports, &mut output)?,
            _ => {
                for (index, report) in reports.iter().enumerate() {
                    if index > 0 {
                        writeln!(output)?;
                    }
                    self.write_report(report, tables.get(index), &mut output)?;
                }
            }
        }
        output.flush()
    }

    fn write_report(
        &self,
        report: &Report,
        table: Option<&ResultTable>,
        output: &mut impl Write,
    ) -> io::Result<()> {
        if self.format == Format::Csv {
            if table.is_some() {
                build_grid(report).write_csv(output)?;
            }
            output.flush()?;
            return write_summary(report, &mut io::stderr().lock());
        }
        if let Some(table) = table {
            let mut grid = build_grid(report);
            for &(row, column) in report.masking.iter().flat_map(|masking| &masking.cells) {
                grid.rows[row][column] = Field::number("*");
            }
            add_bars(&mut grid, report, table);
            grid.write_table(output)?;
            writeln!(output)?;
        }
        write_summary(report, output)
    }
}

fn build_grid(report: &Report) -> Grid {
    let convert_cell = |cell: &Cell| match cell {
        Cell::Null => Field::Null,
        Cell::Integer(_) | Cell::Decimal { .. } | Cell::Float(_) => Field::number(cell),
        Cell::Text(_) | Cell::Date(_) | Cell::Boolean(_) => Field::text(cell),
    };
    let rows = report.rows.iter().flatten().map(|row| row.iter().map(convert_cell).collect());
    Grid { column_names: report.columns.clone().unwrap_or_default(), rows: rows.collect() }
}

/// Adds a bar for the first count or sum, if there are several rows and none is negative.
fn add_bars(grid: &mut Grid, report: &Report, table: &ResultTable) {
    let is_additive = |term| matches!(term, Term::CountRows | Term::Count(_) | Term::Sum(_));
    let Some(index) = table.columns.iter().position(|column| is_additive(column.term)) else {
        return;
    };
    // The values come from `report`, so that a masked cell has no bar.
    let values: Vec<_> =
        report.rows.iter().flatten().map(|row| row[index].to_float().unwrap_or(0.0)).collect();
    let max_value = values.iter().copied().fold(0.0, f64::max);
    if values.len() < 2 || max_value == 0.0 || values.iter().any(|&value| value < 0.0) {
        return;
    }
    grid.column_names.push(String::new());
    for (row, value) in grid.rows.iter_mut().zip(values) {
        let eighths = (value / max_value * BAR_WIDTH * 8.0).round() as usize;
        row.push(Field::Text("█".repeat(eighths / 8) + PARTIAL_BLOCKS[eighths % 8]));
    }
}

fn write_summary(report: &Report, output: &mut impl Write) -> io::Result<()> {
    let mut write_line =
        |label: &str, text: String| writeln!(output, "{label:<11} {}", escape_for_terminal(&text));
    let Report { checkpoint, stats, .. } = report;
    let time = DateTime::from_timestamp((checkpoint.timestamp_ms / 1000) as i64, 0);
    let time = time.unwrap_or_default();
    write_line(
        "Checkpoint",
        format!("size {}, root {}, {time}", checkpoint.size, checkpoint.root),
    )?;
    let scope = match report.coverage_scope {
        CoverageScope::All => "",
        CoverageScope::Holders => ", among the owners that hold the attributes",
    };
    write_line("Coverage", format!("{}{scope}", report.coverage))?;
    if report.coverage.owners < 1.0 {
        write_line("", describe_groups("region", &report.coverage_by_region))?;
        write_line("", describe_groups("kind", &report.coverage_by_kind))?;
    }
    for (index, text) in describe_exclusions(report).into_iter().enumerate() {
        write_line(if index == 0 { "Excluded" } else { "" }, text)?;
    }
    for (name, row_count) in report.predating_rows.iter().filter(|(_, count)| **count > 0) {
        write_line("Note", format!("{row_count} covered rows predate {name} and hold NULL in it"))?;
    }
    if let Some(masking) = &report.masking {
        let (cell_count, limit) = (masking.cells.len(), masking.min_cell_count);
        write_line("Masked", format!("cells of fewer than {limit} records: {cell_count}"))?;
    }
    if let Some(owners) = &report.discredited {
        let ids: Vec<_> = owners.iter().map(|owner| owner.owner_id.0).collect();
        write_line("Fraud", format!("included owners discredited since: {}", format_ids(&ids)))?;
    }
    if report.rows.is_some() {
        write_line("Basis", describe_basis(report.basis).to_owned())?;
        let (size_kb, time_ms) = (stats.answer_bytes as f64 / 1e3, stats.verify_ms);
        write_line("Verified", format!("{size_kb:.1} kB of proofs in {time_ms:.1} ms"))?;
    }
    Ok(())
}

fn describe_groups(key_name: &str, groups: &BTreeMap<String, Coverage>) -> String {
    let parts = groups.iter().map(|(name, Coverage { included, in_scope, .. })| {
        format!("{name} {}/{}", included.owner_count, in_scope.owner_count)
    });
    format!("by {key_name}: {}", parts.collect::<Vec<_>>().join(", "))
}

fn describe_exclusions(report: &Report) -> Vec<String> {
    let mut ids_by_reason = BTreeMap::<_, Vec<_>>::new();
    for owner in &report.excluded {
        let source = if owner.reason_verified { "verified" } else { "reported" };
        ids_by_reason.entry((&owner.reason, source)).or_default().push(owner.owner_id.0);
    }
    let mut lines: Vec<_> = (ids_by_reason.iter())
        .map(|((reason, source), ids)| format!("{reason} ({source}): {}", format_ids(ids)))
        .collect();
    lines.push(match report.max_excluded_count {
        _ if lines.is_empty() => "none".to_owned(),
        row_count => format!("these owners could add at most {row_count} to a count"),
    });
    lines
}

/// Lists the ascending `ids`, with runs written as ranges.
fn format_ids(ids: &[u32]) -> String {
    let runs = ids.chunk_by(|left, right| left + 1 == *right).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    runs.reduce(|list, run| list + ", " + &run).unwrap_or_else(|| "none".to_owned())
}

fn describe_basis(basis: Basis) -> &'static str {
    match basis {
        Basis::Standing => "standing views",
        Basis::OnDemand => "on-demand view, not cross-checked",
        Basis::OnDemandBounded => "on-demand view, within the bounds of standing views",
        Basis::OnDemandExact => "on-demand view, equal to standing views",
    }
}
