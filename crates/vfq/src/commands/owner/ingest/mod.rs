//! `vfq owner ingest`. The command parses the file and streams batches to the owner, which therefore
//! needs no access to the file and never sees its unmapped columns.

mod history;
mod input;
mod spool;

use std::cell::Cell;
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::anyhow;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;
use vfq_files::{read_toml, write_toml};
use vfq_ingest::repeats::{
    AppendOutcome, Declarations, EarlierLoad, FileProfile, History, Refusal, ReloadChecker,
    append_new_rows, check_reused_load_id, update_index,
};
use vfq_ingest::{FingerprintKey, IngestError, IngestOptions, RepeatedRows};
use vfq_owner::{
    ControlClient, LoadDescription, LoadId, LoadStart, OwnerError, RowLoss, StoredLoad,
    read_fingerprint_key,
};

use self::history::{InputLoad, count_omitted_rows, decode_load, may_lack_rows};
pub use self::input::{FileVersion, has_complete_ending};
use self::input::{Input, OpenFile, ReadReport, Schema};
use super::{PublishArguments, classify_error, describe_publication};
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::output::{escape_for_terminal, print_diagnostic};

/// A load with this many rows indexes them itself, so that they do not delay the next load.
const MIN_SELF_INDEXED_ROW_COUNT: u64 = 1 << 16;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub(super) publish: PublishArguments,
    #[command(flatten)]
    options: IngestOptions,
    /// Take the columns and options that are not given from a saved mapping
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    /// Save the columns and options, given or inferred, once the data file is stored
    #[arg(long, value_name = "FILE")]
    save_mapping: Option<PathBuf>,
    /// Identify the load by this text instead of its bytes. --repeated-rows then defaults to keep
    #[arg(long, value_name = "TEXT")]
    load_id: Option<String>,
    /// For `vfq owner watch`: fail unless the file is still as it was found complete
    #[arg(long, hide = true)]
    expected_version: Option<FileVersion>,
    /// For `vfq owner watch`: the same for the mapping
    #[arg(long, hide = true)]
    expected_mapping_version: Option<FileVersion>,
    /// The CSV, JSON Lines or Parquet file, or - for standard input
    data_file: PathBuf,
}

/// The load whose publication the command waits for, and what it reports then.
type Outcome = (StoredLoad, String);

