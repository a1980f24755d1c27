//! Which nodes a client of the registry connects to. Every role follows changes in this way.
//!
//! The key set of the client's latest checkpoint is *logged*. While no checkpoint arrives, the client
//! asks each address that it knows for a later set. The steward has signed that, so the sender need
//! not have a known key. Such an *announced* set may never be logged, and so only adds nodes.

use std::time::Duration;

use tokio::time::{Instant, timeout};
use vfq_core::checkpoint::{MAX_REGISTRY_KEYS, RegistryKeySet};
use vfq_core::entry::MAX_WRITE_BYTES;
use vfq_core::keys::{SecretKey, Signed};
use vfq_protocol::limits::HANDSHAKE_TIMEOUT;
use vfq_protocol::{ClientMessage, Request, RequestId, Response, ServerMessage};
use vfq_verify::Trust;

use crate::connection::connect_to_any_key;

/// The time in which a node must admit a connection and send its key set.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The key sets whose nodes a client connects to.
#[derive(Default)]
pub(crate) struct KeySets {
    pub logged: Option<RegistryKeySet>,
    /// When a checkpoint last confirmed `logged`.
    pub logged_time: Option<Instant>,
    announced: Vec<RegistryKeySet>,
}

impl KeySets {
    pub fn iter(&self) -> impl Iterator<Item = &RegistryKeySet> {
        self.logged.iter().chain(&self.announced)
    }

    pub fn set_logged(&mut self, key_set: &RegistryKeySet) {
        self.logged_time = Some(Instant::now());
        if self.logged.as_ref() != Some(key_set) {
            self.announced.retain(|announced| is_later(announced, key_set));
            self.logged = Some(key_set.clone());
        }
    }

    /// Adds `signed` and returns `true` if it is new, authentic and later than the logged set.
    pub fn add_announced(&mut self, signed: &Signed<RegistryKeySet>, trust: &Trust) -> bool {
        let key_set = &signed.body;
        let is_accepted = !self.announced.contains(key_set)
            && self.logged.as_ref().is_none_or(|logged| is_later(key_set, logged))
            && trust.is_steward_current(key_set)
            && trust.get_end_index(key_set).is_none()
            && signed.verify_authority(trust.network(), &trust.steward_key).is_ok();
        if is_accepted {
            self.announced.truncate(MAX_REGISTRY_KEYS - 1);
            self.announced.insert(0, key_set.clone());
        }
        is_accepted
    }
}

fn is_later(key_set: &RegistryKeySet, known: &RegistryKeySet) -> bool {
    key_set.supersedes(known) || key_set.has_later_epoch(known)
}

/// Returns the unverified key set of whichever server admits `key` at `address`.
pub(crate) async fn fetch_key_set(
    address: &str,
    key: &SecretKey,
) -> Option<Signed<RegistryKeySet>> {
    let exchange_messages = async {
        let connection = connect_to_any_key(
            address,
            None,
            key,
            #[cfg(feature = "simulation")]
            None,
            HANDSHAKE_TIMEOUT,
        );
        let (mut reader, mut writer) = connection.await.ok()?.into_split();
        let request = ClientMessage::Request(RequestId(0), Request::GetKeySet);
        writer.write_message(&request).await.ok()?;
        match reader.read_message(MAX_WRITE_BYTES).await.ok()? {
            ServerMessage::Final(_, Ok(Response::KeySet(key_set))) => Some(*key_set),
            _ => None,
        }
    };
    timeout(REQUEST_TIMEOUT, exchange_messages).await.ok()?
}

#[cfg(test)]
mod tests {
    use vfq_replica::testing::{build_genesis, derive_key};

    use super::*;

    #[test]
    fn keeps_only_authentic_key_sets_that_follow_the_logged_one() {
        let genesis = build_genesis(0);
        let trust = Trust::new(&genesis.origin, genesis.steward_key);
        let sign_key_set = |role, epoch_number, sequence| {
            let mut key_set = RegistryKeySet { sequence, ..genesis.key_set.body.clone() };
            key_set.epoch.number = epoch_number;
            Signed::sign(key_set, trust.network(), &derive_key(role, 0))
        };
        let ended_trust = Trust { key_set_end_indexes: vec![1], ..trust.clone() };
        let mut key_sets = KeySets::default();
        assert!(!key_sets.add_announced(&genesis.key_set, &ended_trust));
        key_sets.set_logged(&sign_key_set("steward", 0, 5).body);
        for (role, epoch_number, sequence, expected) in [
            ("registry", 0, 6, false),
            ("steward", 0, 4, false),
            ("steward", 0, 6, true),
            ("steward", 0, 6, false),
            ("steward", 1, 2, true),
        ] {
            let key_set = sign_key_set(role, epoch_number, sequence);
            assert_eq!(key_sets.add_announced(&key_set, &trust), expected, "{key_set:?}");
        }
        let recovered = sign_key_set("steward", 1, 2).body;
        key_sets.set_logged(&recovered);
        assert_eq!(Vec::from_iter(key_sets.iter()), [&recovered]);
    }
}
