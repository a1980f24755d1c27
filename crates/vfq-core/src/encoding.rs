//! The binary encoding of messages, log entries and signed structures (postcard).
//!
//! Encoding is deterministic and injective. Decoding also accepts padded varints, so hashes and
//! signatures of a structure always cover its re-encoded bytes, never the bytes received.

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The reason that bytes are not an encoding of the requested type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are truncated or hold an invalid value.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// This many bytes follow the value.
    #[error("{0} unconsumed bytes follow the encoded value")]
    TrailingBytes(usize),
}

/// Returns the encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_into(Vec::new(), value)
}

/// Returns `buffer` followed by the encoding of `value`.
pub fn encode_into<T: Serialize + ?Sized>(buffer: Vec<u8>, value: &T) -> Vec<u8> {
    postcard::to_extend(value, buffer).expect("every encoded type has sequences of known length")
}

/// Returns the length of the encoding of `value`, without allocating.
pub fn count_encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every encoded type has sequences of known length")
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}

/// Serializes a byte slice at once. Serde's default encodes the same bytes, but one at a time.
pub fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Serde adapter for 32 bytes: hexadecimal in text formats, raw bytes in the binary encoding.
pub(crate) mod hex_or_raw {
    use super::*;

    pub fn serialize<S: Serializer>(bytes: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(&hex::encode(bytes))
        } else {
            bytes.serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
        if deserializer.is_human_readable() {
            hex::FromHex::from_hex(String::deserialize(deserializer)?)
                .map_err(|_| D::Error::custom("expected 64 hexadecimal digits"))
        } else {
            Deserialize::deserialize(deserializer)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_truncated_and_extended_input() {
        let mut bytes = encode(&(300u32, "text"));
        assert_eq!(decode(&bytes), Ok((300u32, "text")));
        assert!(decode::<(u32, &str)>(&bytes[..bytes.len() - 1]).is_err());
        bytes.push(0);
        assert_eq!(decode::<(u32, &str)>(&bytes), Err(DecodeError::TrailingBytes(1)));
    }
}
