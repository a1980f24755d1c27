//! A data file or a pipe, whose rows can be read more than once.

use std::fs::{File, Metadata};
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use tokio::sync::mpsc;
use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;
use vfq_ingest::{FileColumns, FingerprintKey, IngestError, IngestOptions, RowReader, SourceBatch};
use vfq_owner::{ContentHasher, LoadId, OwnerError};

use super::spool::Spool;
use crate::commands::owner::get_failure_kind;
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::output::replace_terminal_line;

/// The number of parsed batches that may wait for the owner.
const MAX_QUEUED_BATCHES: usize = 2;
/// The last bytes of a complete text: a line break in UTF-8 or UTF-16, or Ctrl-Z.
const COMPLETE_ENDINGS: [&[u8]; 4] = [b"\n", b"\r", b"\n\0", b"\x1a"];
/// The number of bytes at the start of a file that show its format.
const START_SIZE_BYTES: usize = 256;

/// What to read from an input, and how.
#[derive(Clone)]
pub struct Schema {
    pub attributes: Vec<(AttributeId, Attribute)>,
    pub options: IngestOptions,
    pub key: FingerprintKey,
}

/// A text that changes whenever a file is written or replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileVersion(String);

/// A file, or a pipe that has not been read yet.
pub struct OpenFile {
    file: File,
    name: String,
    /// The absolute path and the version of a regular file.
    identity: Option<(String, FileVersion)>,
}

pub struct Input {
    /// The name for messages.
    pub name: String,
    /// The name that the owner stores, which does not depend on the working directory.
    pub absolute_name: String,
    /// Identifies the bytes.
    pub content_id: LoadId,
    source: Arc<Source>,
}

/// What a reader has found besides rows.
#[derive(Clone, Default)]
pub struct ReadReport {
    pub notices: Vec<String>,
    pub columns: FileColumns,
    pub inferred_options: IngestOptions,
}

enum Source {
    File {
        file: File,
        version: FileVersion,
        /// Whether nobody has confirmed that its writer has finished.
        is_watched: bool,
    },
    Pipe(Box<Spool>),
}

/// A reader that copies its input to `spool`, and remembers how it starts and ends.
struct Pipe {
    file: File,
    first_bytes: Vec<u8>,
    last_bytes: [u8; 4],
    spool: Spool,
}

impl Read for Pipe {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = self.file.read(buffer)?;
        self.first_bytes
            .extend(buffer[..size].iter().take(START_SIZE_BYTES - self.first_bytes.len()));
        for &byte in &buffer[size.saturating_sub(self.last_bytes.len())..size] {
            self.last_bytes[0] = byte;
            self.last_bytes.rotate_left(1);
        }
        self.spool.append_bytes(&buffer[..size])?;
        Ok(size)
    }
}

