//! `vfq owner ingest`. The command parses the file and streams batches to the owner, which therefore
//! needs no access to the file and never sees its unmapped columns.

use std::fs::{File, Metadata};
use std::io::{self, IsTerminal, Seek, Write};
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use tokio::sync::mpsc;
use vfq_core::ids::AttributeId;
use vfq_core::rows::RowBatch;
use vfq_core::schema::Attribute;
use vfq_ingest::{ColumnMapping, CsvReader, DecimalSeparator, Delimiter, IngestOptions};
use vfq_owner::{ControlClient, LoadId, LoadStart, OwnerError, StoredLoad};

use super::{PublishArguments, classify_error, describe_publication};
use crate::exit::{CommandResult, Failure, FailureKind};

/// The number of parsed batches that may wait for the owner.
const MAX_QUEUED_BATCHES: usize = 2;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    publish: PublishArguments,
    /// Read an attribute from a column. Without this, reads the columns named like attributes
    #[arg(long, value_name = "ATTRIBUTE=COLUMN")]
    map: Vec<ColumnMapping>,
    /// The field separator [default: detected]
    #[arg(long, value_name = "CHAR")]
    delimiter: Option<Delimiter>,
    /// The spelling of dates, such as %d/%m/%Y [default: detected if unambiguous]
    #[arg(long, value_name = "STRFTIME")]
    date_format: Option<String>,
    /// The decimal separator, for numbers in which it is ambiguous
    #[arg(long, value_name = "point|comma")]
    decimal_separator: Option<DecimalSeparator>,
    /// Identify the load by this text instead of by the file's content. Required for a pipe
    #[arg(long, value_name = "TEXT")]
    load_id: Option<String>,
    /// The CSV file
    data_file: PathBuf,
}

struct InputFile {
    file: File,
    /// From before `load_id` was computed.
    metadata: Metadata,
    load_id: LoadId,
}

impl Arguments {
    pub async fn run(self) -> CommandResult {
        let input = self.open_input().map_err(|error| self.report_invalid_file(error))?;
        self.publish.control_owner(async |client| self.ingest_file(client, input).await).await
    }

    fn open_input(&self) -> anyhow::Result<InputFile> {
        let mut file = File::open(&self.data_file)?;
        let metadata = file.metadata()?;
        let load_id = match &self.load_id {
            Some(label) => LoadId::from_label(label),
            None => {
                ensure!(metadata.is_file(), "not a regular file; a pipe needs --load-id");
                let load_id = LoadId::from_content(&file)?;
                file.rewind()?;
                load_id
            }
        };
        Ok(InputFile { file, metadata, load_id })
    }

    async fn ingest_file(&self, client: &mut ControlClient, input: InputFile) -> CommandResult {
        let name = self.data_file.display().to_string();
        let start = client.begin_load(input.load_id, name.clone()).await.map_err(classify_error)?;
        let (stored, is_duplicate) = match start {
            LoadStart::New(attributes) => {
                (self.store_rows(client, input, attributes).await?, false)
            }
            LoadStart::Duplicate(stored) => {
                eprintln!(
                    "note: the file was not read, and the stored rows keep the columns and options \
                     of their first load; to append its rows anyway, pass an unused --load-id"
                );
                (stored, true)
            }
        };
        let row_count = stored.rows.end - stored.rows.start;
        let summary = if is_duplicate {
            let identity =
                self.load_id.as_ref().map_or(name, |label| format!("--load-id {label:?}"));
            format!("{identity} was already loaded ({row_count} rows), so nothing was added")
        } else {
            format!("loaded {row_count} rows from {name}")
        };
        let error = match client.wait_until_published(stored).await {
            Ok(publication) => {
                writeln!(io::stdout(), "{summary}; {}", describe_publication(&publication))?;
                return Ok(());
            }
            Err(OwnerError::RowsLost(loss)) => anyhow!("{summary}, but {loss}"),
            Err(error @ (OwnerError::Timeout { .. } | OwnerError::Stopped)) => anyhow!(
                "{summary}, but {error}. The owner publishes the rows as soon as it can; repeating \
                 this command waits for that and adds nothing"
            ),
            Err(error) => return Err(classify_error(error)),
        };
        Err(Failure::new(FailureKind::Unavailable, error))
    }

    async fn store_rows(
        &self,
        client: &mut ControlClient,
        input: InputFile,
        attributes: Vec<(AttributeId, Attribute)>,
    ) -> CommandResult<StoredLoad> {
        let options = IngestOptions {
            mappings: self.map.clone(),
            delimiter: self.delimiter,
            date_format: self.date_format.clone(),
            decimal_separator: self.decimal_separator,
        };
        let (sender, mut batches) = mpsc::channel(MAX_QUEUED_BATCHES);
        let parser =
            tokio::task::spawn_blocking(move || input.parse_rows(&attributes, &options, &sender));
        let mut progress = ProgressLine::default();
        while let Some(batch) = batches.recv().await {
            progress.add_rows(batch.row_count);
            client.append_rows(batch).await.map_err(classify_error)?;
        }
        drop(progress);
        for notice in parser.await?.map_err(|error| self.report_invalid_file(error))? {
            eprintln!("note: {notice}");
        }
        client.commit_load().await.map_err(classify_error)
    }

    fn report_invalid_file(&self, error: anyhow::Error) -> Failure {
        Failure::usage(
            error.context(format!("nothing was loaded from {}", self.data_file.display())),
        )
    }
}

impl InputFile {
    /// Sends every row to `batches`, and returns the reader's notices.
    fn parse_rows(
        self,
        attributes: &[(AttributeId, Attribute)],
        options: &IngestOptions,
        batches: &mpsc::Sender<RowBatch>,
    ) -> anyhow::Result<Vec<String>> {
        let attributes: Vec<_> =
            attributes.iter().map(|(id, attribute)| (*id, attribute)).collect();
        let mut reader = CsvReader::new(&self.file, &attributes, options)?;
        for batch in &mut reader {
            batches.blocking_send(batch?).ok().context("the load was aborted")?;
        }
        let (before, after) = (&self.metadata, self.file.metadata()?);
        ensure!(
            !before.is_file()
                || (before.len(), before.modified()?) == (after.len(), after.modified()?),
            "the file changed while it was being read"
        );
        Ok(reader.format_notices())
    }
}

/// A row counter on the terminal, erased when dropped.
#[derive(Default)]
struct ProgressLine {
    row_count: usize,
}

impl ProgressLine {
    fn add_rows(&mut self, row_count: usize) {
        self.row_count += row_count;
        Self::replace_text(&format!("{} rows read", self.row_count));
    }

    fn replace_text(text: &str) {
        if io::stderr().is_terminal() {
            eprint!("\r\x1b[K{text}");
        }
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        Self::replace_text("");
    }
}
