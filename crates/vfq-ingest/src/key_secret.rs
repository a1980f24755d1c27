//! The owner's secret for hashing record keys and patient keys.

/// An owner's secret for hashing keys.
#[derive(Clone, Copy)]
pub struct KeySecret(pub [u8; 16]);