impl FileVersion {
    pub fn new(metadata: &Metadata) -> Self {
        let (seconds, nanoseconds) = (metadata.ctime(), metadata.ctime_nsec());
        Self(format!("{}:{}:{seconds}:{nanoseconds}", metadata.ino(), metadata.len()))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<String> for FileVersion {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl OpenFile {
    /// Opens `path`, or standard input for `-`.
    pub fn open(path: &Path) -> CommandResult<Self> {
        if path == "-" {
            let file = io::stdin().as_fd().try_clone_to_owned()?.into();
            return Ok(Self { file, name: "standard input".to_owned(), identity: None });
        }
        let name = path.display().to_string();
        let open_file = || -> io::Result<Self> {
            let (file, absolute_name) =
                (File::open(path)?, std::path::absolute(path)?.display().to_string());
            let metadata = file.metadata()?;
            let identity = metadata.is_file().then(|| (absolute_name, FileVersion::new(&metadata)));
            Ok(Self { file, name: name.clone(), identity })
        };
        open_file().map_err(|error| report_failure(&name, FailureKind::Usage, error))
    }

    /// Reports a panic of the Parquet decoder as an invalid file. Exiting aborts any load.
    pub fn exit_on_decoder_panic(&self) {
        let name = self.name.clone();
        vfq_ingest::set_decoder_panic_handler(move |error| {
            report_failure(&name, FailureKind::Usage, error).report();
            std::process::exit(FailureKind::Usage as i32);
        });
    }

    pub fn is_regular(&self) -> bool {
        self.identity.is_some()
    }
}

impl Input {
    /// Hashes a regular file. Reading it fails if it differs from `expected_version`, or changes.
    pub fn from_regular_file(
        OpenFile { file, name, identity }: OpenFile,
        expected_version: Option<FileVersion>,
    ) -> CommandResult<Self> {
        let (absolute_name, version) = identity.expect("the file is regular");
        let content_id = (ContentHasher::new(&file).finish())
            .map_err(|error| report_failure(&name, FailureKind::Other, error))?;
        let is_watched = expected_version.is_some();
        let source =
            Source::File { file, is_watched, version: expected_version.unwrap_or(version) };
        Ok(Self { name, absolute_name, content_id, source: source.into() })
    }

    /// Reads a pipe to its end. An invalid row is reported later, since it does not matter if the bytes
    /// are loaded already.
    pub fn from_pipe(
        OpenFile { file: pipe, name, .. }: OpenFile,
        schema: &Schema,
    ) -> CommandResult<Self> {
        let report_error = |error| report_failure(&name, FailureKind::Usage, error);
        let spool = Spool::create().context("cannot create a temporary file")?;
        let mut pipe = Pipe { file: pipe, first_bytes: Vec::new(), last_bytes: [0; _], spool };
        let mut hasher = ContentHasher::new(&mut pipe);
        let error =
            RowReader::from_stream(&mut hasher, &schema.attributes, &schema.options, schema.key)
                .map_err(report_error)?
                .find_map(Result::err);
        if let Some(error @ (IngestError::Io(_) | IngestError::RowTooLarge { .. })) = error {
            return Err(report_error(error));
        }
        let content_id = hasher.finish()?;
        if error.is_none() && !ends_after_row(&pipe.first_bytes, &pipe.last_bytes) {
            let error = anyhow!(
                "it ends inside a line, so its writer may have failed in the middle of a value; if it \
                 is complete, end it with a line break or load it from a file"
            );
            return Err(report_failure(&name, FailureKind::Usage, error));
        }
        let source = Source::Pipe(pipe.spool.into());
        Ok(Self { absolute_name: name.clone(), name, content_id, source: source.into() })
    }

    /// Passes every batch to `visit`, while another thread parses the next, and sets `report`.
    /// The outer error is that of `visit`, and the inner one is the input's.
    pub async fn read_batches(
        &self,
        schema: &Schema,
        report: &mut ReadReport,
        mut visit: impl AsyncFnMut(SourceBatch) -> CommandResult,
    ) -> CommandResult<anyhow::Result<()>> {
        let (source, schema) = (self.source.clone(), schema.clone());
        let (sender, mut batches) = mpsc::channel(MAX_QUEUED_BATCHES);
        let parser = tokio::task::spawn_blocking(move || {
            let mut report = ReadReport::default();
            let result =
                source.read_batches(&schema, &mut report, |batch| Ok(sender.blocking_send(batch)?));
            (report, result)
        });
        let mut progress = ProgressLine::default();
        while let Some(batch) = batches.recv().await {
            progress.add_rows(batch.rows.row_count);
            visit(batch).await?;
        }
        let result;
        (*report, result) = parser.await?;
        Ok(result)
    }

    /// Whether the first lines of the input, for any of `line_counts`, have `content_id`.
    pub async fn starts_with_content(
        &self,
        content_id: LoadId,
        line_counts: Range<u64>,
    ) -> CommandResult<bool> {
        let source = self.source.clone();
        let search = move || match &*source {
            Source::File { file, .. } => {
                (&*file).rewind()?;
                ContentHasher::new(file).has_prefix(content_id, line_counts)
            }
            Source::Pipe(spool) => {
                ContentHasher::new(spool.open_reader()).has_prefix(content_id, line_counts)
            }
        };
        let result = tokio::task::spawn_blocking(search).await?;
        result.map_err(|error| report_failure(&self.name, FailureKind::Other, error))
    }

    /// Reports that the input is invalid or ambiguous.
    pub fn report_error(&self, error: anyhow::Error) -> Failure {
        report_failure(&self.name, FailureKind::Usage, error)
    }

    /// Reports that the owner did not accept a batch.
    pub fn report_refusal(&self, error: OwnerError) -> Failure {
        report_failure(&self.name, get_failure_kind(&error), error)
    }
}

impl Source {
    fn read_batches(
        &self,
        Schema { attributes, options, key }: &Schema,
        report: &mut ReadReport,
        send_batch: impl Fn(SourceBatch) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        match self {
            Self::File { file, version, is_watched } => {
                ensure!(
                    !is_watched || options.allow_unterminated_line || has_complete_ending(file)?,
                    "it ends inside a line, so its upload may have failed in the middle of a value; if \
                     its writer omits the last line break, set allow_unterminated_line = true in the mapping"
                );
                let mut reader =
                    RowReader::from_file(file.try_clone()?, attributes, options, *key)?;
                let result = reader.try_for_each(|batch| send_batch(batch?));
                let is_unchanged = FileVersion::new(&file.metadata()?) == *version;
                ensure!(is_unchanged, "the file changed while it was being read");
                *report = ReadReport::new(reader);
                result
            }
            Self::Pipe(spool) => {
                let mut reader =
                    RowReader::from_stream(spool.open_reader(), attributes, options, *key)?;
                let result = reader.try_for_each(|batch| send_batch(batch?));
                *report = ReadReport::new(reader);
                result
            }
        }
    }
}

impl ReadReport {
    fn new(reader: RowReader<'_>) -> Self {
        Self {
            notices: reader.format_notices(),
            columns: reader.describe_columns(),
            inferred_options: reader.infer_options(),
        }
    }
}

/// Whether the regular `file` ends after a whole row.
pub fn has_complete_ending(file: &File) -> io::Result<bool> {
    let (mut start, mut ending) = ([0; START_SIZE_BYTES], [0; 4]);
    let start_size = file.read_at(&mut start, 0)?;
    let offset = file.metadata()?.len().saturating_sub(ending.len() as u64);
    let size = file.read_at(&mut ending, offset)?;
    Ok(ends_after_row(&start[..start_size], &ending[..size]))
}

/// Whether a data file with `first_bytes` and `last_bytes` ends after a whole row.
fn ends_after_row(first_bytes: &[u8], last_bytes: &[u8]) -> bool {
    let is_json = first_bytes.iter().find(|byte| byte.is_ascii_graphic()) == Some(&b'{');
    COMPLETE_ENDINGS.iter().any(|ending| last_bytes.ends_with(ending))
        || is_json && last_bytes.ends_with(b"}")
        || first_bytes.starts_with(b"PAR1") && last_bytes.ends_with(b"PAR1")
}

fn report_failure(name: &str, kind: FailureKind, error: impl Into<anyhow::Error>) -> Failure {
    Failure::new(kind, error.into().context(format!("nothing was loaded from {name}")))
}

/// A row counter on the terminal, erased when dropped.
#[derive(Default)]
struct ProgressLine {
    row_count: usize,
}

impl ProgressLine {
    fn add_rows(&mut self, row_count: usize) {
        self.row_count += row_count;
        replace_terminal_line(format!("{} rows read", self.row_count));
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        replace_terminal_line("");
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::build_base_schema;

    use super::*;

    #[test]
    fn watched_file_that_ends_inside_a_line_is_refused() {
        let is_accepted = |content: &str, is_watched: bool, allow_unterminated_line| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, content).unwrap();
            let version = is_watched.then(|| FileVersion::new(&file.path().metadata().unwrap()));
            let input = OpenFile::open(file.path())
                .and_then(|file| Input::from_regular_file(file, version));
            let schema = Schema {
                attributes: (0..).map(AttributeId).zip(build_base_schema()).collect(),
                options: IngestOptions { allow_unterminated_line, ..Default::default() },
                key: FingerprintKey([7; _]),
            };
            input
                .ok()
                .unwrap()
                .source
                .read_batches(&schema, &mut ReadReport::default(), |_| Ok(()))
                .is_ok()
        };
        assert!(!is_accepted("age\n4", true, false));
        assert!(is_accepted("age\n4", true, true));
        assert!(is_accepted("age\n4", false, false));
        assert!(is_accepted("age\n41\n", true, false));
        assert!(is_accepted("age\n41\n\x1a", true, false));
    }
}
