//! The encoding of a whole replica, as registry nodes store and send it.

use std::fmt;
use std::sync::Arc;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vfq_core::format_version::read_field;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::state::RegistryState;

use crate::{Replica, require_rounds};

impl Replica {
    fn has_pins_or_certifiers(&self) -> bool {
        self.catalog().list_pins().next().is_some() || self.catalog().has_ever_had_certifiers()
    }

    /// Returns the digest of what a snapshot holds outside the state root: the recent requests, the
    /// open rounds, the ledger of periods and the replaced keys.
    pub fn compute_admission_digest(&self) -> Hash {
        let (requests, key_digest) = (&self.recent_requests, self.replaced_keys.digest);
        if !self.has_result_blocks() {
            let parts = (requests, &self.open_rounds_v2, key_digest);
            return hash_value("vfq/admission-state/v1", &parts);
        }
        let mut digests = self.open_rounds.list_digests();
        digests.extend(self.catalog().has_ever_had_certifiers().then(|| self.ledger.get_digest()));
        hash_value("vfq/admission-state/v2", &(requests, digests, key_digest))
    }
}

/// A snapshot for a registry node: the whole state, with the recent requests and, from format
/// version 2 on, the open rounds. Version 3 adds the replaced keys. The first pin or certifier adds
/// the pinned states and the ledger of periods, and from version 5 on the overdue reports.
impl Serialize for Replica {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let common = (self.delta_since(0), &self.recent_requests);
        match require_rounds(self) {
            Ok(()) if self.has_pins_or_certifiers() => {
                let (rounds, keys) = (&self.open_rounds, &self.replaced_keys);
                let later_fields = (self.list_pinned_deltas(), &self.ledger);
                if self.has_overdue_reports() {
                    (common, rounds, keys, later_fields, &self.ledger.reports).serialize(serializer)
                } else {
                    (common, rounds, keys, later_fields).serialize(serializer)
                }
            }
            Ok(()) if self.has_result_blocks() => {
                (common, &self.open_rounds, &self.replaced_keys).serialize(serializer)
            }
            Ok(()) if self.has_replaced_key_list() => {
                (common, &self.open_rounds_v2, &self.replaced_keys).serialize(serializer)
            }
            Ok(()) => (common, &self.open_rounds_v2).serialize(serializer),
            Err(_) => (common,).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Replica {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(5, SnapshotVisitor)
    }
}

struct SnapshotVisitor;

impl<'de> Visitor<'de> for SnapshotVisitor {
    type Value = Replica;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a snapshot of the registry state")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Replica, A::Error> {
        let (delta, recent_requests) = read_field(&mut fields)?;
        let mut replica =
            Replica::from(RegistryState::apply_delta(None, &delta).map_err(A::Error::custom)?);
        replica.recent_requests = recent_requests;
        if replica.has_result_blocks() {
            replica.open_rounds = read_field(&mut fields)?;
        } else if require_rounds(&replica).is_ok() {
            replica.open_rounds_v2 = read_field(&mut fields)?;
        }
        if replica.has_replaced_key_list() {
            replica.replaced_keys = read_field(&mut fields)?;
        }
        if replica.has_pins_or_certifiers() {
            let deltas: Vec<_>;
            (deltas, replica.ledger) = read_field(&mut fields)?;
            replica.state.apply_pinned_deltas(&deltas).map_err(A::Error::custom)?;
            if replica.has_overdue_reports() {
                Arc::make_mut(&mut replica.ledger).reports = read_field(&mut fields)?;
            }
        }
        Ok(replica)
    }
}
