//! Epochs: how the steward declares that the log continues from a copy.

use std::fmt;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::checkpoint::{RegistryKeySet, SignedCheckpoint, VerifierKey};
use crate::format_version::{Flagged, read_field};

/// Among the flags of an encoded epoch: [`RegistryKeySet::nodes`] follow the keys.
const NODES_FLAG: u8 = 4;

/// A part of each key set, and so of each checkpoint. Checkpoints with one `number` are consistent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    /// Rises whenever the steward completes a disaster recovery.
    pub number: u32,
    /// Whether the nodes sign nothing until the steward starts the next epoch.
    pub is_closed: bool,
    /// Whether the origin of the epoch's checkpoints names it. False in epoch 0, and in the epochs
    /// that earlier releases started.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_own_origin: bool,
}

impl Epoch {
    /// Returns whether no disaster recovery has begun.
    pub fn is_first(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the origin of the epoch's checkpoints, in the network with `network_origin`.
    pub fn build_origin(&self, network_origin: &str) -> String {
        match self.has_own_origin {
            true => format!("{network_origin}/epoch-{}", self.number),
            false => network_origin.to_owned(),
        }
    }

    /// Returns the binary form: the number, and a byte with the two flags from bit 0 on.
    fn to_fields(self) -> (u32, u8) {
        (self.number, u8::from(self.is_closed) | u8::from(self.has_own_origin) << 1)
    }

    fn from_fields((number, flags): (u32, u8)) -> Option<Self> {
        let (is_closed, has_own_origin) = (flags & 1 != 0, flags & 2 != 0);
        (flags < 4).then_some(Self { number, is_closed, has_own_origin })
    }
}

impl SignedCheckpoint {
    /// Returns the [`Epoch::number`] of the key set.
    pub fn epoch_number(&self) -> u32 {
        self.key_set.body.epoch.number
    }
}

/// The binary encoding omits the first epoch, which keeps the key sets of release 0.1.0 valid. Any
/// other epoch follows an empty list of keys, and precedes the real list.
impl Serialize for RegistryKeySet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { first_index, keys, epoch, nodes, .. } = self;
        let sequence = Flagged(self.sequence, self.steward.clone());
        if serializer.is_human_readable() {
            Self::serialize(self, serializer)
        } else if !nodes.is_empty() {
            let (number, flags) = epoch.to_fields();
            let epoch = (number, flags | NODES_FLAG);
            (sequence, first_index, &keys[..0], epoch, keys, nodes).serialize(serializer)
        } else if epoch.is_first() && !keys.is_empty() {
            (sequence, first_index, keys).serialize(serializer)
        } else {
            (sequence, first_index, &keys[..0], epoch.to_fields(), keys).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for RegistryKeySet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        deserializer.deserialize_tuple(6, KeySetVisitor)
    }
}

struct KeySetVisitor;

impl<'de> Visitor<'de> for KeySetVisitor {
    type Value = RegistryKeySet;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a registry key set")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<RegistryKeySet, A::Error> {
        let (Flagged(sequence, steward), first_index) =
            (read_field(&mut fields)?, read_field(&mut fields)?);
        let (mut epoch, mut keys) =
            (Epoch::default(), read_field::<Vec<VerifierKey>, _>(&mut fields)?);
        let mut nodes = Vec::new();
        if keys.is_empty() {
            let (number, flags): (u32, u8) = read_field(&mut fields)?;
            epoch = Epoch::from_fields((number, flags & !NODES_FLAG))
                .ok_or_else(|| A::Error::custom("the epoch has an unknown flag"))?;
            keys = read_field(&mut fields)?;
            if flags & NODES_FLAG != 0 {
                nodes = read_field(&mut fields)?;
                if nodes.is_empty() {
                    return Err(A::Error::custom("an empty list of nodes is never encoded"));
                }
            } else if epoch.is_first() && !keys.is_empty() {
                return Err(A::Error::custom("the first epoch is never encoded"));
            }
        }
        Ok(RegistryKeySet { sequence, first_index, keys, epoch, nodes, steward })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};
    use crate::keys::PublicKey;

    #[test]
    fn each_epoch_has_one_encoding_and_the_first_has_the_released_one() {
        let keys = vec![VerifierKey { name: "registry-0".into(), public_key: PublicKey([1; 32]) }];
        let first = RegistryKeySet { keys, ..Default::default() };
        assert_eq!(encode(&first), encode(&(0u32, 0u64, &first.keys)));
        for fields in [(0, 0), (0, 1), (1, 0), (1, 2), (1, 3)] {
            let epoch = Epoch::from_fields(fields).unwrap();
            let mut key_set = RegistryKeySet { epoch, ..first.clone() };
            assert_eq!(decode::<RegistryKeySet>(&encode(&key_set)).unwrap(), key_set);
            key_set.set_nodes(first.list_nodes());
            assert_eq!(decode::<RegistryKeySet>(&encode(&key_set)).unwrap(), key_set);
        }
        assert!(decode::<RegistryKeySet>(&encode(&([0u8; 5], &first.keys))).is_err());
        assert!(decode::<RegistryKeySet>(&encode(&([0u8, 0, 0, 1, 8], &first.keys))).is_err());
        assert!(decode::<RegistryKeySet>(&encode(&([0u8, 0, 0, 1, 4], &first.keys, 0u8))).is_err());
    }
}