impl Arguments {
    pub async fn run(&self) -> CommandResult {
        let saved_options =
            self.mapping.as_deref().map(read_toml).transpose().map_err(Failure::usage)?;
        if let Some((path, expected)) =
            self.mapping.as_ref().zip(self.expected_mapping_version.as_ref())
            && FileVersion::new(&path.metadata()?) != *expected
        {
            return Err(anyhow!(
                "nothing was loaded, because the mapping {} has changed",
                path.display()
            )
            .into());
        }
        let saved_options: IngestOptions = saved_options.unwrap_or_default();
        let mut options = self.options.clone().with_defaults(saved_options.clone());
        if self.load_id.is_some() && self.options.repeated_rows.is_none() {
            let action = *options.repeated_rows.get_or_insert(RepeatedRows::Keep);
            if action != RepeatedRows::Keep && options.id_columns.is_empty() {
                return Err(Failure::usage(anyhow!(
                    "nothing was loaded, because --load-id adds every row by default, but the \
                     mapping's repeated_rows skips repeats; pass --repeated-rows to choose"
                )));
            }
        }
        let config = self.publish.config.read()?;
        let key = read_fingerprint_key(&config).map(FingerprintKey)?;
        let create_schema = |attributes| Schema { attributes, options: options.clone(), key };
        let file = OpenFile::open(&self.data_file)?;
        file.exit_on_decoder_panic();
        let input = if file.is_regular() {
            Input::from_regular_file(file, self.expected_version.clone())?
        } else {
            // No connection stays open while the pipe is read, since its writer can take hours.
            let attributes = self.publish.control_owner(begin_empty_load).await?;
            Input::from_pipe(file, &create_schema(attributes))?
        };
        let has_restored_rows = &Cell::new(false);
        let run_attempt = async |client: &mut ControlClient| -> CommandResult {
            let load_id = self.load_id.as_deref().map_or(input.content_id, LoadId::from_label);
            let (schema, report) = (create_schema(Vec::new()), ReadReport::default());
            let mut load = InputLoad {
                client,
                config: &config,
                input: &input,
                schema,
                report,
                has_restored_rows,
            };
            let mut can_fill_gap = true;
            let duplicate = loop {
                // From here on the owner admits no other load, so the earlier files cannot change.
                let (attributes, duplicate) =
                    begin_load(load.client, load_id, &input.absolute_name).await?;
                load.schema.attributes = attributes;
                match find_gap(load.client, duplicate.as_ref()).await? {
                    Some(gap) if can_fill_gap => {
                        if duplicate.is_none()
                            && self.create_declarations(&input, &load.schema).keeps_every_row()
                        {
                            self.fill_labeled_gap(&mut load, gap).await?;
                            can_fill_gap = false;
                            continue;
                        }
                        can_fill_gap = self.fill_gap(&mut load, gap).await?;
                    }
                    _ => break duplicate,
                }
            };
            let (outcome, added_row_count) = match duplicate {
                None => self.load_input(&mut load).await?,
                Some(earlier) => (self.check_duplicate(&mut load, earlier).await?, 0),
            };
            if let Some(path) = &self.save_mapping {
                let options = self.options.clone().with_defaults(saved_options.clone());
                let options = options.with_defaults(load.report.inferred_options.clone());
                write_toml(path, &options)
                    .map_err(|error| report_failed_output(&outcome.1, error))?;
            }
            report_publication(load.client, outcome).await?;
            if added_row_count >= MIN_SELF_INDEXED_ROW_COUNT
                && begin_empty_load(load.client).await.is_ok()
            {
                // The next load repeats this if it fails.
                update_index(&mut load).await.ok();
            }
            Ok(())
        };
        let operation = self.publish.control_owner(async |client| {
            loop {
                match run_attempt(client).await {
                    // An announcement or a reset has changed what the load must store.
                    Err(failure)
                        if failure.downcast_ref() == Some(&OwnerError::LoadInterrupted) => {}
                    result => break result,
                }
            }
        });
        match operation.await {
            Err(failure) if has_restored_rows.get() => Err(report_partial_restore(failure)),
            result => result,
        }
    }

    fn create_declarations<'a>(&self, input: &'a Input, schema: &'a Schema) -> Declarations<'a> {
        Declarations {
            name: &input.absolute_name,
            options: &schema.options,
            is_action_saved: self.options.repeated_rows.is_none(),
            key: schema.key,
            has_load_id: self.load_id.is_some(),
            max_added_row_count: usize::MAX,
        }
    }

    /// Appends up to `max_added_row_count` rows that no earlier file has supplied to the begun load.
    async fn append_input(
        &self,
        load: &mut InputLoad<'_>,
        max_added_row_count: usize,
    ) -> CommandResult<AppendOutcome> {
        let schema = load.schema.clone();
        let declarations =
            Declarations { max_added_row_count, ..self.create_declarations(load.input, &schema) };
        let result = append_new_rows(load, &declarations).await;
        result.map_err(|error| load.report_error(error))
    }

    /// Restores the rows `gap` from the start of an input that has grown since it supplied them.
    /// Stores nothing and returns `false` if the input ends within the gap.
    async fn fill_gap(&self, load: &mut InputLoad<'_>, gap: Range<u64>) -> CommandResult<bool> {
        // The key of the input stays unused, because this load has only a part of it. The derived
        // key identifies that part even if an announced attribute changes how the input is read.
        let name = &load.input.absolute_name;
        for id in [load.input.content_id.derive_prefix(gap.start), LoadId::generate()] {
            let start = load.client.begin_load(id, name.clone()).await.map_err(classify_error)?;
            if matches!(start, LoadStart::New(_)) {
                break;
            }
        }
        if find_gap(load.client, None).await?.as_ref() != Some(&gap) {
            return Ok(true);
        }
        self.commit_input_prefix(load, gap).await
    }

