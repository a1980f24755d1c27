//! The first entry of the log: everything that a network needs to start.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Entry, MemberEnrollment, OwnerEnrollment};
use crate::base_schema::build_base_schema;
use crate::checkpoint::{RegistryKeySet, VerifierKey, compute_network_id};
use crate::format_version::{Flagged, FormatVersion, Versioned};
use crate::ids::NetworkId;
use crate::keys::{PublicKey, SecretKey, Signable, Signed};
use crate::schema::Attribute;
use crate::state::StandingView;

/// The initial state of a network, signed by its steward.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "EncodedGenesis", from = "EncodedGenesis")]
pub struct Genesis {
    /// The rules that the network starts with.
    pub format_version: FormatVersion,
    /// The name of the log. A steward must not use one origin for two networks.
    pub origin: String,
    /// The first key that admits members and registry keys.
    pub steward_key: PublicKey,
    /// The registry's first keys.
    pub key_set: Signed<RegistryKeySet>,
    /// The quotas and timeouts of the admission rules.
    pub limits: Limits,
    /// The attributes that every owner holds.
    pub attributes: Vec<Attribute>,
    /// The first standing views.
    pub views: Vec<StandingView>,
    /// The first coordinators and analysts, in order of their identifiers.
    pub members: Vec<Signed<MemberEnrollment>>,
    /// The first owners, in order of their identifiers.
    pub owners: Vec<Signed<OwnerEnrollment>>,
}

/// The quotas and timeouts of a network. Durations are measured on the registry clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct Limits {
    /// The most on-demand views that one analyst can create in a minute.
    pub new_views_per_minute: u32,
    /// The most other requests, such as renewals and challenges, of one analyst in a minute.
    pub requests_per_minute: u32,
    /// The most on-demand views at one time.
    pub max_on_demand_views: u32,
    /// The storage budget of an owner: the most cells in all on-demand views, as estimated for an
    /// owner of a million rows.
    pub max_on_demand_cells: u64,
    /// The time after its last renewal at which an on-demand view expires.
    pub view_lifetime_ms: u64,
    /// The time after its last renewal during which an on-demand view cannot be evicted.
    pub min_view_lifetime_ms: u64,
    /// Before format version 4, the time that an owner has to answer a challenge.
    pub challenge_timeout_ms: u64,
    /// The finest views that can be declared.
    pub disclosure: DisclosureLimit,
    /// The length of a period. After a burst, an owner can log one retracting root in each.
    pub period_ms: u64,
}

/// The default of [`Limits::period_ms`], which every network of an earlier format version has.
const DEFAULT_PERIOD_MS: u64 = 600_000;

#[derive(PartialEq, Serialize, Deserialize)]
struct EncodedPeriod(u64);

impl Default for EncodedPeriod {
    fn default() -> Self {
        Self(DEFAULT_PERIOD_MS)
    }
}

impl Serialize for Limits {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let first = Flagged(self.new_views_per_minute, EncodedPeriod(self.period_ms));
        let view_counts = (self.max_on_demand_views, self.max_on_demand_cells);
        let times = (self.view_lifetime_ms, self.min_view_lifetime_ms, self.challenge_timeout_ms);
        (first, self.requests_per_minute, view_counts, times, self.disclosure).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Limits {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (
            Flagged(new_views_per_minute, EncodedPeriod(period_ms)),
            requests_per_minute,
            (max_on_demand_views, max_on_demand_cells),
            (view_lifetime_ms, min_view_lifetime_ms, challenge_timeout_ms),
            disclosure,
        ) = Deserialize::deserialize(deserializer)?;
        Ok(Self {
            new_views_per_minute,
            requests_per_minute,
            max_on_demand_views,
            max_on_demand_cells,
            view_lifetime_ms,
            min_view_lifetime_ms,
            challenge_timeout_ms,
            disclosure,
            period_ms,
        })
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            new_views_per_minute: 20,
            requests_per_minute: 600,
            max_on_demand_views: 1_024,
            max_on_demand_cells: 1_000_000,
            view_lifetime_ms: 30 * 60_000,
            min_view_lifetime_ms: 30_000,
            challenge_timeout_ms: 30_000,
            disclosure: DisclosureLimit::default(),
            period_ms: DEFAULT_PERIOD_MS,
        }
    }
}

/// Which views may be built, and which row scans evaluated.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DisclosureLimit {
    /// The most dimensions of a view.
    pub max_dimensions: usize,
}

impl Default for DisclosureLimit {
    fn default() -> Self {
        Self { max_dimensions: 5 }
    }
}

impl Genesis {
    /// Creates a genesis with the base schema, the default limits, and no views or members.
    pub fn new(origin: &str, steward_key: &SecretKey, registry_keys: Vec<VerifierKey>) -> Self {
        let network = compute_network_id(origin, &steward_key.public_key());
        let key_set = RegistryKeySet { keys: registry_keys, ..Default::default() };
        Self {
            format_version: FormatVersion::CURRENT,
            origin: origin.to_owned(),
            steward_key: steward_key.public_key(),
            key_set: Signed::sign(key_set, network, steward_key),
            limits: Limits::default(),
            attributes: build_base_schema(),
            views: Vec::new(),
            members: Vec::new(),
            owners: Vec::new(),
        }
    }

    /// Returns the identifier of the network.
    pub fn network(&self) -> NetworkId {
        compute_network_id(&self.origin, &self.steward_key)
    }

    /// Signs the genesis.
    pub fn sign(self, steward_key: &SecretKey) -> Signed<Self> {
        let network = self.network();
        Signed::sign(self, network, steward_key)
    }
}

impl Signed<Genesis> {
    /// Returns the first leaves of the log.
    pub fn to_leaves(&self) -> Vec<Vec<u8>> {
        Entry::Genesis(Box::new(self.clone())).to_leaves()
    }
}

type EncodedGenesis = (
    Versioned<String>,
    PublicKey,
    Signed<RegistryKeySet>,
    Limits,
    Vec<Attribute>,
    Vec<StandingView>,
    Vec<Signed<MemberEnrollment>>,
    Vec<Signed<OwnerEnrollment>>,
);

impl From<Genesis> for EncodedGenesis {
    fn from(genesis: Genesis) -> Self {
        let Genesis { steward_key, key_set, limits, attributes, views, members, owners, .. } =
            genesis;
        let origin = Versioned(genesis.format_version, genesis.origin);
        (origin, steward_key, key_set, limits, attributes, views, members, owners)
    }
}

impl From<EncodedGenesis> for Genesis {
    fn from(encoded: EncodedGenesis) -> Self {
        let (origin, steward_key, key_set, limits, attributes, views, members, owners) = encoded;
        let Versioned(format_version, origin) = origin;
        Self {
            format_version,
            origin,
            steward_key,
            key_set,
            limits,
            attributes,
            views,
            members,
            owners,
        }
    }
}

impl Signable for Genesis {
    const DOMAIN: &'static str = "vfq/genesis/v1";
}
