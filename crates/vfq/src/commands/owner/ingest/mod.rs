//! `vfq owner ingest`. The command reads its input once and streams the declared load to the owner,
//! which decides what changes. The owner needs no access to the files, and never sees their unmapped
//! columns.

mod report;
mod stream;

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::anyhow;
use vfq_files::write_toml;
use vfq_ingest::{
    FileVersion, IngestError, IngestOptions, InputError, InputIds, KeySecret, LoadInput, LoadMode,
    LoadReport, Part, ReadSettings, describe_parts,
};
use vfq_owner::{ControlClient, LoadSchema, OwnerError, read_fingerprint_key};
use vfq_store::{
    CommitRequest, Declaration, InputPart, LoadId, LoadOutcome, LoadSummary, compute_identity,
};

use self::report::{Reporter, describe_duplicate, describe_skipped_parts, describe_stored_load};
use self::stream::{SentLoad, send_input};
use super::publication::{report_failed_output, report_publication};
use super::{PublishArguments, classify_error};
use crate::exit::{CommandResult, Failure};
use crate::output::print_diagnostic;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub(super) publish: PublishArguments,
    /// Take the columns and options that are not given from a saved mapping
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    /// Save the columns and options, given or inferred, once the load is stored or its dry run has ended
    #[arg(long, value_name = "FILE", conflicts_with = "lift_opt_outs")]
    save_mapping: Option<PathBuf>,
    /// Identify the load by this text instead of its bytes
    #[arg(long, value_name = "TEXT")]
    load_id: Option<String>,
    /// Print what the load would change, and store nothing
    #[arg(long)]
    dry_run: bool,
    /// Accept exactly the plan that a refusal or a dry run has printed with this code
    #[arg(long, value_name = "CODE")]
    confirm: Option<String>,
    /// In a directory, read only the files whose names match, such as '*.parquet'
    #[arg(long, value_name = "GLOB")]
    file_pattern: Option<glob::Pattern>,
    /// For `vfq owner watch`: fail unless the input is still as it was found complete, skip it if it
    /// was undone, print none of its values, and do not wait for the rate of retractions
    #[arg(long, hide = true)]
    expected_version: Option<FileVersion>,
    /// For `vfq owner watch`: the version of the mapping
    #[arg(long, hide = true)]
    expected_mapping_version: Option<FileVersion>,
    /// CSV, JSON Lines or Parquet files, with any gzip or Zstandard; directories of them; or - for
    /// standard input. Together they are one atomic load
    #[arg(required = true, value_name = "DATA_FILE")]
    data_files: Vec<PathBuf>,
    #[command(flatten)]
    options: IngestOptions,
}

/// The loads that hold files of the input, each with the indexes of those files.
type StoredParts = Vec<(LoadSummary, Vec<usize>)>;

/// A load whose input is open.
struct Load<'a> {
    arguments: &'a Arguments,
    input: Arc<LoadInput>,
    options: IngestOptions,
    declaration: Declaration,
    key_secret: KeySecret,
    reporter: Reporter,
}

impl Arguments {
    pub async fn run(&self) -> CommandResult {
        let mut options = self.read_options()?.map_patient_column();
        let reporter = Reporter {
            is_redacted: self.expected_version.is_some(),
            is_patient_list: options.by_patient,
        };
        options.as_of = options.find_as_of(&self.data_files).map_err(Failure::usage)?;
        let declaration = options.declare_load().map_err(Failure::usage)?;
        let key_secret = read_fingerprint_key(&self.publish.config.read()?).map(KeySecret)?;
        // No connection is open while a pipe is read, since its writer can take hours.
        let input = LoadInput::open(&self.data_files, self.file_pattern.as_ref())
            .map_err(|error| reporter.report_input_error(error))?;
        let declaration = Declaration { name: input.absolute_name.clone(), ..declaration };
        let input = input.into();
        let load = Load { arguments: self, input, options, declaration, key_secret, reporter };
        let operation = self.publish.control_owner(async |client| {
            let unversioned_load = load.find_unversioned_load(client).await?;
            let load = unversioned_load.as_ref().unwrap_or(&load);
            let mut stored_parts = StoredParts::new();
            loop {
                match load.run_attempt(client, &mut stored_parts).await {
                    Ok(ControlFlow::Continue(())) => {}
                    // An announcement or a reset has changed what the load must store.
                    Err(failure)
                        if failure.downcast_ref() == Some(&OwnerError::LoadInterrupted) =>
                    {
                        stored_parts.clear();
                    }
                    result => break result.map(drop),
                }
            }
        });
        operation.await
    }

    /// Returns the flags, with the mapping's options for those that are not given.
    fn read_options(&self) -> CommandResult<IngestOptions> {
        let Some(path) = &self.mapping else { return Ok(self.options.clone()) };
        let saved_options = IngestOptions::read_mapping(path).map_err(Failure::usage)?;
        if !has_version(path, self.expected_mapping_version.as_ref()) {
            let path = path.display();
            return Err(
                anyhow!("nothing was loaded, because the mapping {path} has changed").into()
            );
        }
        Ok(self.options.clone().with_defaults(saved_options))
    }
}