    /// Like [`Self::fill_gap`], for a begun load that adds every row of its input. The rows `gap` are
    /// stored under its `--load-id`, since a load with that identifier would add them again.
    async fn fill_labeled_gap(&self, load: &mut InputLoad<'_>, gap: Range<u64>) -> CommandResult {
        let row_count = gap.end - gap.start;
        if !self.commit_input_prefix(load, gap).await? {
            return Ok(());
        }
        let error = anyhow!(
            "loaded the first {row_count} rows from {} under its --load-id, but its later rows \
             were not loaded. Once no rows are missing, add them with an unused --load-id and \
             --repeated-rows skip",
            escape_for_terminal(&load.input.name)
        );
        Err(Failure::new(FailureKind::Unavailable, error))
    }

    /// Commits the begun load with the first new rows of the input, and returns whether they fill
    /// `gap`. Commits nothing if the input ends within `gap`.
    async fn commit_input_prefix(
        &self,
        load: &mut InputLoad<'_>,
        gap: Range<u64>,
    ) -> CommandResult<bool> {
        let outcome = self.append_input(load, (gap.end - gap.start) as usize).await?;
        if !outcome.is_truncated {
            return Ok(false);
        }
        let result = load.client.commit_load(outcome.profile.encode()).await;
        let stored = result.map_err(classify_error)?;
        let is_filled = stored.rows == gap;
        load.has_restored_rows.set(true);
        match load.client.wait_until_published(stored).await {
            Ok(_) | Err(OwnerError::RowsLost(_)) => {}
            Err(error) => return Err(classify_error(error)),
        }
        print_diagnostic(format_args!("note: the start of the file replaces the rows {gap:?}"));
        Ok(is_filled)
    }

    /// Completes the begun load with the rows that no earlier file has supplied. Also returns their
    /// number.
    async fn load_input(&self, load: &mut InputLoad<'_>) -> CommandResult<(Outcome, u64)> {
        let AppendOutcome { profile, repeated, notices, .. } =
            self.append_input(load, usize::MAX).await?;
        for notice in load.report.notices.iter().chain(&notices) {
            print_diagnostic(format_args!("note: {notice}"));
        }
        // Other options may find rows in an input that has none with these.
        let summary = if profile.get_row_count() == 0 { Vec::new() } else { profile.encode() };
        let stored = load.client.commit_load(summary).await.map_err(classify_error)?;
        let (name, row_count) = (&load.input.name, stored.rows.end - stored.rows.start);
        let Some(evidence) = repeated else {
            return Ok(((stored, format!("loaded {row_count} rows from {name}")), row_count));
        };
        let repeated = format!(
            "{} rows that repeat {} or earlier files",
            evidence.row_count, evidence.file_name
        );
        let outcome = match row_count {
            0 => (
                load.describe_load(evidence.latest_stored_row).await?.stored,
                format!("{name} was already loaded ({repeated}), so nothing was added"),
            ),
            _ => (stored, format!("loaded {row_count} rows from {name}, and skipped {repeated}")),
        };
        Ok((outcome, row_count))
    }

