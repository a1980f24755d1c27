//! Downloads a view from one owner, and finds the cell at which an owner stops answering.
//!
//! A failed request is divided along the owner's own tree: the proof of its first cell reveals the
//! subtrees beside that cell's path, and each is requested in turn. This pages through a view that
//! is too large for one proof, and narrows a stall to one leaf in a logarithmic number of failures.
//! Requests are sequential, because an owner answers in order and one stall fails all behind it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::time::{Instant, sleep, timeout};
use vfq_core::encoding::encode;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::scan::Scan;
use vfq_core::tree_format::MAX_PROOF_BYTES;
use vfq_core::value::Value;
use vfq_core::view::View;
use vfq_net::Link;
use vfq_net::proofs::{MissingReason, Outcome, ProofTarget, ProveRequest};
use vfq_tree::{Gap, PartialTree};
use vfq_verify::fraud::verify_scan;

use super::Auditor;
use crate::clock::measure_cpu_time;
use crate::coordinators::Preference;

/// What a request costs besides its proof, in bytes of the rate limit.
const REQUEST_COST_BYTES: usize = 1_000;
/// The size that coordinators are told to expect. It makes them schedule audits as heavy requests.
const EXPECTED_PROOF_BYTES: u32 = 256 << 10;
/// The number of request timeouts for which an owner may stay silent after a failed request.
const RECOVERY_TIMEOUT_FACTOR: u32 = 4;
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The progress on one view.
pub(super) struct ViewDownload {
    pub tree: PartialTree,
    /// The cells to download.
    pub scan: Scan,
    /// The keys of the latest failed request.
    pub failed_gap: Option<Gap>,
}

/// The reason that a view is not complete.
#[derive(Debug)]
pub(super) enum Interruption {
    /// The owner answers other requests, but not the one for the cell with this key.
    Withheld(Vec<Value>),
    /// The owner answers nothing.
    Unreachable(MissingReason),
    /// The deadline has passed, or the views are too large.
    LimitExceeded,
}

/// Requests proofs of one root.
pub(super) struct Downloader<'a> {
    pub auditor: &'a Auditor,
    pub root: &'a OwnerRoot,
    pub deadline: Instant,
    /// The memory that the next view may take.
    pub free_bytes: usize,
    pub downloaded_bytes: &'a mut u64,
}

impl ViewDownload {
    pub fn new(view: &Arc<View>, filter: Predicate<u8>) -> Self {
        Self {
            tree: PartialTree::new(view.clone()),
            scan: Scan::select_cells(view, filter),
            failed_gap: None,
        }
    }

    fn select_gap(&self, gap: &Gap) -> Scan {
        let scan = Scan::select_box(self.tree.view(), &gap.first_key, &gap.last_key);
        Scan { filter: Predicate::and([scan.filter, self.scan.filter.clone()]), ..scan }
    }
}

