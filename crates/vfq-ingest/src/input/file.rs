//! One file or pipe of a load.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use vfq_store::{ContentHasher, LoadId};

use super::compression::{decompress, is_compressed};
use super::directory::{MAX_DEPTH, ResolvedPath};
use super::ending::EndingRecorder;
use super::spool::Spool;
use crate::error::IngestError;
use crate::format::{MAX_ROW_SIZE_BYTES, PARQUET_MAGIC, open_parquet_file, open_stream};
use crate::partition::PathPartitions;
use crate::reader::{ReadSettings, RowReader};

/// The extensions of the formats whose files always have a header.
const BINARY_EXTENSIONS: [&str; 6] = ["gz", "gzip", "zst", "zstd", "parquet", "parq"];
/// No compressor writes a larger file for an empty input.
const MAX_EMPTY_SIZE_BYTES: u64 = 4096;
const MAX_SMALL_SIZE_BYTES: u64 = 1 << 20;

/// A text that changes whenever a file is written or replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileVersion(String);

pub struct DataFile {
    /// The name for messages.
    pub name: String,
    pub content: Content,
    pub partitions: PathPartitions,
}

/// What a complete read has found about the decompressed bytes.
pub struct ContentSummary {
    pub id: LoadId,
    pub ends_after_row: bool,
}

pub enum Content {
    /// It is opened only while it is read, since a load can have thousands of files.
    File {
        absolute_path: PathBuf,
        metadata: Metadata,
    },
    Pipe(Box<Spool>),
}

impl FileVersion {
    /// Returns the version of the file at `path`, or of everything in and below that directory.
    pub fn read(path: &Path) -> io::Result<Self> {
        let (mut hasher, mut paths) = (blake3::Hasher::new(), vec![(path.to_owned(), 0)]);
        while let Some((path, depth)) = paths.pop() {
            let metadata = path.metadata()?;
            hasher.update(list_change_markers(&metadata).map(u64::to_le_bytes).as_flattened());
            if metadata.is_dir() && depth < MAX_DEPTH {
                let entries = path.read_dir()?.map(|entry| Ok((entry?.path(), depth + 1)));
                paths.extend(entries.collect::<io::Result<BTreeSet<_>>>()?);
            }
        }
        Ok(Self(hasher.finalize().to_string()))
    }

    /// Returns the text, from which [`From`] restores the version.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<String> for FileVersion {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl DataFile {
    /// Returns the name of `path` for messages.
    pub fn format_name(path: &Path) -> String {
        if path == "-" { "standard input".into() } else { path.display().to_string() }
    }

    /// Opens `path`, or standard input for `-`. A pipe is read to its end.
    pub fn open(path: &Path) -> Result<Self, IngestError> {
        let pipe = match path == "-" {
            true => io::stdin().as_fd().try_clone_to_owned()?.into(),
            false => File::open(path)?,
        };
        // A shell's here-document is a regular file that has no path.
        if path != "-"
            && pipe.metadata()?.is_file()
            && let Ok(real) = path.canonicalize()
        {
            return Self::open_regular_file(&ResolvedPath { written: path.into(), real });
        }
        let (name, partitions) = (Self::format_name(path), PathPartitions::default());
        Ok(Self { name, content: Content::from_pipe(pipe)?, partitions })
    }

    pub fn open_regular_file(
        ResolvedPath { written, real }: &ResolvedPath,
    ) -> Result<Self, IngestError> {
        Ok(Self {
            name: Self::format_name(written),
            content: Content::File { absolute_path: real.clone(), metadata: real.metadata()? },
            partitions: PathPartitions::new(written, real)?,
        })
    }

    /// Whether the file has no bytes after decompression. The load reports any error.
    pub fn is_empty(&self) -> bool {
        self.get_metadata().is_some_and(|metadata| metadata.len() <= MAX_EMPTY_SIZE_BYTES)
            && matches!(self.open_content().and_then(|mut content| content.read(&mut [0])), Ok(0))
    }

    /// Whether the file has 0 bytes, although its name has a format in which no file does.
    pub fn lacks_header(&self) -> bool {
        let extension = Path::new(&self.name).extension().unwrap_or_default();
        self.get_metadata().is_some_and(|metadata| metadata.len() == 0)
            && BINARY_EXTENSIONS.iter().any(|known| extension.eq_ignore_ascii_case(known))
    }

