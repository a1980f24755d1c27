//! Configuration files, key files and durable, versioned, checksummed files.
//!
//! Every file that this module writes is readable only by its owner, replaces its predecessor atomically,
//! and is durable when the call returns. [`record_log`] has the files that servers append to.

pub mod disk;
#[cfg(feature = "testing")]
pub mod fixtures;
mod ownership;
pub mod record_log;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use toml::de::{DeTable, Deserializer};
use vfq_core::encoding::{decode, encode};
use vfq_core::keys::SecretKey;

use self::ownership::inherit_directory_ownership;
pub use self::ownership::inherit_ownership;
pub use self::ownership::open_private_file;

const SECRET_KEY_PREFIX: &str = "vfq-secret-key-v1:";
/// The value of the key `version` in a TOML file.
const TOML_VERSION: &str = "1";

/// A file cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The operating system reported an error.
    #[error("{}: {error}", path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        error: io::Error,
    },
    /// The content is damaged or is not of the expected format.
    #[error("{}: {reason}", path.display())]
    Invalid {
        /// The file.
        path: PathBuf,
        /// What is wrong with the content.
        reason: String,
    },
}

impl FileError {
    /// Returns a function for `map_err` that adds `path` to an I/O error.
    pub fn with_path(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io { path: path.to_owned(), error }
    }

    /// Reports that the content of `path` is invalid.
    pub fn invalid(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.to_owned(), reason: reason.to_string() }
    }

    /// Returns whether the file does not exist.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { error, .. } if error.kind() == io::ErrorKind::NotFound)
    }
}

/// A binary file format: `magic`, little-endian `version`, the encoded value, and the BLAKE3 hash
/// of all three.
#[derive(Debug, Clone, Copy)]
pub struct FileFormat {
    /// The bytes that identify the kind of file.
    pub magic: &'static [u8],
    /// The version of the encoded type.
    pub version: u16,
}

impl FileFormat {
    /// Returns the content of a file that holds `value`.
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let mut bytes = [self.magic, &self.version.to_le_bytes(), &encode(value)].concat();
        bytes.extend(blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// Decodes the content of a file, or returns what is wrong with it.
    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, String> {
        let (content, checksum) = bytes.split_last_chunk().ok_or("the file is truncated")?;
        let (version, payload) =
            content.strip_prefix(self.magic).and_then(<[u8]>::split_first_chunk).ok_or_else(
                || format!("the file does not start with \"{}\"", self.magic.escape_ascii()),
            )?;
        if blake3::hash(content) != blake3::Hash::from_bytes(*checksum) {
            return Err("the checksum does not match: the file is damaged".to_owned());
        }
        match u16::from_le_bytes(*version) {
            version if version == self.version => {
                decode(payload).map_err(|error| error.to_string())
            }
            version => Err(format!("format version is {version}, expected {}", self.version)),
        }
    }

    /// Writes `value` to `path` with [`write_atomically`].
    pub fn write(&self, path: &Path, value: &impl Serialize) -> Result<(), FileError> {
        write_atomically(path, &self.encode(value))
    }

    /// Reads the value in `path`.
    pub fn read<T: DeserializeOwned>(&self, path: &Path) -> Result<T, FileError> {
        let bytes = fs::read(path).map_err(FileError::with_path(path))?;
        self.decode(&bytes).map_err(|reason| FileError::invalid(path, reason))
    }
}

/// Replaces `path` with `bytes`. After an error or a crash it holds the old or the new content.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    tracing::trace!(path = %path.display(), "replacing a file");
    let directory = get_parent_directory(path);
    let replace_file = || {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        inherit_ownership(file.as_file(), directory)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path).map_err(io::Error::from)
    };
    replace_file().map_err(FileError::with_path(path))?;
    tracing::trace!(path = %path.display(), "replaced a file");
    sync_directory(directory)
}

/// Makes the creation, renaming and removal of files in `directory` durable.
pub fn sync_directory(directory: &Path) -> Result<(), FileError> {
    File::open(directory).and_then(|file| file.sync_all()).map_err(FileError::with_path(directory))
}

/// Durably creates `directory` and any missing parents, accessible only to their owner.
pub fn create_private_directory(directory: &Path) -> Result<(), FileError> {
    if directory.is_dir() {
        return Ok(());
    }
    let parent = get_parent_directory(directory);
    if parent != directory {
        create_private_directory(parent)?;
    }
    let created = fs::DirBuilder::new().recursive(true).mode(0o700).create(directory);
    let created = created.and_then(|()| inherit_directory_ownership(directory));
    created.map_err(FileError::with_path(directory))?;
    sync_directory(parent)
}

