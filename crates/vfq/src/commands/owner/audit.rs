//! `vfq owner audit`.

use anyhow::anyhow;
use vfq_owner::{AuditReport, audit_owner};

use super::{ReportArguments, classify_error};
use crate::exit::{CommandResult, Failure, FailureKind};

pub async fn run_audit(arguments: &ReportArguments) -> CommandResult {
    let report = audit_owner(arguments.config.read()?, None).await.map_err(classify_error)?;
    let AuditReport { checkpoint_size, root, findings } = &report;
    let subject =
        format!("version {} of owner {} in checkpoint {checkpoint_size}", root.version, root.owner);
    let table = match findings.is_empty() {
        true => format!(
            "{subject} passed: its row log and row commitment match the {} stored rows",
            root.row_count
        ),
        false => findings.iter().map(|finding| format!("{finding}\n")).collect(),
    };
    arguments.format.print_report(table, &report)?;
    if !findings.is_empty() {
        return Err(Failure::new(FailureKind::Verification, anyhow!("{subject} failed the audit")));
    }
    Ok(())
}