    /// Whether the file is too small for several threads.
    pub fn is_small(&self) -> bool {
        self.get_metadata().is_some_and(|metadata| metadata.len() <= MAX_SMALL_SIZE_BYTES)
    }

    pub fn get_metadata(&self) -> Option<&Metadata> {
        match &self.content {
            Content::File { metadata, .. } => Some(metadata),
            Content::Pipe(_) => None,
        }
    }

    /// Passes the file's reader to `read_rows`, which must exhaust it.
    pub fn read<T>(
        &self,
        settings: &ReadSettings,
        read_rows: impl FnOnce(RowReader<'_>) -> Result<T, IngestError>,
    ) -> Result<(T, ContentSummary), IngestError> {
        let (options, mut magic) = (&settings.options, [0; PARQUET_MAGIC.len()]);
        let PathPartitions { resolved, legacy, .. } = &self.partitions;
        let partition = if settings.has_legacy_rules { legacy } else { resolved };
        let mapping = settings.create_mapping(partition.clone())?;
        let result = (|| {
            if let Content::File { absolute_path, .. } = &self.content
                && let file = File::open(absolute_path)?
                && file.read_exact_at(&mut magic, 0).is_ok()
                && magic == PARQUET_MAGIC
            {
                // Parquet is read in any order, so it is hashed separately.
                return std::thread::scope(|scope| {
                    let hasher =
                        (!self.is_small()).then(|| scope.spawn(|| self.compute_content_id()));
                    let source = open_parquet_file(file, &mapping, options)?;
                    let output = read_rows(RowReader::new(source, mapping, settings)?)?;
                    let content_id =
                        hasher.map(|hasher| hasher.join().expect("hashing does not panic"));
                    let id = content_id.unwrap_or_else(|| self.compute_content_id())?;
                    Ok((output, ContentSummary { id, ends_after_row: true }))
                });
            }
            let mut content = EndingRecorder::new(self.open_content()?);
            let mut hasher = ContentHasher::new(&mut content);
            let result = open_stream(&mut hasher, &mapping, options)
                .and_then(|source| read_rows(RowReader::new(source, mapping, settings)?));
            let (output, id) = (result?, hasher.finish()?);
            Ok((output, ContentSummary { id, ends_after_row: content.ends_after_row() }))
        })();
        self.check_version().and(result)
    }

    /// Returns the hash of the decompressed bytes, without parsing them.
    pub fn compute_content_id(&self) -> Result<LoadId, IngestError> {
        Ok(ContentHasher::new(self.open_content()?).finish()?)
    }

    fn open_content(&self) -> io::Result<Box<dyn Read + Send + '_>> {
        match &self.content {
            Content::File { absolute_path, .. } => decompress(File::open(absolute_path)?),
            Content::Pipe(spool) => decompress(spool.open_reader()),
        }
    }

    fn check_version(&self) -> Result<(), IngestError> {
        let Content::File { absolute_path, metadata } = &self.content else { return Ok(()) };
        let is_unchanged = (absolute_path.metadata())
            .is_ok_and(|current| list_change_markers(&current) == list_change_markers(metadata));
        if is_unchanged { Ok(()) } else { Err(IngestError::ChangedFile) }
    }
}

impl Content {
    fn from_pipe(mut pipe: File) -> Result<Self, IngestError> {
        let (mut spool, mut bytes) = (Spool::create()?, Vec::new());
        while pipe.by_ref().take(2 * MAX_ROW_SIZE_BYTES as u64).read_to_end(&mut bytes)? > 0 {
            // An endless device must not fill the disk.
            if spool.size_bytes() == 0
                && bytes.len() > MAX_ROW_SIZE_BYTES
                && !(is_compressed(&bytes) || bytes.starts_with(&PARQUET_MAGIC))
                && memchr::memchr2(b'\n', b'\r', &bytes).is_none()
            {
                return Err(IngestError::RowTooLarge {
                    line: 1,
                    max_size_bytes: MAX_ROW_SIZE_BYTES,
                });
            }
            spool.append_bytes(&bytes)?;
            bytes.clear();
        }
        Ok(Self::Pipe(spool.into()))
    }
}

fn list_change_markers(metadata: &Metadata) -> [u64; 4] {
    [metadata.ino(), metadata.len(), metadata.ctime() as u64, metadata.ctime_nsec() as u64]
}
