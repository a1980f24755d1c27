//! One file or pipe of a load.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io::{self, Read, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use vfq_store::{ContentHasher, LoadId};

use super::compression::{decompress, is_compressed};
use super::directory::MAX_DEPTH;
use super::spool::Spool;
use crate::error::IngestError;
use crate::format::{MAX_ROW_SIZE_BYTES, PARQUET_MAGIC, open_parquet_file, open_stream};
use crate::partition::Partition;
use crate::reader::{ReadSettings, RowReader};

/// The last bytes of a complete text: a line break in UTF-8 or UTF-16, or Ctrl-Z.
const COMPLETE_ENDINGS: [&[u8]; 4] = [b"\n", b"\r", b"\n\0", b"\x1a"];
/// The number of bytes at the start of a file that show its format.
const START_SIZE_BYTES: usize = 256;
const ENDING_SIZE_BYTES: u64 = 4;
const MAX_SMALL_SIZE_BYTES: u64 = 1 << 20;

/// A text that changes whenever a file is written or replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileVersion(String);

pub struct DataFile {
    /// The name for messages.
    pub name: String,
    pub content: Content,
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
        let content = if path == "-" {
            Content::from_pipe(io::stdin().as_fd().try_clone_to_owned()?.into())?
        } else {
            let file = File::open(path)?;
            match file.metadata()? {
                metadata if metadata.is_file() => {
                    Content::File { absolute_path: std::path::absolute(path)?, metadata }
                }
                _ => Content::from_pipe(file)?,
            }
        };
        Ok(Self { name: Self::format_name(path), content })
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

    /// Passes the file's reader to `read_rows`, which must exhaust it. Also returns the hash of the
    /// decompressed bytes.
    pub fn read<T>(
        &self,
        settings: &ReadSettings,
        read_rows: impl FnOnce(RowReader<'_>) -> Result<T, IngestError>,
    ) -> Result<(T, LoadId), IngestError> {
        let (options, mut magic) = (&settings.options, [0; PARQUET_MAGIC.len()]);
        let mapping = settings.create_mapping(match &self.content {
            Content::File { absolute_path, .. } => Partition::from_path(absolute_path),
            Content::Pipe(_) => Partition::default(),
        })?;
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
                    Ok((output, content_id.unwrap_or_else(|| self.compute_content_id())?))
                });
            }
            let mut hasher = ContentHasher::new(self.open_content()?);
            let result = open_stream(&mut hasher, &mapping, options)
                .and_then(|source| read_rows(RowReader::new(source, mapping, settings)?));
            Ok((result?, hasher.finish()?))
        })();
        self.check_version().and(result)
    }

    /// Returns the hash of the decompressed bytes, without parsing them.
    pub fn compute_content_id(&self) -> Result<LoadId, IngestError> {
        Ok(ContentHasher::new(self.open_content()?).finish()?)
    }

    /// Whether the file ends after a whole row.
    pub fn has_complete_ending(&self) -> io::Result<bool> {
        let spool = match &self.content {
            Content::File { absolute_path, .. } => return has_complete_ending(absolute_path),
            Content::Pipe(spool) => spool,
        };
        let ending_offset = spool.size_bytes().saturating_sub(ENDING_SIZE_BYTES);
        ends_after_row(spool.open_reader(0), spool.open_reader(ending_offset))
    }

    fn open_content(&self) -> io::Result<Box<dyn Read + Send + '_>> {
        match &self.content {
            Content::File { absolute_path, .. } => decompress(File::open(absolute_path)?),
            Content::Pipe(spool) => decompress(spool.open_reader(0)),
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

/// Whether the regular file at `path` ends after a whole row, or has a format with its own trailer.
pub fn has_complete_ending(path: &Path) -> io::Result<bool> {
    let mut ending = File::open(path)?;
    ending.seek(io::SeekFrom::Start(ending.metadata()?.len().saturating_sub(ENDING_SIZE_BYTES)))?;
    ends_after_row(File::open(path)?, ending)
}

fn list_change_markers(metadata: &Metadata) -> [u64; 4] {
    [metadata.ino(), metadata.len(), metadata.ctime() as u64, metadata.ctime_nsec() as u64]
}

fn ends_after_row(start: impl Read, ending: impl Read) -> io::Result<bool> {
    let (mut first_bytes, mut last_bytes) = (Vec::new(), Vec::new());
    start.take(START_SIZE_BYTES as u64).read_to_end(&mut first_bytes)?;
    ending.take(ENDING_SIZE_BYTES).read_to_end(&mut last_bytes)?;
    let is_json = first_bytes.iter().find(|byte| byte.is_ascii_graphic()) == Some(&b'{');
    Ok(COMPLETE_ENDINGS.iter().any(|ending| last_bytes.ends_with(ending))
        || is_compressed(&first_bytes)
        || is_json && last_bytes.ends_with(b"}")
        || first_bytes.starts_with(&PARQUET_MAGIC) && last_bytes.ends_with(&PARQUET_MAGIC))
}