/// Reads the TOML file at `path`. A file without the key `version` has version 1.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = fs::read_to_string(path).map_err(FileError::with_path(path))?;
    let mut table = DeTable::parse(&text).map_err(|error| FileError::invalid(path, error))?;
    let version = table.get_mut().remove("version").map_or("1", |value| &text[value.span()]);
    if version != TOML_VERSION {
        let reason = format!("format version is {version}, expected {TOML_VERSION}");
        return Err(FileError::invalid(path, reason));
    }
    T::deserialize(Deserializer::from(table)).map_err(|mut error| {
        error.set_input(Some(&text));
        FileError::invalid(path, error)
    })
}

/// Writes `value` to `path` as TOML, after the key `version`.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text = toml::to_string(value).map_err(|error| FileError::invalid(path, error))?;
    write_atomically(path, format!("version = {TOML_VERSION}\n{text}").as_bytes())
}

/// Resolves a `path` written in `config_file` against that file's directory.
pub fn resolve_path(config_file: &Path, path: &Path) -> PathBuf {
    get_parent_directory(config_file).join(path)
}

/// Creates a key from a cryptographically secure generator that the operating system seeds.
pub fn generate_secret_key() -> SecretKey {
    SecretKey::from_seed(rand::random())
}

/// Writes `key` to `path`.
pub fn write_secret_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    write_atomically(
        path,
        format!("{SECRET_KEY_PREFIX}{}\n", hex::encode(key.to_seed())).as_bytes(),
    )
}

/// Reads a key that [`write_secret_key`] wrote.
pub fn read_secret_key(path: &Path) -> Result<SecretKey, FileError> {
    let text = fs::read_to_string(path).map_err(FileError::with_path(path))?;
    let digits = text.trim().strip_prefix(SECRET_KEY_PREFIX);
    let seed = digits.and_then(|digits| hex::FromHex::from_hex(digits).ok());
    seed.map(SecretKey::from_seed).ok_or_else(|| {
        FileError::invalid(path, format!("expected {SECRET_KEY_PREFIX} and 64 hexadecimal digits"))
    })
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    const FORMAT: FileFormat = FileFormat { magic: b"vfq-test", version: 1 };

    #[test]
    fn rejects_every_flipped_bit_and_truncation() {
        let bytes = FORMAT.encode(&"payload");
        assert_eq!(FORMAT.decode::<String>(&bytes).unwrap(), "payload");
        for bit_index in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(FORMAT.decode::<String>(&damaged).is_err());
            assert!(FORMAT.decode::<String>(&bytes[..bit_index / 8]).is_err());
        }
    }

    #[test]
    fn rejects_another_version() {
        let bytes = FileFormat { version: 2, ..FORMAT }.encode(&1u8);
        assert_eq!(FORMAT.decode::<u8>(&bytes).unwrap_err(), "format version is 2, expected 1");
    }

    #[test]
    fn toml_version_is_written_optional_and_checked_before_the_content() {
        type Content = std::collections::BTreeMap<String, u8>;
        let (file, content) = (tempfile::NamedTempFile::new().unwrap(), [("a".into(), 1)].into());
        let read_text = |text: &str| {
            fs::write(&file, text).unwrap();
            read_toml::<Content>(file.path()).map_err(|error| error.to_string())
        };
        assert_eq!(read_text("a = 1").as_ref(), Ok(&content));
        write_toml(file.path(), &content).unwrap();
        assert_eq!(fs::read_to_string(&file).unwrap(), "version = 1\na = 1\n");
        assert_eq!(read_text("\u{feff}version = 1\r\na = 1"), Ok(content));
        for (text, expected) in [
            ("version = 2\na = 'x'", "format version is 2, expected 1"),
            ("version = 1\na = 'x'", "line 2, column 5"),
        ] {
            let message = read_text(text).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn stores_keys_privately() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("nested/keys");
        let (path, key) = (directory.join("member.key"), generate_secret_key());
        create_private_directory(&directory).unwrap();
        write_secret_key(&path, &key).unwrap();
        assert_eq!(read_secret_key(&path).unwrap().public_key(), key.public_key());
        for path in [path, directory] {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);
        }
    }
}
