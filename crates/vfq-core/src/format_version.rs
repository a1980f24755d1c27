//! The format version of a network, which selects the admission rules of its log, and the
//! encodings with which later versions add fields while those of version 1 stay unchanged.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The rules that a network follows. The genesis sets it, and only the steward raises it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
pub enum FormatVersion {
    /// The rules of release 0.1.0.
    V1 = 1,
    /// Roots commit to their rows, and rounds replace on-demand views.
    V2 = 2,
    /// A fraud proof of any size suspends its owner.
    V3 = 3,
    /// Owners retract rows, and there are no views.
    V4 = 4,
    /// The encodings of version 4, with the admission rules that `docs/log-format.md` lists.
    V5 = 5,
}

impl FormatVersion {
    /// The version of a new network.
    pub const CURRENT: Self = Self::V5;
}

/// The first field of a structure that had no version in [`FormatVersion::V1`], with its version.
///
/// In version 1, it is encoded as the field alone. In later ones, the field's default value and the
/// version precede it, so the default must not be a valid value of the field.
pub(crate) struct Versioned<T>(pub FormatVersion, pub T);

/// The fields of a version 1 structure, followed by later ones if [`Extensible::is_extended`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Extended<Base, Extension>(pub Base, pub Option<Extension>);

/// Fields whose values tell whether an extension follows them.
pub(crate) trait Extensible {
    fn is_extended(&self) -> bool;
}

/// A 32-bit field of version 1, and later fields that are omitted while they have their default.
///
/// Bit 32 of the varint announces the later fields, which follow it directly.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Flagged<Extension>(pub u32, pub Extension);

#[derive(Serialize, Deserialize)]
struct FlaggedField(u64);

impl Extensible for FlaggedField {
    fn is_extended(&self) -> bool {
        self.0 > u32::MAX.into()
    }
}

impl<E: Serialize + Default + PartialEq> Serialize for Flagged<E> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let extension = Some(&self.1).filter(|&extension| *extension != E::default());
        let field = FlaggedField(u64::from(self.0) | u64::from(extension.is_some()) << 32);
        Extended(field, extension).serialize(serializer)
    }
}

impl<'de, E: Deserialize<'de> + Default + PartialEq> Deserialize<'de> for Flagged<E> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Extended(FlaggedField(field), extension) = Extended::deserialize(deserializer)?;
        if field >> 33 != 0 || extension.as_ref() == Some(&E::default()) {
            return Err(D::Error::custom("a flagged field is not in canonical form"));
        }
        Ok(Self(field as u32, extension.unwrap_or_default()))
    }
}

impl From<FormatVersion> for u8 {
    fn from(version: FormatVersion) -> Self {
        version as Self
    }
}

impl TryFrom<u8> for FormatVersion {
    type Error = String;

    fn try_from(number: u8) -> Result<Self, String> {
        match number {
            1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            3 => Ok(Self::V3),
            4 => Ok(Self::V4),
            5 => Ok(Self::V5),
            _ => Err(format!("format version {number} is not supported")),
        }
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        u8::from(*self).fmt(formatter)
    }
}

impl<T: Serialize + Default> Serialize for Versioned<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self(FormatVersion::V1, field) => (field,).serialize(serializer),
            Self(version, field) => (T::default(), version, field).serialize(serializer),
        }
    }
}

impl<'de, T: Deserialize<'de> + Default + PartialEq> Deserialize<'de> for Versioned<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, VersionedVisitor(PhantomData))
    }
}

struct VersionedVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de> + Default + PartialEq> Visitor<'de> for VersionedVisitor<T> {
    type Value = Versioned<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a field with an optional format version")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let first: T = read_field(&mut fields)?;
        if first != T::default() {
            return Ok(Versioned(FormatVersion::V1, first));
        }
        match read_field(&mut fields)? {
            FormatVersion::V1 => Err(A::Error::custom("format version 1 is never encoded")),
            version => Ok(Versioned(version, read_field(&mut fields)?)),
        }
    }
}

impl<B: Serialize + Extensible, E: Serialize> Serialize for Extended<B, E> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        assert_eq!(self.0.is_extended(), self.1.is_some(), "the base announces its extension");
        match self {
            Self(base, None) => (base,).serialize(serializer),
            Self(base, Some(extension)) => (base, extension).serialize(serializer),
        }
    }
}

impl<'de, B: Deserialize<'de> + Extensible, E: Deserialize<'de>> Deserialize<'de>
    for Extended<B, E>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, ExtendedVisitor(PhantomData))
    }
}

struct ExtendedVisitor<B, E>(PhantomData<(B, E)>);

impl<'de, B: Deserialize<'de> + Extensible, E: Deserialize<'de>> Visitor<'de>
    for ExtendedVisitor<B, E>
{
    type Value = Extended<B, E>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("fields with an optional extension")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let base: B = read_field(&mut fields)?;
        let extension = base.is_extended().then(|| read_field(&mut fields)).transpose()?;
        Ok(Extended(base, extension))
    }
}

/// Reads the next element of `fields`, which must exist.
pub fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a field is missing"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn flagged_field_omits_a_default_extension() {
        for (extension, bytes) in [(0u8, &[7][..]), (9, &[0x87, 0x80, 0x80, 0x80, 0x10, 9])] {
            assert_eq!(encode(&Flagged(7, extension)), bytes);
            let decoded: Flagged<u8> = decode(bytes).unwrap();
            assert_eq!((decoded.0, decoded.1), (7, extension));
        }
        for [last_byte, extension] in [[0x10, 0], [0x20, 9]] {
            assert!(
                decode::<Flagged<u8>>(&[0x87, 0x80, 0x80, 0x80, last_byte, extension]).is_err()
            );
        }
    }

    #[test]
    fn version_1_keeps_the_encoding_of_the_field() {
        for (version, bytes) in [(FormatVersion::V1, &[7][..]), (FormatVersion::V2, &[0, 2, 7])] {
            assert_eq!(encode(&Versioned(version, 7u64)), bytes);
            let decoded: Versioned<u64> = decode(bytes).unwrap();
            assert_eq!((decoded.0, decoded.1), (version, 7));
        }
        for bytes in [&[0, 1, 7][..], &[0, 6, 7], &[0, 2], &[0]] {
            assert!(decode::<Versioned<u64>>(bytes).is_err(), "{bytes:?}");
        }
    }
}
