//! Plans: the scans that compute a query.

use std::sync::Arc;

use crate::ids::OwnerId;
use crate::scan::Scan;
use crate::view::View;

/// A scan with its view and the owners that must prove it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BoundScan {
    /// The view that `scan` reads.
    pub view: Arc<View>,
    /// What each target proves.
    pub scan: Scan,
    /// The owners, ascending, each with its partition.
    pub targets: Vec<(OwnerId, u32)>,
}
