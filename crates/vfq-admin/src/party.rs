//! The public description of one party.

use serde::{Deserialize, Serialize};
use vfq_core::keys::PublicKey;
use vfq_core::schema::{MAX_ROW_COUNT, is_valid_text};
use vfq_core::value::MAX_TEXT_BYTES;
use vfq_replica::MAX_ADDRESS_BYTES;

use crate::Problem;

/// The `max_rows` of a new owner whose roster row states none.
pub const DEFAULT_MAX_ROWS: u64 = 100_000_000;

/// The distance from a registry node's client port to its default peer port.
const PEER_PORT_OFFSET: u16 = 1;
/// The distance from a server's client port to its default metrics port.
pub(crate) const METRICS_PORT_OFFSET: u16 = 2;
const MAX_PORT: u16 = u16::MAX - METRICS_PORT_OFFSET;

/// A registry node, coordinator, certifier, owner or analyst.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Party {
    /// Identifies the party across key rotations. Case is ignored.
    pub name: String,
    /// The party's key.
    pub public_key: PublicKey,
    /// What the party does.
    pub role: PartyRole,
}

/// A role, with what the other parties need to know about its holder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartyRole {
    /// A registry node.
    Registry {
        /// The `host:port` that coordinators and the steward dial.
        address: String,
        /// The `host:port` that the other nodes dial.
        peer_address: String,
    },
    /// A coordinator.
    Coordinator {
        /// The `host:port` that owners and analysts dial.
        address: String,
    },
    /// A data owner.
    Owner {
        /// The value of `owner_kind`.
        kind: String,
        /// The value of `owner_region`.
        region: String,
        /// The most rows that it can commit. `None` stands for the enrolled or the default limit.
        max_rows: Option<u64>,
    },
    /// An analyst.
    Analyst,
    /// An analyst that may also sample other analysts' scans.
    Auditor,
    /// A certifier.
    Certifier {
        /// The `host:port` that coordinators and the other certifiers dial.
        address: String,
    },
}

impl Party {
    /// The columns of a roster, in the order of [`Self::to_fields`].
    pub const COLUMNS: [&str; 8] =
        ["role", "name", "public_key", "address", "peer_address", "kind", "region", "max_rows"];

    /// Returns the party's roster row.
    pub fn to_fields(&self) -> [String; 8] {
        let [address, peer_address] = self.role.get_addresses().map(Option::unwrap_or_default);
        let (kind, region, max_rows) = match &self.role {
            PartyRole::Owner { kind, region, max_rows } => (&**kind, &**region, *max_rows),
            _ => ("", "", None),
        };
        let (role, key) = (self.role.name(), self.public_key.to_string());
        let max_rows = max_rows.map(|count| count.to_string()).unwrap_or_default();
        [role, &self.name, &key, address, peer_address, kind, region, &max_rows].map(str::to_owned)
    }

    pub(crate) fn validate(&self) -> Result<(), Problem> {
        check_text("name", &self.name, MAX_TEXT_BYTES)?;
        let addresses = ["address", "peer_address"].into_iter().zip(self.role.get_addresses());
        for (column, address) in addresses {
            address.map(|address| split_address(column, address)).transpose()?;
        }
        if let PartyRole::Owner { kind, region, max_rows } = &self.role {
            check_text("kind", kind, MAX_TEXT_BYTES)?;
            check_text("region", region, MAX_TEXT_BYTES)?;
            if let Some(count) = max_rows.filter(|count| !(1..=MAX_ROW_COUNT).contains(count)) {
                return Err(Problem::InvalidMaxRows {
                    value: count.to_string(),
                    max: MAX_ROW_COUNT,
                });
            }
        }
        Ok(())
    }
}

impl PartyRole {
    /// Describes a registry node. Its default `peer_address` is the port after that of `address`.
    pub fn new_registry(address: &str, peer_address: Option<&str>) -> Result<Self, Problem> {
        let (host, port) = split_address("address", address)?;
        let default_address = || format!("{host}:{}", port + PEER_PORT_OFFSET);
        let peer_address = peer_address.map_or_else(default_address, str::to_owned);
        Ok(Self::Registry { address: address.to_owned(), peer_address })
    }

    /// Returns the role as a roster spells it.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Registry { .. } => "registry",
            Self::Coordinator { .. } => "coordinator",
            Self::Owner { .. } => "owner",
            Self::Analyst => "analyst",
            Self::Auditor => "auditor",
            Self::Certifier { .. } => "certifier",
        }
    }

    /// Returns `address` and `peer_address`, as far as the role has them.
    pub(crate) fn get_addresses(&self) -> [Option<&str>; 2] {
        match self {
            Self::Registry { address, peer_address } => [Some(address), Some(peer_address)],
            Self::Coordinator { address } | Self::Certifier { address } => [Some(address), None],
            Self::Owner { .. } | Self::Analyst | Self::Auditor => [None; 2],
        }
    }
}

/// Returns the host and port of the `address` in `column`. An IPv6 host keeps its brackets.
pub(crate) fn split_address<'a>(
    column: &'static str,
    address: &'a str,
) -> Result<(&'a str, u16), Problem> {
    check_text(column, address, MAX_ADDRESS_BYTES)?;
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    let parts = address.rsplit_once(':').and_then(|(host, port)| {
        let is_valid_host = match address.parse::<std::net::SocketAddr>() {
            Ok(socket_address) => !socket_address.ip().is_unspecified(),
            Err(_) => !host.is_empty() && host.bytes().all(is_name_byte),
        };
        let port = port.parse().ok().filter(|port| (1..=MAX_PORT).contains(port))?;
        is_valid_host.then_some((host, port))
    });
    parts.ok_or_else(|| Problem::InvalidAddress {
        column,
        value: address.into(),
        max_port: MAX_PORT,
    })
}

fn check_text(column: &'static str, text: &str, max_bytes: usize) -> Result<(), Problem> {
    match text {
        "" => Err(Problem::MissingValue(column)),
        _ if is_valid_text(text, max_bytes) => Ok(()),
        _ => Err(Problem::InvalidText { column, max_bytes }),
    }
}
