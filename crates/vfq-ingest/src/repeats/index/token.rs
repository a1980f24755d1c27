//! Tokens: 64-bit hashes of the facts by which stored rows are found.

use serde::Serialize;
use siphasher::sip::SipHasher13;
use vfq_core::encoding::encode;

use crate::repeats::profile::{Layout, RowDigests, StoredHash};
use crate::row_hash::mix_bits;

/// A kind of fact, and the loads among which it is looked up. Each `&str` is a source.
#[derive(Serialize)]
pub enum Scope<'a> {
    /// A segment has this layout.
    Layout(&'a Layout),
    /// A segment has a row of a date.
    Date(&'a Layout),
    /// A segment has a row with a hash of its values.
    Values(&'a Layout),
    /// A segment has a row with a hash of the key whose columns have this hash.
    Key(&'a str, u64),
    /// A segment has a row with a hash of its date and its unmapped fields.
    Fields(&'a Layout),
    /// A file has the given digests.
    File(&'a str),
    /// A file of release 0.1.0 has a digest of its values.
    LegacyFile(&'a str),
    /// A file extends the one that has the given digests.
    Extension(&'a str),
    /// A file has this name.
    Name(&'a str, &'a [u8]),
}

/// Computes the tokens of one scope.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Tokenizer(u64);

impl<'a> Scope<'a> {
    /// Returns the scope in which each row of `layout` has a token.
    pub fn of_rows(layout: &'a Layout) -> Self {
        match layout.stored_hash {
            StoredHash::Key { names_hash } => Self::Key(&layout.source, names_hash),
            _ => Self::Values(layout),
        }
    }

    pub fn create_tokenizer(&self) -> Tokenizer {
        Tokenizer(self.to_token())
    }

    /// Returns the token of a scope that has only one.
    pub fn to_token(&self) -> u64 {
        SipHasher13::new().hash(&encode(self))
    }
}

impl Tokenizer {
    #[inline]
    pub fn hash_word(self, word: u64) -> u64 {
        mix_bits(self.0 ^ word)
    }

    #[inline]
    pub fn hash_digests(self, digests: RowDigests) -> u64 {
        mix_bits(self.hash_word(digests.values) ^ digests.fingerprints)
    }
}
