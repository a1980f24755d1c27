//! Answers, refusals and listings as every interface presents them: JSON, tables and CSV.

mod excerpt;
mod grid;
mod listing;
mod pins;
mod summary;
mod table;
pub mod third_party;
mod warnings;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};
use vfq_client::{Answer, AnswerStats, Assurance, Basis, Coverage, CoverageScope, QueryError};
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::OwnerId;
use vfq_core::schema::{PATIENT_KEY_NAME, find_patient_key};
use vfq_verify::VerifiedState;
use vfq_verify::answer::{
    AnswerSummary, ExclusionReason, Finality, ReportedReason, StatementSummary,
};

pub use self::excerpt::format_with_excerpt;
pub use self::grid::{Field, Grid, escape_for_spreadsheet, escape_for_terminal};
pub use self::listing::{Listing, list_attributes, list_owners, list_table_columns};
pub use self::pins::{PinReport, list_pins, read_included_owners};
pub use self::table::{CLAIM_LABEL, Masking, ReportTable};

/// The warning for a `min_cell_count` that was added after the query, in a network with patient keys.
const LATE_MASK_WARNING: &str = "every value is masked, because the statement ran without the \
    mask and its records can all be one patient's: run it again with the mask";
/// The same for a statement with a sum, if its other values can be shown.
const LATE_SUM_MASK_WARNING: &str = "a sum or a mean is masked unless it must have enough values \
    other than 0, because the statement ran without the mask: run it again with the mask";
/// The warning for a mask on a statement that selects rows by their values.
const SELECTION_WARNING: &str = "the mask omits any row that HAVING or an outer WHERE or GROUP BY selects by a value that it would mask";

/// One statement's answer or refusal. `docs/querying.md` describes the fields.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the fields are the documented JSON members")]
pub struct Report {
    pub sql: String,
    pub min_coverage: f64,
    pub coverage_scope: CoverageScope,
    pub basis: Basis,
    pub assurance: Assurance,
    /// For a Certified result, whether it differs from the Committed one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub values_changed: Option<bool>,
    pub max_unproved_share: f64,
    /// For a saved answer, the name of the analyst who signed it. Format version 1 has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub saved_by: Option<Option<String>>,
    /// The result. A refusal has none.
    #[serde(flatten)]
    pub table: Option<ReportTable>,
    pub checkpoint: CheckpointReport,
    /// The pin of a historical answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pin: Option<PinReport>,
    pub coverage: Coverage,
    pub coverage_by_region: BTreeMap<String, Coverage>,
    pub coverage_by_kind: BTreeMap<String, Coverage>,
    pub max_excluded_count: u64,
    pub predating_rows: BTreeMap<String, u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub patients: Option<PatientReport>,
    pub included: IncludedOwners,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub partly_proved: Vec<OwnerId>,
    pub excluded: Vec<ExcludedOwner>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub discredited: Option<Vec<DiscreditedOwner>>,
    /// The included owners that have been reset since, if a later state was checked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reset_since: Option<Vec<OwnerId>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    pub stats: StatsReport,
    /// Whether the statement has `GROUP BY owner_id`, so that only totals over owners are bounded.
    #[serde(skip)]
    is_grouped_by_owner: bool,
    #[serde(skip)]
    has_outer_select: bool,
    #[serde(skip)]
    finality: Option<Finality>,
}

impl Report {
    /// Records the result of `VerifiedAnswer::list_reset_owners`, and warns of those that this
    /// statement includes.
    pub fn add_reset_owners(&mut self, owners: &[OwnerId]) {
        let is_included = |owner: &OwnerId| self.included.owners.binary_search(owner).is_ok();
        let owners = Vec::from_iter(owners.iter().copied().filter(is_included));
        if !owners.is_empty() {
            self.warnings.push(format!(
                "included owners reset since, which withdraws the rows that this answer counts: {}",
                summary::format_ids(&Vec::from_iter(owners.iter().map(|owner| owner.0)))
            ));
        }
        self.reset_since = Some(owners);
    }
}

/// What the counts of a statement with the patient key mean.
#[derive(Debug, Clone, Serialize)]
pub struct PatientReport {
    /// Says that a person with records at several owners counts several times.
    pub note: &'static str,
    /// The matching rows without a patient key. It is unknown for a cohort, or if it is masked.
    pub unkeyed_rows: Option<u64>,
}

impl std::fmt::Display for PatientReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.note)?;
        match self.unkeyed_rows {
            Some(count @ 1..) => write!(
                formatter,
                "; {count} matching rows have no patient_id, and count as no patient"
            ),
            _ => Ok(()),
        }
    }
}

