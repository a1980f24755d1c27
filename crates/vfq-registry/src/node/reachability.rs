//! Notices that clients reach the followers but not the leader, which must then step down.
//!
//! Every sync sends the leader a nonce root. A follower that gets one reports the client to the
//! leader, which compares the clients that it misses with those that it serves.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use vfq_core::keys::PublicKey;

use super::count_ticks;

/// A client counts as cut off once followers have redirected it for this long,
const REDIRECT_TIMEOUT_TICKS: u64 = count_ticks(1_500);
/// and is forgotten this long after its last request to any node.
const CLIENT_LIFETIME_TICKS: u64 = count_ticks(3_000);

#[derive(Default)]
pub(super) struct Reachability {
    /// The clients that this node has redirected since its last report.
    pub unreported_clients: BTreeSet<PublicKey>,
    /// The tick of each client's latest request to this node as the leader.
    request_ticks: BTreeMap<PublicKey, u64>,
    /// The ticks of the first and the latest redirection since then.
    redirect_ticks: BTreeMap<PublicKey, RangeInclusive<u64>>,
}

impl Reachability {
    pub fn record_request(&mut self, client_key: PublicKey, tick: u64) {
        self.request_ticks.insert(client_key, tick);
        self.redirect_ticks.remove(&client_key);
    }

    pub fn record_redirects(&mut self, client_keys: BTreeSet<PublicKey>, tick: u64) {
        for client_key in client_keys {
            let ticks = self.redirect_ticks.entry(client_key).or_insert(tick..=tick);
            *ticks = *ticks.start()..=tick;
        }
    }

    /// Forgets idle clients, and returns whether more clients are cut off than served.
    pub fn check_cut_off(&mut self, tick: u64) -> bool {
        self.request_ticks.retain(|_, latest| *latest + CLIENT_LIFETIME_TICKS > tick);
        self.redirect_ticks.retain(|_, ticks| ticks.end() + CLIENT_LIFETIME_TICKS > tick);
        let cut_off = (self.redirect_ticks.values())
            .filter(|ticks| ticks.end() - ticks.start() >= REDIRECT_TIMEOUT_TICKS);
        cut_off.count() > self.request_ticks.len()
    }
}