impl Load<'_> {
    /// Returns this `delete` without its optional versions, if its files have none, or it repeats a
    /// load that ignored them. Releases of format 4 always did.
    async fn find_unversioned_load(
        &self,
        client: &mut ControlClient,
    ) -> CommandResult<Option<Self>> {
        if !self.options.has_optional_versions {
            return Ok(None);
        }
        let load = Self {
            input: self.input.clone(),
            options: IngestOptions { version_columns: Vec::new(), ..self.options.clone() },
            declaration: Declaration { is_versioned: false, ..self.declaration.clone() },
            ..*self
        };
        let is_unversioned = self.input.lacks_versions(&self.options, self.key_secret)
            || load.is_stored(client).await?
            || load.begin_load(client).await?.has_legacy_rules;
        Ok(is_unversioned.then_some(load))
    }

    /// Returns whether an active load has the identity of this one.
    async fn is_stored(&self, client: &mut ControlClient) -> CommandResult<bool> {
        let input = self.input.clone();
        let id = match &self.arguments.load_id {
            Some(label) => LoadId::from_label(label),
            None => (tokio::task::spawn_blocking(move || input.compute_content_id()).await?)
                .map_err(|error| self.reporter.report_input_error(error))?,
        };
        let request = CommitRequest {
            mapping_digest: self.options.compute_digest(),
            ..CommitRequest::new(id.apply_key(&self.key_secret.0))
        };
        let loads = client.list_loads().await.map_err(classify_error)?;
        Ok(self.find_load(&loads, compute_identity(&self.declaration, &request)).is_some())
    }

    /// Begins the load, and aborts any that `client` has begun before.
    async fn begin_load(&self, client: &mut ControlClient) -> CommandResult<LoadSchema> {
        (client.begin_load(self.declaration.clone()).await)
            .map_err(|error| self.reporter.report_owner_error(&self.input, None, error))
    }

    /// Loads the files that are not in `stored_parts`. If the owner holds some of them, it adds those
    /// and stores nothing, so that a load has only new files and can be undone by itself.
    async fn run_attempt(
        &self,
        client: &mut ControlClient,
        stored_parts: &mut StoredParts,
    ) -> CommandResult<ControlFlow<()>> {
        let Self { arguments, input, reporter, .. } = self;
        let schema = self.begin_load(client).await?;
        let settings = ReadSettings {
            attributes: schema.attributes,
            options: self.options.clone(),
            key_secret: self.key_secret,
            is_released_source: schema.has_released_loads,
            has_legacy_rules: schema.has_legacy_rules,
        };
        let skipped_indexes =
            BTreeSet::from_iter(stored_parts.iter().flat_map(|(_, indexes)| indexes).copied());
        let SentLoad { locations, result } =
            send_input(client, input.clone(), settings, skipped_indexes.clone()).await?;
        let report_owner_error =
            |error| reporter.report_owner_error(input, Some(&locations), error);
        let mut report =
            match result.map_err(report_owner_error)?.and_then(|report| self.check_input(report)) {
                Ok(report) => report,
                Err(error) => {
                    return self.report_invalid_input(client, error).await.map(ControlFlow::Break);
                }
            };
        report.parts.retain(|part| !skipped_indexes.contains(&part.file_index));
        let (input_id, parts) = self.identify_input(client, &report.parts).await?;
        let part_count = parts.len();
        let request = CommitRequest {
            input_id,
            parts,
            is_labeled: arguments.load_id.is_some(),
            mapping_digest: self.options.compute_digest(),
            skips_undone: arguments.expected_version.is_some(),
            is_dry_run: arguments.dry_run,
            confirm_code: arguments.confirm.clone(),
        };
        let outcome = client.commit_load(request).await.map_err(report_owner_error)?;
        if let LoadOutcome::StoredParts(loads) = &outcome {
            stored_parts.extend(loads.iter().cloned());
            if loads.iter().map(|(_, indexes)| indexes.len()).sum::<usize>() < part_count {
                return Ok(ControlFlow::Continue(()));
            }
        }
        let mut notices = describe_skipped_parts(input, stored_parts);
        if !matches!(outcome, LoadOutcome::Duplicate(_) | LoadOutcome::StoredParts(_)) {
            notices.extend(report.format_notices(reporter.is_redacted || reporter.is_patient_list));
        }
        notices.iter().for_each(|notice| print_diagnostic(format_args!("note: {notice}")));
        let save_mapping = || {
            let options = self.options.clone().with_inferred(report.inferred_options);
            arguments.save_mapping.as_ref().map_or(Ok(()), |path| write_toml(path, &options))
        };
        let (load, summary) = match outcome {
            LoadOutcome::Stored(load, plan) => {
                let summary = describe_stored_load(&input.name, &load, &plan);
                (load, summary)
            }
            LoadOutcome::Duplicate(load) => {
                let summary = self.describe_duplicate(&load);
                (load, summary)
            }
            LoadOutcome::StoredParts(_) => {
                let loads = stored_parts.drain(..).map(|(load, _)| load);
                let load = loads.max_by_key(|load| load.number).expect("a load holds the files");
                (load, format!("{} was already loaded, so nothing was added", input.name))
            }
            LoadOutcome::Planned(plan) => {
                write!(io::stdout(), "{}", reporter.format_dry_run(&input.name, &plan))?;
                return Ok(ControlFlow::Break(save_mapping()?));
            }
            LoadOutcome::Refused(plan) => {
                return Err(reporter.report_refused_plan(input, &locations, &plan));
            }
        };
        save_mapping().map_err(|error| report_failed_output(&summary, error))?;
        let is_watched = arguments.expected_version.is_some();
        report_publication(client, load.stored, &summary, is_watched).await.map(ControlFlow::Break)
    }

    /// Rejects an input that has been read without an error, but may be incomplete.
    fn check_input(&self, report: LoadReport) -> Result<LoadReport, InputError> {
        let Arguments { expected_version, data_files, .. } = self.arguments;
        self.input.check_endings(
            &report,
            expected_version.is_some() && !self.options.allow_unterminated_line,
        )?;
        match data_files.iter().all(|path| has_version(path, expected_version.as_ref())) {
            true => Ok(report),
            false => Err(InputError::new(&self.input.name, IngestError::ChangedFile)),
        }
    }

    /// Returns the identifier of the load of `parts`, and those that the owner must look for. A key or
    /// a mode makes a repeated file harmless, and a label declares that all files are new.
    async fn identify_input(
        &self,
        client: &mut ControlClient,
        parts: &[Part],
    ) -> CommandResult<(LoadId, Vec<InputPart>)> {
        if let Some(label) = &self.arguments.load_id {
            return Ok((LoadId::from_label(label), Vec::new()));
        }
        let InputIds { id, legacy_ids } = InputIds::new(parts);
        let loads = match parts.len() > 1 || legacy_ids != [id; 2] {
            true => client.list_loads().await.map_err(classify_error)?,
            false => Vec::new(),
        };
        let is_stored = |&id: &LoadId| self.find_load(&loads, id).is_some();
        let has_parts =
            self.declaration.get_mode() == LoadMode::Append.into() && !self.declaration.has_key();
        let parts = describe_parts(if has_parts { parts } else { &[] }, &loads, self.key_secret);
        Ok((legacy_ids.into_iter().find(is_stored).unwrap_or(id), parts))
    }

    /// Reports `error`, unless the input is appended already: an earlier release, or other options,
    /// have accepted what is invalid now.
    async fn report_invalid_input(
        &self,
        client: &mut ControlClient,
        error: InputError,
    ) -> CommandResult {
        use IngestError::*;
        let is_usage_error = match error.cause {
            UnknownAttribute { .. } | InvalidHeader { .. } | InvalidColumns(_) => {
                !self.arguments.options.mappings.is_empty()
            }
            RowCount { .. } | ChangedFile | Io(_) | InvalidCompression(_) | ZeroedGzipEnd => true,
            _ => false,
        };
        let is_append = self.options.mode.is_none_or(|mode| mode == LoadMode::Append);
        let failure = self.reporter.report_input_error(error);
        if is_usage_error || !is_append || self.arguments.load_id.is_some() {
            return Err(failure);
        }
        let input = self.input.clone();
        let Ok(id) = tokio::task::spawn_blocking(move || input.compute_content_id()).await? else {
            return Err(failure);
        };
        let has_source = |load: &&LoadSummary| {
            load.source.as_ref().is_none_or(|source| *source == self.declaration.source)
        };
        let loads = client.list_loads().await.map_err(classify_error)?;
        let Some(load) = self.find_load(&loads, id).filter(has_source).cloned() else {
            return Err(failure);
        };
        let cause = failure.downcast_ref::<InputError>().map(|error| error.cause.to_string());
        print_diagnostic(format_args!(
            "note: the stored rows keep the values of their first load, but the file now is invalid: {}",
            cause.unwrap_or_default()
        ));
        let summary = self.describe_duplicate(&load);
        report_publication(client, load.stored, &summary, self.arguments.expected_version.is_some())
            .await
    }

    fn describe_duplicate(&self, load: &LoadSummary) -> String {
        let label = self.arguments.load_id.as_ref().map(|label| format!("--load-id {label:?}"));
        describe_duplicate(label.as_ref().unwrap_or(&self.input.name), load)
    }

    /// Returns the load with the identity `id`, with or without its key, unless it is undone.
    fn find_load<'a>(&self, loads: &'a [LoadSummary], id: LoadId) -> Option<&'a LoadSummary> {
        let ids = [id, id.apply_key(&self.key_secret.0)];
        loads.iter().rfind(|load| ids.contains(&load.stored.id) && !load.is_undone)
    }
}

/// Whether `path` has the `expected` version, if there is one.
fn has_version(path: &Path, expected: Option<&FileVersion>) -> bool {
    expected.is_none_or(|expected| FileVersion::read(path).is_ok_and(|actual| actual == *expected))
}
