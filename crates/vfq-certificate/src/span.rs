//! From an owner's logged roots and signed results to a statement. Owners and certifiers share it.

use std::sync::Arc;

use foldhash::HashMap;
use vfq_core::encoding::decode;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::NetworkId;
use vfq_core::keys::Signable;
use vfq_core::root::OwnerRoot;
use vfq_core::schema::Attribute;
use vfq_row_proof::row_sum::AppendedSegment;
use vfq_row_proof::{ListKind, RootContext, SegmentSummary};

use crate::error::StatementError;
use crate::scan::{PreparedScan, ScanPreparer};
use crate::statement::{ScanResult, Statement};

/// The most roots that retract rows in a span, after its first. Each adds a mark to its row sums.
pub const MAX_RETRACTING_ROOT_COUNT: usize = 32;

/// Prepares each distinct encoded scan once.
pub struct ScanCache {
    preparer: ScanPreparer,
    /// By the hash of the encoding, which would take more memory than the prepared scan.
    scans: HashMap<Hash, Option<Arc<PreparedScan>>>,
}

/// The rows of roots with consecutive versions, of which only the first may clear rows.
pub struct SpanRows {
    first_root: RootContext,
    appended: Vec<AppendedSegment>,
    /// The size of the row log at the last root.
    appended_row_count: u64,
    /// By a root's digest, the number of `appended` segments that it includes.
    versions: HashMap<Hash, usize>,
}

impl ScanCache {
    /// `schema` must have every attribute that a scan reads. Retired ones are still covered.
    pub fn new(schema: &[Attribute]) -> Self {
        let schema = Vec::from_iter(schema.iter().map(Attribute::to_announced));
        Self { preparer: ScanPreparer::new(&schema), scans: HashMap::default() }
    }

    /// Returns `None` if `encoded_scan` is invalid or not covered. No statement has its results.
    pub fn prepare_scan(&mut self, encoded_scan: &[u8]) -> Option<Arc<PreparedScan>> {
        let prepare =
            || decode(encoded_scan).ok().and_then(|it| self.preparer.prepare_scan(&it).ok());
        let key =
            hash_value("vfq/certificate/encoded-scan/v1", &serde_bytes::Bytes::new(encoded_scan));
        self.scans.entry(key).or_insert_with(prepare).clone()
    }
}

impl SpanRows {
    /// Starts a span at `root`, or returns `None` if it has no row commitment.
    pub fn new(network: NetworkId, root: &OwnerRoot) -> Option<Self> {
        let OwnerRoot { owner, version, row_count, .. } = *root;
        let commitment = root.row_commitment.as_ref()?.hash;
        let first_root = RootContext { network, owner, version, row_count, commitment };
        let versions = HashMap::from_iter([(root.compute_digest(network), 0)]);
        let appended_row_count = root.count_appended_rows();
        Some(Self { first_root, appended: Vec::new(), appended_row_count, versions })
    }

    /// Adds the next `root`. `appended` is what `vfq_row_proof::list_appended_segments` returns for
    /// its transition.
    pub fn push_root(&mut self, root: &OwnerRoot, appended: &[SegmentSummary]) {
        for segment in appended {
            // The retractions follow the rows that the root counts as appended.
            let list = if self.appended_row_count < root.count_appended_rows() {
                self.appended_row_count += segment.row_count;
                ListKind::Rows
            } else {
                ListKind::Retractions
            };
            self.appended.push((list, segment.clone()));
        }
        self.versions.insert(root.compute_digest(self.first_root.network), self.appended.len());
    }

    /// Builds the statement of `results`: each the digest of the owner's root, a scan and its cells.
    pub fn build_statement<'a>(
        &'a self,
        period: u64,
        results: impl IntoIterator<Item = (Hash, &'a Arc<PreparedScan>, &'a [u8])>,
    ) -> Result<Statement<'a>, StatementError> {
        let mut statement = Statement::new(period, self.first_root, &self.appended);
        for (root, scan, cells) in results {
            let version = *self.versions.get(&root).ok_or(StatementError::UnknownRoot(root))?;
            statement.add_result(ScanResult { scan, version, cells })?;
        }
        Ok(statement)
    }
}