    /// Reports an input that is stored already, unless it now has values that were not stored.
    async fn check_duplicate(
        &self,
        load: &mut InputLoad<'_>,
        earlier: LoadDescription,
    ) -> CommandResult<Outcome> {
        let row_count = earlier.stored.rows.end - earlier.stored.rows.start;
        // A load without rows is published with the rows that it repeated.
        let last_row = earlier.stored.rows.end.saturating_sub(1);
        let last_load = load.client.describe_loads(&[last_row]).await.map_err(classify_error)?;
        // A load that follows missing rows may have attributes that the owner does not list yet.
        let (stored, earlier) = match last_load.into_iter().flatten().next() {
            Some(last_load) => (last_load.stored, Some(decode_load(earlier)?)),
            None => (earlier.stored, None),
        };
        let profile = earlier.as_ref().and_then(|earlier| earlier.profile.as_ref());
        let source = load.schema.options.get_source();
        if let Some(other_source) = profile.and_then(|profile| profile.find_other_source(source)) {
            return Err(load
                .input
                .report_error(Refusal::ReloadWithOtherSource(other_source.into()).into()));
        }
        let identity = match &self.load_id {
            Some(label) => {
                if let Some(earlier) = earlier {
                    compare_with_labeled_load(load, earlier).await?;
                }
                format!("--load-id {label:?}")
            }
            None => {
                compare_with_first_load(load, profile, !self.options.mappings.is_empty()).await?;
                // Only equal bytes reproduce a load: a `--load-id` accepts its rows in any order.
                if load.client.get_status().await.map_err(classify_error)?.row_loss.is_some() {
                    let result = load.client.mark_replacement(load.input.content_id).await;
                    result.map_err(classify_error)?;
                }
                print_diagnostic("note: to append the same rows again, pass an unused --load-id");
                load.input.name.clone()
            }
        };
        Ok((
            stored,
            format!("{identity} was already loaded ({row_count} rows), so nothing was added"),
        ))
    }
}

/// Returns the owner's attributes, and the stored load if that has all rows of the input with `id`.
/// Otherwise a load has begun.
async fn begin_load(
    client: &mut ControlClient,
    mut id: LoadId,
    name: &str,
) -> CommandResult<(Vec<(AttributeId, Attribute)>, Option<LoadDescription>)> {
    loop {
        let earlier = match client.begin_load(id, name.to_owned()).await.map_err(classify_error)? {
            LoadStart::New(attributes) => return Ok((attributes, None)),
            LoadStart::Duplicate(earlier) => earlier,
        };
        if !may_lack_rows(&earlier)? {
            let attributes = begin_empty_load(client).await?;
            client.commit_load(Vec::new()).await.map_err(classify_error)?;
            return Ok((attributes, Some(earlier)));
        }
        id = id.derive_successor();
    }
}

/// Returns the first missing rows if stored rows or an announcement follow them, unless the input is
/// a `duplicate` that cannot have them.
async fn find_gap(
    client: &mut ControlClient,
    duplicate: Option<&LoadDescription>,
) -> CommandResult<Option<Range<u64>>> {
    let status = client.get_status().await.map_err(classify_error)?;
    let Some(RowLoss::Missing { missing_rows, logged_row_count }) = status.row_loss else {
        return Ok(None);
    };
    // A load has the attributes of its first row, so it must not continue past an announcement.
    let next_load_row = Some(missing_rows.end).filter(|&row| row < logged_row_count);
    let Some(gap_end) = next_load_row.into_iter().chain(status.next_attribute_row).min() else {
        return Ok(None);
    };
    let gap = missing_rows.start..gap_end;
    let may_have_rows = match duplicate {
        Some(load) => {
            load.stored.rows.start >= gap.end && count_omitted_rows(load)? >= gap.end - gap.start
        }
        None => true,
    };
    Ok(may_have_rows.then_some(gap))
}

/// Reports a write that failed after the commit. Exit codes 1 and 2 would say that no row is stored.
fn report_failed_output(summary: &str, error: impl std::fmt::Display) -> Failure {
    let error = anyhow!("{summary}, but cannot write {error}; repeating this command adds nothing");
    Failure::new(FailureKind::Unavailable, error)
}

/// Reports a `failure` after the start of the input was committed, unless that has been discarded.
/// Exit codes 1 and 2 would say that no row is stored.
fn report_partial_restore(failure: Failure) -> Failure {
    match failure.downcast_ref() {
        Some(OwnerError::LoadDiscarded | OwnerError::ReloadTooLong { .. }) => failure,
        _ => failure
            .into_unavailable("the start of the file has replaced missing rows, but after that"),
    }
}

