//! The commit of a load: its checks, its plan, and then its writes.

use vfq_core::hash::hash_value;
use vfq_rows::RowBatch;

use super::StoreHost;
use super::guards::list_violations;
use super::history::History;
use super::input::{Input, LoadInput};
use super::key_aliases::select_key_forms;
use super::legacy_rules::{disregard_opt_outs, has_legacy_rules};
use super::lost_loads::find_spared_loads;
use super::opt_outs::encode_patient_entries;
use super::parts::{find_stored_parts, write_parts};
use super::patient_deletion::plan_patient_deletion;
use super::patient_keys::PatientColumn;
use super::repair::repeat_legacy_load;
use super::rules::{
    check_key_columns, check_order, check_undeclared_append, compute_identity, find_duplicate,
    find_watched_load,
};
use super::source_state::SourceState;
use super::spelling_guard::check_spellings;
use super::writing::{LoadWriter, write_added_records, write_changed_entries};
use crate::declaration::{CommitRequest, Declaration, LoadMode};
use crate::error::StoreError;
use crate::format::block::MAX_BLOCK_ROWS;
use crate::format::{DeclaredLoad, KeyStorage, LoadHeader, LoadKind, Source};
use crate::load::{LoadId, StoredLoad};
use crate::outcome::{LoadOutcome, Plan, Violation};
use crate::position::Position;
use crate::refusal::Refusal;

/// The hexadecimal digits of a confirm code.
const CONFIRM_CODE_LENGTH: usize = 12;

/// Compares `input` with the store, and stores the difference unless `request` or a guard forbids.
pub fn commit_load(
    host: &impl StoreHost,
    input: LoadInput,
    request: &CommitRequest,
) -> Result<LoadOutcome, StoreError> {
    let history = History::new(host.access_store(|store| store.create_snapshot()));
    let (mut input, input_entries) = input.finish();
    // Earlier releases stored identities without a key.
    let (mut request, unkeyed_id) = (request.clone(), request.input_id);
    if history.stored.loads.iter().all(|load| load.header.id != request.input_id) {
        request.input_id = request.input_id.apply_key(&input.hasher.derive_source_key());
    }
    let request = &request;
    if input.declaration.is_by_patient {
        return commit_patient_deletion(host, &history, &input, request);
    }
    let mut spared_loads = Vec::new();
    if let Some(index) = find_duplicate(&history, &input, request)? {
        let Some(later_loads) = find_spared_loads(&history, index)? else {
            // Only equal bytes reproduce a load: a label accepts its rows in any order.
            let load = history.get_load(index);
            if !request.is_labeled
                && !request.is_dry_run
                && !request.skips_undone
                && !load.is_empty()
            {
                host.access_store(|store| store.mark_replacement(load.get_change_index()))?;
            }
            // An earlier release recorded no parts.
            if !request.is_dry_run {
                write_parts(host, &input, request, load.header.id)?;
            }
            return Ok(LoadOutcome::Duplicate(history.describe_load(index)));
        };
        // The prepared comparison has the rows of the spared loads.
        (spared_loads, input.hashes) = (later_loads, None);
    } else if let Some(outcome) = repeat_legacy_load(host, &history, &input, request, unkeyed_id)? {
        return Ok(outcome);
    } else if let loads = find_stored_parts(host, &history, &input, request)?
        && !loads.is_empty()
    {
        return Ok(LoadOutcome::StoredParts(loads));
    }
    let declaration = &input.declaration;
    let loads = history.list_source_loads(Some(&declaration.source));
    check_order(&history, declaration, &loads[..loads.len() - spared_loads.len()])?;
    let mut source = SourceState::read(&history, &declaration.source, loads)?;
    source.spare_loads(&spared_loads)?;
    source.check_lost_keys(declaration)?;
    check_key_columns(&source, declaration)?;
    let attribute = host.get_patient_attribute();
    let opt_outs = history.read_opt_outs(attribute, None)?;
    let mut omitted =
        PatientColumn { rows: &input, attribute }.select_rows(&input.rows, &opt_outs)?;
    if disregard_opt_outs(host, &history, omitted.count_members() > 0) {
        omitted = omitted.create_empty();
    }
    let is_legacy = has_legacy_rules(host, &history);
    let input_entries = select_key_forms(&source, &input, input_entries, is_legacy)?;
    let changes = source.compute_changes(&input, input_entries, &omitted, !is_legacy)?;
    if declaration.mode.is_none() && !declaration.has_key() && !request.is_labeled {
        check_undeclared_append(&source, &input, &changes)?;
    }
    let (id, retracted_rows) =
        (compute_identity(declaration, request), changes.retracted_rows.list_members());
    let mut plan = source.describe_changes(&input, &changes)?;
    plan.violations = list_violations(&source, &input, &changes, &plan, request.is_labeled)?;
    let remaining_rows = history.live_rows.subtract(&changes.retracted_rows);
    let spellings = check_spellings(host, &history, &input, &remaining_rows, &opt_outs)?;
    plan.violations.extend(spellings.violations);
    plan.confirm_code = compute_confirm_code(id, &input, &plan, &retracted_rows);
    // Other options may find rows in an input that has none with these.
    let has_identity = input.record_count > 0 || declaration.get_mode() != LoadMode::Append;
    let affects_later_loads =
        has_identity && (declaration.has_key() || declaration.get_mode() != LoadMode::Append);
    let writer = LoadWriter::new(host, plan.added_count, retracted_rows, affects_later_loads);
    if !should_store(&plan, request) {
        return report_plan(plan, request, writer.err());
    }
    let writer = writer?;

    if !has_identity
        && let Some(&index) = source.loads.iter().find(|&&index| {
            let header = &history.get_load(index).header;
            (header.id, &header.name) == (id, &declaration.name)
        })
    {
        return Ok(LoadOutcome::Stored(history.describe_load(index), plan));
    }
    writer.check_gap()?;
    host.access_store(|store| store.write_spellings(&spellings.changed_spellings))?;
    write_parts(host, &input, request, id)?;
    write_added_records(&writer, &input, &changes.added_records)?;
    let (entry_count, entry_digest) = write_changed_entries(&writer, &changes)?;
    let kind = LoadKind::Declared(DeclaredLoad {
        base_digest: source.key_chain.digest,
        entry_digest,
        entry_count,
        ..describe_input(&input, request)
    });
    let Declaration { name, source: source_name, .. } = declaration.clone();
    let header =
        LoadHeader { has_identity, ..LoadHeader::new(id, name, Source::Named(source_name), kind) };
    Ok(LoadOutcome::Stored(writer.commit(header)?, plan))
}