/// The checkpoint of an answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are the documented JSON members")]
pub struct CheckpointReport {
    pub size: u64,
    pub root: String,
    pub timestamp_ms: u64,
}

/// The owners that a result counts. Their roots are hashed only when they are listed.
#[derive(Debug, Clone)]
pub struct IncludedOwners {
    state: VerifiedState,
    owners: Vec<OwnerId>,
    /// Those of `owners` that have a row proof, ascending.
    proved: Vec<OwnerId>,
}

/// An owner that a statement selects but that its result does not count.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the fields are the documented JSON members")]
pub struct ExcludedOwner {
    pub owner_id: OwnerId,
    pub reason: String,
    pub reason_verified: bool,
    pub row_count: u64,
    pub kind: String,
    pub region: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub claimed_count: Option<u64>,
}

/// An included owner that a later fraud proof discredits.
#[derive(Debug, Clone, Serialize, thiserror::Error)]
#[error(
    "the answer includes owner {owner_id}, which the fraud proof at log index {log_index} has \
     since suspended"
)]
pub struct DiscreditedOwner {
    /// The owner.
    pub owner_id: OwnerId,
    /// The log index of the fraud proof.
    pub log_index: u64,
}

/// The cost of an answer.
#[derive(Debug, Clone, Serialize)]
#[allow(missing_docs, reason = "the fields are the documented JSON members")]
pub struct StatsReport {
    pub answer_bytes: u64,
    pub verify_ms: f64,
    pub latency_ms: f64,
}

impl Serialize for IncludedOwners {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Without a `recent_retraction_count` of 0, old answers keep the JSON of their release.
        let mut listing = self.to_listing();
        for row in &mut listing.rows {
            row.pop_if(|cell| *cell == vfq_plan::table::Cell::Integer(0));
        }
        listing.serialize(serializer)
    }
}

/// Returns the included owners that a fraud proof in the `current` state discredits.
pub fn report_discredited_owners(
    answer: &Answer,
    current: &VerifiedState,
) -> Vec<DiscreditedOwner> {
    let owners = answer.list_discredited_owners(current).into_iter();
    owners.map(|(owner_id, log_index)| DiscreditedOwner { owner_id, log_index }).collect()
}

/// Returns one report for each statement. With `min_cell_count`, every count, sum and average
/// over at least one but fewer than that many records, or patients, is masked. A file can require a
/// greater count.
pub fn build_reports(answer: &Answer, min_cell_count: Option<u64>) -> Vec<Report> {
    let min_cell_count = min_cell_count.max(answer.min_cell_count());
    let mut reports = build_summary_reports(answer.summary(), &answer.stats, min_cell_count);
    let state = answer.summary().state.to_current();
    let author = answer.saved_by().and_then(|member| state.get_member(member));
    let has_patient_key = find_patient_key(answer.summary().state.catalog().attributes()).is_some();
    let results = answer.summary().statements.iter().zip(answer.tables());
    for (report, (statement, table)) in reports.iter_mut().zip(results) {
        report.saved_by =
            answer.is_saved().then(|| author.map(|record| record.enrollment.body.name.clone()));
        if let Some((patients, count)) = report.patients.as_mut().zip(table.unkeyed_row_count) {
            patients.unkeyed_rows =
                Some(count).filter(|&count| !table::is_masked(count, min_cell_count));
            // If no row lacks a key, the bound on those that predate it says nothing.
            report.predating_rows.retain(|name, _| name != PATIENT_KEY_NAME || count > 0);
        }
        report.table = Some(ReportTable::new(table, statement, min_cell_count, has_patient_key));
        if min_cell_count > Some(1) && has_patient_key && !table::counts_patients(statement) {
            report.warnings.push(LATE_MASK_WARNING.into());
        } else if min_cell_count > Some(1)
            && statement.statement.plan.lacks_nonzero_counts(&statement.query)
        {
            report.warnings.push(LATE_SUM_MASK_WARNING.into());
        }
        if min_cell_count > Some(1) && statement.query.selects_rows_by_value() {
            report.warnings.push(SELECTION_WARNING.into());
        }
    }
    reports
}

/// Returns the reports of a refusal for coverage, which have no `columns` and no `rows`.
pub fn build_refusal_reports(
    error: &QueryError,
    min_cell_count: Option<u64>,
) -> Option<Vec<Report>> {
    let QueryError::Refused { summary, stats } = error else { return None };
    Some(build_summary_reports(summary, stats, min_cell_count))
}

