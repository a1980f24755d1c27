//! The steward's statements of who belongs to the network.
//!
//! A later enrollment of the same identifier, with the next `sequence`, replaces the earlier one.
//! That is how keys rotate and how members are revoked.

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::ids::{MemberId, OwnerId};
use crate::keys::{PublicKey, Signable};
use crate::state::Principal;

/// Admits a data owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerEnrollment {
    /// The owner. A new owner takes the lowest unused identifier.
    pub owner: OwnerId,
    /// The number of earlier enrollments of this owner.
    pub sequence: u32,
    /// The key that signs the owner's writes and authenticates its connections.
    pub public_key: PublicKey,
    /// A name for people to read.
    pub name: CompactString,
    /// The value of the `owner_kind` column.
    pub kind: CompactString,
    /// The value of the `owner_region` column.
    pub region: CompactString,
    /// The greatest `row_count` that a root may claim.
    pub max_rows: u64,
    /// Whether the owner has left the network.
    pub is_revoked: bool,
}

/// Admits an analyst, a coordinator or a certifier.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberEnrollment {
    /// The member. A new member takes the lowest unused identifier.
    pub member: MemberId,
    /// The number of earlier enrollments of this member.
    pub sequence: u32,
    /// The key that signs the member's requests and authenticates its connections.
    pub public_key: PublicKey,
    /// A name for people to read.
    pub name: String,
    /// The role. It can change only between analyst and auditor.
    pub role: Role,
    /// Whether the member has left the network.
    pub is_revoked: bool,
}

/// What a member does. The steward is identified by its key and needs no enrollment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Runs queries and audits.
    Analyst,
    /// Relays queries and mirrors the registry.
    Coordinator {
        /// The `host:port` that owners and analysts dial.
        address: String,
    },
    /// An analyst that may also sample the scans and results of the others. It needs format version 2.
    Auditor,
    /// Verifies owners' certificates, and sees all scans and cells. It needs format version 4.
    Certifier {
        /// The `host:port` that coordinators and other certifiers dial.
        address: String,
    },
}

impl OwnerEnrollment {
    /// Creates the first enrollment of `owner`, named after its identifier.
    pub fn new(
        owner: OwnerId,
        public_key: PublicKey,
        kind: &str,
        region: &str,
        max_rows: u64,
    ) -> Self {
        let (name, kind, region) = (format!("owner-{owner}").into(), kind.into(), region.into());
        Self { owner, sequence: 0, public_key, name, kind, region, max_rows, is_revoked: false }
    }
}

impl MemberEnrollment {
    /// Creates the first enrollment of `member`.
    pub fn new(member: MemberId, public_key: PublicKey, name: &str, role: Role) -> Self {
        Self { member, sequence: 0, public_key, name: name.to_owned(), role, is_revoked: false }
    }

    /// Returns the address if the member is a coordinator.
    pub fn address(&self) -> Option<&str> {
        match &self.role {
            Role::Coordinator { address } => Some(address),
            _ => None,
        }
    }

    /// Returns the address if the member is a certifier.
    pub fn certifier_address(&self) -> Option<&str> {
        match &self.role {
            Role::Certifier { address } => Some(address),
            _ => None,
        }
    }

    /// Returns what the member's key authorizes, unless it is revoked.
    pub fn to_principal(&self) -> Principal {
        match self.role {
            Role::Analyst | Role::Auditor => Principal::Analyst(self.member),
            Role::Coordinator { .. } => Principal::Coordinator(self.member),
            Role::Certifier { .. } => Principal::Certifier(self.member),
        }
    }
}

impl Signable for OwnerEnrollment {
    const DOMAIN: &'static str = "vfq/owner-enrollment/v1";
}

impl Signable for MemberEnrollment {
    const DOMAIN: &'static str = "vfq/member-enrollment/v1";
}