/// A known list applies again if it would change a row or an opt-out, unless `request.skips_undone`.
fn commit_patient_deletion(
    host: &impl StoreHost,
    history: &History,
    input: &Input,
    request: &CommitRequest,
) -> Result<LoadOutcome, StoreError> {
    if let Some(index) = find_watched_load(history, &input.declaration, request) {
        return Ok(LoadOutcome::Duplicate(history.describe_load(index)));
    }
    let id = compute_identity(&input.declaration, request);
    let opt_outs = history.read_opt_outs(host.get_patient_attribute(), None)?;
    let known_list = history.stored.loads.find_identity(id);
    let known_index = known_list.and_then(|(index, is_undone)| (!is_undone).then_some(index));
    let (keys, rows, mut plan) =
        plan_patient_deletion(host, history, input, &opt_outs, known_index)?;
    if let Some(index) = known_index
        && plan.retracted_count + plan.opt_out_count + plan.lifted_count == 0
    {
        return Ok(LoadOutcome::Duplicate(history.describe_load(index)));
    }
    let spellings = check_spellings(host, history, input, &history.live_rows, &opt_outs)?;
    plan.violations.extend(spellings.violations);
    let rows = rows.list_members();
    plan.confirm_code = compute_confirm_code(id, input, &plan, &rows);
    let writer =
        LoadWriter::new(host, 0, rows, !keys.is_empty() && !has_legacy_rules(host, history));
    if !should_store(&plan, request) {
        return report_plan(plan, request, writer.err());
    }
    let (writer, entry_count) = (writer?, keys.len() as u64);
    writer.check_gap()?;
    host.access_store(|store| store.write_spellings(&spellings.changed_spellings))?;
    encode_patient_entries(keys).iter().try_for_each(|block| writer.write_key_block(block))?;
    let kind = LoadKind::Declared(DeclaredLoad { entry_count, ..describe_input(input, request) });
    let mut header = LoadHeader::new(id, input.declaration.name.clone(), Source::Detached, kind);
    if entry_count == 0
        && history.stored.get_position().count_changes() < host.get_erased_list_end()
    {
        header.key_storage = KeyStorage::Erased;
    }
    Ok(LoadOutcome::Stored(writer.commit(header)?, plan))
}

