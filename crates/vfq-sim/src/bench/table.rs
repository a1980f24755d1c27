//! Prints a report as a table.

use std::collections::BTreeMap;
use std::fmt;

use super::report::{Report, Summary};

/// A heading, a number of decimal places and a value.
type Column = (&'static str, usize, fn(&Summary) -> f64);

const COLUMNS: &[Column] = &[
    ("sent", 0, |summary| summary.sent as f64),
    ("verified", 0, |summary| summary.verified as f64),
    ("refused", 0, |summary| summary.refused as f64),
    ("failed", 0, |summary| summary.failed as f64),
    ("p50 ms", 1, |summary| summary.p50_ms),
    ("p95 ms", 1, |summary| summary.p95_ms),
    ("p99 ms", 1, |summary| summary.p99_ms),
    ("% proofs", 1, |summary| summary.row_proof_share * 100.0),
    ("proof MB", 2, |summary| summary.bytes_mean / 1e6),
    ("verify ms", 2, |summary| summary.verify_cpu_ms_mean),
    ("coverage", 4, |summary| summary.coverage_mean),
];

/// Under overload, the percentiles of [`COLUMNS`] show only the timeout.
const OVERLOAD_COLUMNS: &[Column] = &[
    ("goodput", 1, |summary| summary.verified_per_second),
    ("p50 ms", 1, |summary| summary.verified_p50_ms),
    ("p99 ms", 1, |summary| summary.verified_p99_ms),
    ("overload", 0, |summary| summary.overloaded as f64),
    ("p50 ms", 1, |summary| summary.overloaded_p50_ms),
    ("p99 ms", 1, |summary| summary.overloaded_p99_ms),
];

/// A row for each class, each shape and the total. Then a row for each interval of the standard
/// class, or of all queries if there is no such class. After any refusal for overload, a second
/// table separates the answers from those refusals.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_table(formatter, self, COLUMNS)?;
        if self.total.overloaded > 0 {
            writeln!(formatter)?;
            write_table(formatter, self, OVERLOAD_COLUMNS)?;
        }
        for (message, count) in &self.errors {
            writeln!(formatter, "{count} failed: {message}")?;
        }
        write!(
            formatter,
            "{:.1} queries/s. State sync per query: {:.3} MB, {:.2} ms. Healthy owners excluded: \
             {:.3}%. {} answers matched a row scan.",
            self.queries_per_second,
            self.total.sync_bytes_mean / 1e6,
            self.total.sync_cpu_ms_mean,
            self.total.healthy_excluded_mean * 100.0,
            self.checked_answers,
        )
    }
}

fn write_table(
    formatter: &mut fmt::Formatter<'_>,
    report: &Report,
    columns: &[Column],
) -> fmt::Result {
    write!(formatter, "{:20}", "class")?;
    columns.iter().try_for_each(|(heading, ..)| write!(formatter, "{heading:>10}"))?;
    writeln!(formatter)?;
    let mut write_row = |label: &str, summary: &Summary| {
        write!(formatter, "{:20}", label.escape_debug().to_string())?;
        for &(_, precision, get_value) in columns {
            write!(formatter, "{:10.precision$}", get_value(summary))?;
        }
        writeln!(formatter)
    };
    let labeled: BTreeMap<_, _> = report.classes.iter().chain(&report.shapes).collect();
    labeled.into_iter().try_for_each(|(label, summary)| write_row(label, summary))?;
    write_row("total", &report.total)?;
    for interval in report.timeline.iter().filter(|_| report.timeline.len() > 1) {
        let standard = interval.classes.get("standard").map(|summary| ("standard", summary));
        let (label, summary) = standard.unwrap_or(("total", &interval.total));
        write_row(&format!("{label} at {} s", interval.first_second), summary)?;
    }
    Ok(())
}
