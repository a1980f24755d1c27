//! `vfq owner audit`.

use std::io::{self, Write};

use anyhow::anyhow;
use vfq_owner::{AuditReport, audit_owner};

use super::{ReportArguments, ReportFormat, classify_error};
use crate::exit::{CommandResult, Failure, FailureKind};

pub async fn run_audit(arguments: &ReportArguments) -> CommandResult {
    let report = audit_owner(arguments.config.read()?, None).await.map_err(classify_error)?;
    let AuditReport { checkpoint_size, root, view_count, findings } = &report;
    let subject =
        format!("version {} of owner {} in checkpoint {checkpoint_size}", root.version, root.owner);
    match arguments.format {
        ReportFormat::Json => writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?,
        ReportFormat::Text if findings.is_empty() => writeln!(
            io::stdout(),
            "{subject} passed: its row log and {view_count} views match the {} stored rows",
            root.row_count
        )?,
        ReportFormat::Text => {
            findings.iter().try_for_each(|finding| writeln!(io::stdout(), "{finding}"))?
        }
    }
    if !findings.is_empty() {
        return Err(Failure::new(FailureKind::Verification, anyhow!("{subject} failed the audit")));
    }
    Ok(())
}