fn should_store(plan: &Plan, request: &CommitRequest) -> bool {
    !request.is_dry_run
        && match &request.confirm_code {
            Some(code) => code.eq_ignore_ascii_case(&plan.confirm_code),
            None => plan.violations.is_empty(),
        }
}

/// Whoever reads a plan that is not stored also learns the `error` that no confirmation overcomes.
fn report_plan(
    mut plan: Plan,
    request: &CommitRequest,
    error: Option<StoreError>,
) -> Result<LoadOutcome, StoreError> {
    match error {
        Some(StoreError::Refused(Refusal::QuotaExceeded(rejection))) => {
            plan.violations.push(Violation::QuotaExceeded(rejection));
        }
        Some(error) => return Err(error),
        None => {}
    }
    Ok(if request.is_dry_run { LoadOutcome::Planned(plan) } else { LoadOutcome::Refused(plan) })
}

/// Returns the record of a load that has no key entries.
fn describe_input(input: &Input, request: &CommitRequest) -> DeclaredLoad {
    let Declaration { ref key_columns, is_versioned, range, as_of_us, .. } = input.declaration;
    DeclaredLoad {
        mode: input.declaration.get_mode(),
        key_columns: key_columns.clone(),
        is_versioned,
        range,
        as_of_us,
        input_id: request.input_id,
        input: input.digest,
        attributes: input.attributes.clone(),
        base_digest: 0,
        entry_digest: 0,
        entry_count: 0,
    }
}

/// Appends a validated `batch` and retracts `retracted_rows`, unless a load has the identity `id`.
/// The rows belong to no source, and no guard applies.
pub fn commit_changes(
    host: &impl StoreHost,
    id: LoadId,
    batch: &RowBatch,
    retracted_rows: &[u64],
) -> Result<StoredLoad, StoreError> {
    let stored = host.access_store(|store| store.create_snapshot());
    if let Some((index, false)) = stored.loads.find_identity(id) {
        return Ok(stored.loads[index].describe(index, false).stored);
    }
    let Position { appended_count, retracted_count, .. } = stored.get_position();
    if batch.row_count == 0 && retracted_rows.is_empty() {
        let (rows, retractions) =
            (appended_count..appended_count, retracted_count..retracted_count);
        return Ok(StoredLoad { id, rows, retractions });
    }
    let mut rows = Vec::from_iter(retracted_rows.iter().copied());
    rows.sort_unstable();
    for (index, &row) in rows.iter().enumerate() {
        let mut loads = stored.loads.get_chain().iter();
        if row >= appended_count
            || rows[..index].last() == Some(&row)
            || loads.any(|load| load.retracted_rows.binary_search(&(row as u32)).is_ok())
        {
            return Err(Refusal::RowNotLive(row).into());
        }
    }
    // The store copies its list of loads while a snapshot shares it.
    drop(stored);
    let rows = rows.into_iter().map(|row| row as u32).collect();
    let writer = LoadWriter::new(host, batch.row_count as u64, rows, false)?;
    writer.check_gap()?;
    let blocks = (0..batch.row_count).step_by(MAX_BLOCK_ROWS);
    let blocks = Vec::from_iter(
        blocks.map(|start| (start as u64, start..batch.row_count.min(start + MAX_BLOCK_ROWS))),
    );
    writer.write_blocks(&blocks, |rows| Ok(batch.slice(rows.clone())))?;
    let header = LoadHeader::new(id, String::new(), Source::Detached, LoadKind::Direct);
    Ok(writer.commit(header)?.stored)
}

/// The code covers what the load would do, but not the position, which other sources change.
fn compute_confirm_code(id: LoadId, input: &Input, plan: &Plan, retracted_rows: &[u32]) -> String {
    let content = (
        id,
        &input.declaration.source,
        input.digest,
        &plan.dates,
        &plan.violations,
        retracted_rows,
    );
    hash_value("vfq/confirm-code/v1", &content).to_string()[..CONFIRM_CODE_LENGTH].into()
}
