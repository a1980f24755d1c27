//! Identifiers that the registry assigns.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::hash::Hash;

/// The most owners of a network, and the most members.
pub const MAX_ENROLLMENTS: u64 = 65_536;

/// Identifies one network. Every signature binds it, so nothing replays across networks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NetworkId(pub Hash);

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the identifier as an index into its table.
            pub const fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// A data owner, numbered from 0 in order of enrollment.
    OwnerId(u32)
}
define_id! {
    /// A member that is not an owner, numbered from 0 in order of enrollment.
    MemberId(u32)
}
define_id! {
    /// An attribute, numbered from 0: the base schema first, then in order of announcement.
    AttributeId(u32)
}
define_id! {
    /// A view, numbered from 0 in order of declaration. Identifiers are never reused.
    ViewId(u32)
}
define_id! {
    /// A pin, numbered from 0 in order of creation. Identifiers are never reused.
    PinId(u32)
}
