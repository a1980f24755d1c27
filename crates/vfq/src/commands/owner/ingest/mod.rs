//! `vfq owner ingest`. The command parses the file and streams batches to the owner, which therefore
//! needs no access to the file and never sees its unmapped columns.

mod history;
mod input;

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::anyhow;
use vfq_files::{read_toml, write_toml};
use vfq_ingest::overlap::{Overlap, ProfileBuilder, Repetition};
use vfq_ingest::{FingerprintKey, IngestOptions, RepeatedRows};
use vfq_owner::{ControlClient, LoadId, LoadStart, OwnerError, StoredLoad, read_fingerprint_key};

use self::history::{FileHistory, PROFILE_FORMAT};
pub use self::input::{FileVersion, has_complete_ending};
use self::input::{Input, OpenFile, Schema};
use super::{PublishArguments, classify_error, describe_publication};
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::output::{escape_for_terminal, print_diagnostic};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub(super) publish: PublishArguments,
    #[command(flatten)]
    options: IngestOptions,
    /// Take the columns and options that are not given from a saved mapping
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    /// Save the columns and options once the data file is stored
    #[arg(long, value_name = "FILE")]
    save_mapping: Option<PathBuf>,
    /// Identify the load by this text alone, and do not compare its rows with earlier files
    #[arg(long, value_name = "TEXT")]
    load_id: Option<String>,
    /// For `vfq owner watch`: fail unless the file is still as it was found complete
    #[arg(long, hide = true)]
    expected_version: Option<FileVersion>,
    /// The CSV, JSON Lines or Parquet file, or - for standard input
    data_file: PathBuf,
}

/// The load whose publication the command waits for, and what it reports then.
type Outcome = (StoredLoad, String);

impl Arguments {
    pub async fn run(&self) -> CommandResult {
        let saved_options =
            self.mapping.as_deref().map(read_toml).transpose().map_err(Failure::usage)?;
        let options = self.options.clone().with_defaults(saved_options.unwrap_or_default());
        let key = read_fingerprint_key(&self.publish.config.read()?).map(FingerprintKey)?;
        let create_schema = |attributes| Schema { attributes, options: options.clone(), key };
        let file = OpenFile::open(&self.data_file)?;
        file.exit_on_decoder_panic();
        let input = if file.is_regular() {
            Input::from_regular_file(file, self.expected_version.clone())?
        } else {
            // No connection stays open while the pipe is read, since its writer can take hours.
            let attributes = self.publish.control_owner(async |client| {
                match client
                    .begin_load(LoadId::generate(), String::new())
                    .await
                    .map_err(classify_error)?
                {
                    LoadStart::New(attributes) => Ok(attributes),
                    LoadStart::Duplicate(_) => unreachable!("a generated identifier is unused"),
                }
            });
            Input::from_pipe(file, &create_schema(attributes.await?))?
        };
        let operation = self.publish.control_owner(async |client| {
            let load_id = self.load_id.as_deref().map_or(input.content_id, LoadId::from_label);
            // From here on the owner admits no other load, so the earlier files cannot change.
            let start = client.begin_load(load_id, input.absolute_name.clone()).await;
            let outcome = match start.map_err(classify_error)? {
                LoadStart::New(attributes) => {
                    self.load_input(client, &input, &create_schema(attributes)).await?
                }
                LoadStart::Duplicate(stored) => self.report_duplicate(&input, stored),
            };
            if let Some(path) = &self.save_mapping {
                write_toml(path, &options)?;
            }
            report_publication(client, outcome).await
        });
        operation.await
    }

    /// Completes the begun load with the rows of `input` that no earlier file has supplied.
    async fn load_input(
        &self,
        client: &mut ControlClient,
        input: &Input,
        schema: &Schema,
    ) -> CommandResult<Outcome> {
        let action = schema.options.repeated_rows;
        let history = match self.load_id.is_some() || action == Some(RepeatedRows::Keep) {
            true => FileHistory::default(),
            false => FileHistory::fetch(client, input).await?,
        };
        let Overlap { mut repetition, coincidence_count } =
            history.find_overlap(client, input, schema).await?;
        let ambiguity = repetition.as_mut().and_then(|repetition| repetition.ambiguity.take());
        if let (Some(ambiguity), None) = (ambiguity, action) {
            return Err(input.report_error(ambiguity.into()));
        }
        let stored = store_rows(client, input, schema, repetition.as_mut()).await?;
        if coincidence_count > 0 {
            print_diagnostic(format_args!(
                "note: rows loaded as new records although stored rows have their values, since \
                 chance explains that: {coincidence_count}"
            ));
        }
        let (name, row_count) = (&input.name, stored.rows.end - stored.rows.start);
        let Some(repetition) = repetition else {
            return Ok((stored, format!("loaded {row_count} rows from {name}")));
        };
        let (latest_load, latest_name) = history.get_load(repetition.latest_file_index);
        let repeated =
            format!("{} rows that repeat {latest_name} or earlier files", repetition.row_count);
        Ok(match row_count {
            0 => (
                latest_load,
                format!("{name} was already loaded ({repeated}), so nothing was added"),
            ),
            _ => (stored, format!("loaded {row_count} rows from {name}, and skipped {repeated}")),
        })
    }

    fn report_duplicate(&self, input: &Input, stored: StoredLoad) -> Outcome {
        print_diagnostic(
            "note: the file was not read, and the stored rows keep the columns and options of their \
             first load; to append its rows anyway, pass an unused --load-id",
        );
        let identity = self
            .load_id
            .as_ref()
            .map_or(input.name.clone(), |label| format!("--load-id {label:?}"));
        let row_count = stored.rows.end - stored.rows.start;
        (stored, format!("{identity} was already loaded ({row_count} rows), so nothing was added"))
    }
}

/// Appends the rows of `input` other than those of `repetition`, and commits the load.
async fn store_rows(
    client: &mut ControlClient,
    input: &Input,
    schema: &Schema,
    mut repetition: Option<&mut Repetition>,
) -> CommandResult<StoredLoad> {
    let mut profile = ProfileBuilder::default();
    let reading = input.read_batches(schema, async |mut batch| {
        profile.add_batch(&batch);
        if let Some(repetition) = &mut repetition {
            repetition.remove_rows(&mut batch);
        }
        let result = client.append_rows(batch.rows, batch.fingerprints).await;
        result.map_err(|error| input.report_refusal(error))
    });
    let report = reading.await?;
    report.notices.iter().for_each(|notice| print_diagnostic(format_args!("note: {notice}")));
    let summary = PROFILE_FORMAT.encode(&profile.build(report.identifiers.as_ref()));
    client.commit_load(summary).await.map_err(classify_error)
}

async fn report_publication(
    client: &mut ControlClient,
    (stored, summary): Outcome,
) -> CommandResult {
    let summary = escape_for_terminal(&summary);
    let error = match client.wait_until_published(stored).await {
        Ok(publication) => {
            writeln!(io::stdout(), "{summary}; {}", describe_publication(&publication))?;
            return Ok(());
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