impl Downloader<'_> {
    pub async fn download_view(&mut self, download: &mut ViewDownload) -> Result<(), Interruption> {
        let mut fetched_gaps = Vec::new();
        while self.is_within_limits(&download.tree) {
            let mut scan = download.scan.clone();
            if let Some(gap) = download.failed_gap.clone() {
                self.open_cell(&mut download.tree, &gap.first_key).await?;
                scan = download.select_gap(&gap);
            }
            let gaps = self
                .run_metered(|| download.tree.list_gaps(&scan))
                .map_err(|_| Interruption::LimitExceeded)?;
            if download.failed_gap.take().is_none() && gaps.is_empty() {
                return Ok(());
            }
            // A gap that a valid proof does not close is a cell whose key is no value.
            download.failed_gap = gaps.iter().find(|gap| fetched_gaps.contains(*gap)).cloned();
            fetched_gaps.clear();
            for gap in gaps {
                if download.failed_gap.is_some() || !self.is_within_limits(&download.tree) {
                    break;
                }
                let scan = download.select_gap(&gap);
                match self.fetch_scan(&mut download.tree, &scan).await {
                    Ok(()) => fetched_gaps.push(gap),
                    Err(_) => download.failed_gap = Some(gap),
                }
            }
        }
        Err(Interruption::LimitExceeded)
    }

    /// Requests one cell. It counts as withheld if it fails twice, each time just after the owner
    /// has answered, which an outage of an honest owner rarely causes.
    async fn open_cell(
        &mut self,
        tree: &mut PartialTree,
        key: &[Value],
    ) -> Result<(), Interruption> {
        let scan = Scan::select_box(tree.view(), key, key);
        for _ in 0..2 {
            match self.wait_until_reachable(tree).await {
                Ok(())
                    if self.fetch_scan(tree, &scan).await.is_ok()
                        && self.is_provable(tree, &scan) =>
                {
                    return Ok(());
                }
                Err(reason) if is_outage(reason) => return Err(Interruption::Unreachable(reason)),
                _ => {}
            }
        }
        Err(Interruption::Withheld(key.to_vec()))
    }

    /// Requests a proof that opens no node, until it succeeds or fails for a lasting reason.
    async fn wait_until_reachable(&mut self, tree: &mut PartialTree) -> Result<(), MissingReason> {
        let scan = Scan::select_keys(tree.view(), &[]);
        let deadline =
            Instant::now() + self.auditor.options.request_timeout * RECOVERY_TIMEOUT_FACTOR;
        loop {
            match self.fetch_scan(tree, &scan).await {
                Err(MissingReason::Offline | MissingReason::Stalled)
                    if Instant::now() < deadline =>
                {
                    sleep(RECOVERY_POLL_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    /// Adds the verified proof of `scan` to `tree`, from either of the owner's coordinators.
    pub async fn fetch_scan(
        &mut self,
        tree: &mut PartialTree,
        scan: &Scan,
    ) -> Result<(), MissingReason> {
        let request = ProveRequest {
            scan: encode(scan).into(),
            targets: vec![ProofTarget::new(self.root.owner, self.root.version)],
            expected_proof_bytes: EXPECTED_PROOF_BYTES,
            max_proof_bytes: MAX_PROOF_BYTES as u32,
        };
        let table = self.auditor.session.synchronizer().coordinators.get_table();
        let mut route = table
            .get_routes(Preference::Secondary)
            .get(self.root.owner.index())
            .map_or(Vec::new(), |route| route.to_vec());
        route.dedup();
        let mut reasons = Vec::new();
        for index in route {
            let reply = request_proof(&table.peers[usize::from(index)].link, request.clone());
            let result = timeout(self.auditor.options.request_timeout, reply)
                .await
                .unwrap_or(Err(MissingReason::Stalled));
            let byte_count = result.as_ref().map_or(0, Bytes::len);
            self.auditor.throttle.charge_bytes(REQUEST_COST_BYTES + byte_count);
            *self.downloaded_bytes += byte_count as u64;
            match result {
                Ok(proof) if self.run_metered(|| self.add_proof(tree, scan, &proof)) => {
                    return Ok(());
                }
                // An invalid proof is no evidence, since a coordinator may have altered it.
                Ok(_) => reasons.push(MissingReason::Declined),
                Err(reason) => reasons.push(reason),
            }
        }
        Err(reasons
            .into_iter()
            .min_by_key(|&reason| is_outage(reason))
            .unwrap_or(MissingReason::Offline))
    }

    /// Returns whether `proof` matches the root. Verifying `scan` itself would build a group for
    /// every cell, so this verifies the empty scan of the resulting tree instead.
    fn add_proof(&self, tree: &mut PartialTree, scan: &Scan, proof: &[u8]) -> bool {
        let is_valid = tree.add_proof(scan, self.root.row_count, proof).is_ok()
            && self.is_provable(tree, &Scan::select_keys(tree.view(), &[]));
        if !is_valid {
            tree.clear_root();
        }
        is_valid
    }

    fn run_metered<T>(&self, operation: impl FnOnce() -> T) -> T {
        let mut cpu_time = Duration::ZERO;
        let result = measure_cpu_time(&mut cpu_time, operation);
        self.auditor.throttle.charge_cpu_time(cpu_time);
        result
    }

    fn is_within_limits(&self, tree: &PartialTree) -> bool {
        Instant::now() < self.deadline && tree.size_bytes() <= self.free_bytes
    }

    fn is_provable(&self, tree: &PartialTree, scan: &Scan) -> bool {
        tree.prove(scan)
            .is_ok_and(|proof| verify_scan(tree.view(), scan, self.root, &proof).is_ok())
    }
}

/// Returns whether an owner that fails for `reason` also fails every other request for the root.
pub(super) fn is_outage(reason: MissingReason) -> bool {
    use MissingReason::{BandwidthLimit, DataLost, Offline, Stalled, UnknownVersion};
    matches!(reason, Offline | Stalled | UnknownVersion | DataLost | BandwidthLimit)
}

async fn request_proof(link: &Link, request: ProveRequest) -> Result<Bytes, MissingReason> {
    let mut chunks = link.prove(request);
    while let Some(Ok(chunk)) = chunks.next().await {
        for (_, outcome) in chunk.iter().flatten() {
            match outcome {
                Outcome::Proof(proof) => return Ok(chunk.0.slice_ref(proof)),
                Outcome::Missing(reason) => return Err(reason),
                Outcome::Late => {}
            }
        }
    }
    Err(MissingReason::Offline)
}