fn build_summary_reports(
    summary: &AnswerSummary,
    stats: &AnswerStats,
    min_cell_count: Option<u64>,
) -> Vec<Report> {
    let statements = summary.statements.iter();
    statements.map(|statement| build_report(summary, statement, stats, min_cell_count)).collect()
}

fn build_report(
    summary: &AnswerSummary,
    statement: &StatementSummary,
    stats: &AnswerStats,
    min_cell_count: Option<u64>,
) -> Report {
    let (state, owners) = (&summary.state, &statement.owners);
    let has_patient_key = find_patient_key(state.catalog().attributes()).is_some();
    let excluded = owners.excluded.iter().map(|exclusion| {
        let record =
            state.get_owner(exclusion.owner).expect("exclusions are derived from the state");
        ExcludedOwner {
            owner_id: exclusion.owner,
            reason: exclusion.reason.to_string(),
            reason_verified: exclusion.reason.is_verified(),
            row_count: exclusion.row_count,
            kind: record.enrollment.body.kind.to_string(),
            region: record.enrollment.body.region.to_string(),
            claimed_count: (statement.claimed_counts.get(&exclusion.owner).copied())
                .filter(|&count| !table::is_masked(count, min_cell_count))
                // Many records can be one patient's.
                .filter(|_| min_cell_count.is_none() || !has_patient_key),
        }
    });
    let announced = statement.attributes.iter().filter(|id| id.index() >= BASE_ATTRIBUTE_COUNT);
    let predating_rows = announced.map(|&id| {
        let name = state.catalog().attributes()[id.index()].name.clone();
        (name, owners.count_predating_rows(state, id))
    });
    let mut warnings = warnings::list_warnings(statement, state);
    let retracting = summary
        .retracting_owners
        .iter()
        .filter(|owner| owners.included.binary_search(owner).is_ok());
    let retracting_ids = Vec::from_iter(retracting.map(|owner| owner.0));
    if !retracting_ids.is_empty() {
        warnings.push(format!(
            "included owners retracted rows after an earlier attempt had shown them the statement: {}",
            summary::format_ids(&retracting_ids)
        ));
    }
    if statement.has_changed {
        let uncertified = ExclusionReason::Reported(ReportedReason::Uncertified);
        let ids = owners.excluded.iter().filter(|it| it.reason == uncertified).map(|it| it.owner.0);
        warnings.push(format!(
            "the values differ from the Committed answer, because {} not certified",
            match &Vec::from_iter(ids)[..] {
                [id] => format!("owner {id} was"),
                ids => format!("owners {} were", summary::format_ids(ids)),
            }
        ));
    }
    Report {
        values_changed: (statement.finality == Some(Finality::Certified))
            .then_some(statement.has_changed),
        finality: statement.finality,
        sql: statement.statement.sql.clone(),
        min_coverage: summary.policy.min_coverage,
        coverage_scope: summary.policy.scope,
        basis: statement.basis,
        assurance: statement.assurance(),
        max_unproved_share: summary.max_unproved_share,
        saved_by: None,
        table: None,
        checkpoint: CheckpointReport {
            size: state.checkpoint().size(),
            root: state.checkpoint().body().format_root(),
            timestamp_ms: state.seal().timestamp_ms,
        },
        pin: PinReport::new(state),
        coverage: owners.coverage,
        coverage_by_region: owners.compute_coverage_by(state, |owner| &owner.region),
        coverage_by_kind: owners.compute_coverage_by(state, |owner| &owner.kind),
        max_excluded_count: owners.count_excluded_rows(),
        predating_rows: predating_rows.collect(),
        patients: statement.query.patients.as_ref().map(|_| PatientReport {
            note: "patients are counted at each site, so a person with records at two owners counts twice",
            unkeyed_rows: None,
        }),
        included: IncludedOwners {
            state: state.clone(),
            owners: owners.included.clone(),
            proved: statement.proved.clone(),
        },
        partly_proved: statement.partly_proved.clone(),
        excluded: excluded.collect(),
        discredited: None,
        reset_since: None,
        is_grouped_by_owner: statement.query.find_owner_key().is_some(),
        has_outer_select: !statement.query.outer_selects.is_empty(),
        warnings,
        stats: StatsReport {
            answer_bytes: stats.answer_bytes,
            verify_ms: stats.verify_cpu_time.as_micros() as f64 / 1e3,
            latency_ms: stats.latency.as_micros() as f64 / 1e3,
        },
    }
}