/// Begins a load that is to store nothing, and returns the owner's attributes.
async fn begin_empty_load(
    client: &mut ControlClient,
) -> CommandResult<Vec<(AttributeId, Attribute)>> {
    match client.begin_load(LoadId::generate(), String::new()).await.map_err(classify_error)? {
        LoadStart::New(attributes) => Ok(attributes),
        LoadStart::Duplicate(_) => unreachable!("a generated identifier is unused"),
    }
}

/// Refuses the input unless it has the rows of the `earlier` load with its `--load-id`.
async fn compare_with_labeled_load(
    load: &mut InputLoad<'_>,
    earlier: EarlierLoad,
) -> CommandResult {
    let Err(error) = check_reused_load_id(load, earlier.clone()).await else { return Ok(()) };
    let failure = load.report_error(error);
    // A column whose attribute was announced later was unmapped in that load.
    let (attributes, report) = (load.schema.attributes.clone(), load.report.clone());
    load.schema.attributes.retain(|&(id, _)| {
        id.index() < BASE_ATTRIBUTE_COUNT
            || earlier.profile.as_ref().is_some_and(|profile| profile.has_attribute(id))
    });
    if load.schema.attributes == attributes || check_reused_load_id(load, earlier).await.is_err() {
        return Err(failure);
    }
    (load.schema.attributes, load.report) = (attributes, report);
    print_diagnostic("note: the stored rows hold NULL in attributes that were announced later");
    Ok(())
}

/// Reads an input whose bytes were loaded with `profile`. It stays loaded even if it is invalid now,
/// unless it `has_map_flags` that name an unknown attribute or column.
async fn compare_with_first_load(
    load: &mut InputLoad<'_>,
    profile: Option<&FileProfile>,
    has_map_flags: bool,
) -> CommandResult {
    use IngestError::{InvalidColumns, InvalidHeader, UnknownAttribute};
    let Some(profile) = profile else { return Ok(()) };
    let mut checker = ReloadChecker::default();
    let error = match load.read_input(|batch| checker.add_batch(batch)).await? {
        Err(error)
            if has_map_flags
                && matches!(
                    error.downcast_ref(),
                    Some(UnknownAttribute { .. } | InvalidHeader { .. } | InvalidColumns(_))
                ) =>
        {
            return Err(load.input.report_error(error));
        }
        result => result.err(),
    };
    match checker.check_values(profile, &load.report.columns, error.is_none(), load.attributes()) {
        Ok(true) => {}
        Err(refusal) if load.schema.options.changed_rows.is_none() => {
            return Err(load.input.report_error(refusal.into()));
        }
        _ => print_diagnostic(format_args!(
            "note: the stored rows keep the values of their first load, but the file now {}",
            error.map_or("gives others".into(), |error| format!("is invalid: {error:#}"))
        )),
    }
    Ok(())
}

async fn report_publication(
    client: &mut ControlClient,
    (stored, summary): Outcome,
) -> CommandResult {
    let summary = escape_for_terminal(&summary);
    let error = match client.wait_until_published(stored).await {
        Ok(publication) => {
            let result =
                writeln!(io::stdout(), "{summary}; {}", describe_publication(&publication));
            return result.map_err(|error| {
                report_failed_output(&summary, format!("standard output: {error}"))
            });
        }
        Err(OwnerError::RowsLost(loss)) => anyhow!("{summary}, but {loss}"),
        Err(error @ (OwnerError::Timeout { .. } | OwnerError::Stopped)) => anyhow!(
            "{summary}, but {error}. The owner publishes the rows as soon as it can; repeating this \
             command waits for that and adds nothing"
        ),
        Err(error) => return Err(classify_error(error)),
    };
    Err(Failure::new(FailureKind::Unavailable, error))
}
