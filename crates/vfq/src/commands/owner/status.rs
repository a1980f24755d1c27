//! `vfq owner status`.

use std::fmt::{self, Write};

use vfq_owner::{CertificationStatus, FileReport, Status};

use super::loads::{format_mode, format_source, format_time};
use super::{ReportArguments, classify_error};
use crate::exit::CommandResult;
use crate::output::escape_for_terminal;

pub async fn print_status(arguments: ReportArguments) -> CommandResult {
    let mut client = arguments.config.connect_to_owner().await?;
    let status = client.get_status().await.map_err(classify_error)?;
    let table = fmt::from_fn(|formatter| write_status(formatter, &status));
    Ok(arguments.format.print_report(table, &status)?)
}

fn write_status(output: &mut impl Write, status: &Status) -> fmt::Result {
    let state = match (&status.row_loss, status.registry_status) {
        (Some(loss), _) => format!("not answering: {loss}"),
        (None, None) => "waiting for a fresh checkpoint".to_owned(),
        (None, Some(_)) if status.wait_reason.is_some() && !status.is_ready => "waiting".to_owned(),
        (None, Some(_)) if status.publication_error.is_some() => "cannot publish".to_owned(),
        (None, Some(_)) if !status.is_ready => "indexing or publishing its rows".to_owned(),
        (None, Some(registry_status)) => format!("ready (registry status: {registry_status:?})"),
    };
    writeln!(output, "owner        {}", status.owner_id)?;
    writeln!(output, "state        {state}")?;
    writeln!(
        output,
        "version      {} ({} retained)",
        status.version, status.retained_version_count
    )?;
    writeln!(
        output,
        "rows         {} committed, {} unpublished",
        status.committed_row_count,
        status.count_unpublished_rows()
    )?;
    writeln!(
        output,
        "retractions  {} committed, {} not yet compacted, {} left in the quota",
        status.committed_retraction_count,
        status.pending_retraction_count,
        status.retractable_row_count
    )?;
    for pin in &status.pins {
        let [memory_mb, disk_mb] = [pin.memory_bytes, pin.disk_bytes].map(|size| size as f64 / 1e6);
        let state = match (&pin.error, pin.is_loaded) {
            (Some(error), _) => format!("cannot answer: {}", escape_for_terminal(error)),
            (None, true) => format!("{memory_mb:.1} MB in memory, {disk_mb:.1} MB on disk"),
            (None, false) => "not loaded".to_owned(),
        };
        writeln!(
            output,
            "pin          {}: version {}, {} rows, delays the erasure of {} rows; {state}",
            pin.name, pin.version, pin.row_count, pin.retained_row_count
        )?;
    }
    if let Some(reason) = status.wait_reason {
        writeln!(output, "waiting      {reason}")?;
    }
    let CertificationStatus { certifier_count, due_period_count, proved_period_count, .. } =
        status.certification;
    if certifier_count > 0 || proved_period_count > 0 {
        writeln!(
            output,
            "periods      {proved_period_count} proved, {due_period_count} due at {certifier_count} certifiers"
        )?;
    }
    if let Some(error) = &status.certification.error {
        writeln!(output, "certificate  {}", escape_for_terminal(error))?;
    }
    for load in &status.last_loads {
        let source = format_source(load.source.as_deref().unwrap_or_default());
        let (number, mode, name) =
            (load.number, format_mode(load), escape_for_terminal(&load.name));
        write!(output, "last load    {source}: load {number}, {mode} of {name}")?;
        let stored_at_us = load.stored_at_ms.map(|time_ms| (time_ms / 1_000 * 1_000_000) as i64);
        for (label, time_us) in [("as of", load.as_of_us), ("stored at", stored_at_us)] {
            time_us
                .iter()
                .try_for_each(|&time_us| write!(output, ", {label} {}", format_time(time_us)))?;
        }
        writeln!(output, "{}", if load.is_undone { ", undone" } else { "" })?;
    }
    for FileReport { directory, refused, ignored } in &status.file_reports {
        for (name, reason) in refused {
            writeln!(
                output,
                "refused      {}",
                escape_for_terminal(&format!("{directory}/{name}: {reason}"))
            )?;
        }
        for name in ignored {
            writeln!(
                output,
                "ignored      {}",
                escape_for_terminal(&format!("{directory}/{name}"))
            )?;
        }
    }
    for coordinator in &status.coordinators {
        let state = if coordinator.is_connected { "connected" } else { "connecting" };
        writeln!(
            output,
            "coordinator  {}: {}",
            coordinator.address,
            escape_for_terminal(coordinator.error.as_deref().unwrap_or(state))
        )?;
    }
    status
        .last_error
        .iter()
        .try_for_each(|error| writeln!(output, "last error   {}", escape_for_terminal(error)))
}
