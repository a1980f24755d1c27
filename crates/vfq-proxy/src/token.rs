//! The secret that separates the analyst from the machine's other users and from web pages.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use vfq_files::{FileError, write_atomically};

/// The fewest characters of a token that someone has chosen.
const MIN_TOKEN_CHARACTERS: usize = 20;

/// A secret. It implements neither `Debug` nor `Display`, so that it cannot be logged by accident.
#[derive(Clone)]
pub struct Token(String);

impl Token {
    /// Reads the token in `path`, after writing a random one there if the file does not exist.
    pub fn read_or_create(path: &Path) -> Result<Self, FileError> {
        if !path.try_exists().map_err(FileError::with_path(path))? {
            let secret = hex::encode(rand::random::<[u8; 16]>());
            write_atomically(path, format!("{secret}\n").as_bytes())?;
        }
        let mode = fs::metadata(path).map_err(FileError::with_path(path))?.permissions().mode();
        if mode & 0o077 != 0 {
            return Err(FileError::invalid(
                path,
                "other users can access the token: run chmod 600",
            ));
        }
        let text = fs::read_to_string(path).map_err(FileError::with_path(path))?;
        let secret = text.trim();
        let is_url_safe = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        if secret.len() < MIN_TOKEN_CHARACTERS || !secret.bytes().all(is_url_safe) {
            let reason =
                format!("expected at least {MIN_TOKEN_CHARACTERS} letters, digits, '-' or '_'");
            return Err(FileError::invalid(path, reason));
        }
        Ok(Self(secret.to_owned()))
    }

    /// Returns the text of the token.
    pub fn expose_secret(&self) -> &str {
        &self.0
    }

    /// Returns whether `candidate` is the token. Comparing two hashes takes constant time.
    pub(crate) fn matches(&self, candidate: &[u8]) -> bool {
        blake3::hash(candidate) == blake3::hash(self.0.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_private_token_and_rejects_a_shared_or_short_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("analyst.token");
        let [created, read] = [(); 2].map(|()| Token::read_or_create(&path).unwrap());
        assert!(read.matches(created.expose_secret().as_bytes()));
        assert!(!read.matches(b""));

        let read_error = || Token::read_or_create(&path).err().unwrap().to_string();
        fs::write(&path, "secret\n").unwrap();
        assert!(read_error().contains("at least 20"));
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        assert!(read_error().contains("chmod 600"));
    }
}
