//! Collects a listing and its replies, from the journal and otherwise from certifiers.
//!
//! The owner accepts only its own signatures. Whether a proof succeeds would otherwise tell a
//! certifier if cells of its choice are true.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use vfq_certificate::{PreparedScan, ScanCache};
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::PublicKey;
use vfq_core::round::{ResultRoot, RoundId};
use vfq_protocol::certification::{Listing, SignedReply};

use super::CertificationError;
use super::relay::{Route, RouteError};
use super::schedule::{DuePeriod, Quorum};
use crate::context::Context;
use crate::workers::Queue;

/// About as many typical replies as fit one response.
const REQUESTED_REPLY_COUNT: usize = 512;
/// The most that the owner fetches for a listing that no honest certifier may have.
const MAX_MINORITY_BYTES: usize = 256 << 20;

/// The disclosed results of one lane.
pub struct Reply {
    pub round: RoundId,
    /// The digest of the owner's root.
    pub owner_root: Hash,
    /// Each scan that certificates cover, with its cells.
    pub results: Vec<(Arc<PreparedScan>, Box<[u8]>)>,
    /// The encoding of each other scan. Only these can be samples.
    pub uncovered_scans: Vec<Box<[u8]>>,
}

/// Replies by their digests.
pub type Replies = HashMap<Hash, Reply>;

/// Routes that get equal shares of time, so a slow one cannot stall a download.
struct RouteSet<'a>(Vec<(Duration, Route<'a>)>);

/// Returns the listing of `due`, and each reply that it lists.
pub async fn collect_replies<'a>(
    context: &Arc<Context>,
    certifiers: impl Iterator<Item = &'a (MemberId, PublicKey)>,
    (period, digest): DuePeriod,
    quorum: Quorum,
) -> Result<(Listing, Replies), CertificationError> {
    let mut routes = RouteSet::new(context, certifiers);
    let listing = loop {
        let (start_time, route) = (Instant::now(), routes.get_next()?);
        let result = route.fetch_listing(period).await.and_then(|listing| {
            let is_valid = listing.period == period && listing.compute_content_digest() == digest;
            is_valid.then_some(listing).ok_or(RouteError::InvalidResponse)
        });
        if let Some(listing) = routes.record_result(start_time, result)? {
            break listing;
        }
    };
    let state = context.coordinators.wait_for_state(|_| true).await;
    let journal = context.link_service.journal.create_snapshot();
    let mut scans = ScanCache::new(state.catalog().attributes());
    let read_journal = context.run_job(Queue::Certificate, move |_| {
        let mut missing = HashSet::from_iter(listing.list_replies().copied());
        let replies = journal.find_replies(&mut missing, &mut scans);
        Ok((listing, replies, Vec::from_iter(missing), scans))
    });
    let (listing, mut replies, missing, mut scans) = read_journal.await?;
    let keys = context.identity.list_public_keys(state.record());
    let (mut missing, mut fetched_bytes) = (&missing[..], 0);
    while !missing.is_empty() {
        let digests = &missing[..missing.len().min(REQUESTED_REPLY_COUNT)];
        let (start_time, route) = (Instant::now(), routes.get_next()?);
        let (page, digests, keys) =
            (route.fetch_replies(period, digests).await, digests.to_vec(), keys.clone());
        let check_page = context.run_job(Queue::Certificate, move |context| {
            let check_reply = |(digest, signed): (Hash, SignedReply)| {
                let network = context.identity.trust.network();
                if signed.compute_digest() != digest
                    || !keys.iter().any(|key| signed.is_signed_by(network, key))
                {
                    return Err(RouteError::InvalidResponse);
                }
                let (mut reply, mut size_bytes) = (Reply::new(&signed.root.body), 0);
                for (_, scan, cells) in signed.list_cells() {
                    reply.add_result(&mut scans, scan, cells);
                    size_bytes += scan.len() + cells.len();
                }
                Ok((digest, reply, size_bytes))
            };
            let page = page.and_then(|page| {
                digests.into_iter().zip(page).map(check_reply).collect::<Result<Vec<_>, _>>()
            });
            Ok((page, scans))
        });
        let page;
        (page, scans) = check_page.await?;
        for (digest, reply, size_bytes) in
            routes.record_result(start_time, page)?.into_iter().flatten()
        {
            (missing, fetched_bytes) = (&missing[1..], fetched_bytes + size_bytes);
            replies.insert(digest, reply);
        }
        if quorum == Quorum::Minority && fetched_bytes > MAX_MINORITY_BYTES {
            return Err(CertificationError::InvalidListing("its replies are too large"));
        }
    }
    // Releasing the conditions of a period would delay the rounds on this thread.
    context
        .run_job(Queue::Certificate, |_| {
            drop(scans);
            Ok(())
        })
        .await?;
    Ok((listing, replies))
}

impl Reply {
    pub fn new(root: &ResultRoot) -> Self {
        let (results, uncovered_scans) = Default::default();
        Self { round: root.lane.round, owner_root: root.owner_root, results, uncovered_scans }
    }

    pub fn add_result(&mut self, scans: &mut ScanCache, encoded_scan: &[u8], cells: &[u8]) {
        match scans.prepare_scan(encoded_scan) {
            Some(scan) => self.results.push((scan, cells.into())),
            None => self.uncovered_scans.push(encoded_scan.into()),
        }
    }
}

impl<'a> RouteSet<'a> {
    fn new<'b>(
        context: &'a Context,
        certifiers: impl Iterator<Item = &'b (MemberId, PublicKey)>,
    ) -> Self {
        let links = context.coordinators.get_links();
        let mut routes = Vec::from_iter(certifiers.flat_map(|&certifier| {
            links.iter().map(move |link| Route { context, link: link.clone(), certifier })
        }));
        // Otherwise all owners would fetch their listings from one certifier.
        rand::seq::SliceRandom::shuffle(&mut routes[..], &mut rand::rng());
        Self(routes.into_iter().map(|route| (Duration::ZERO, route)).collect())
    }

    fn get_next(&self) -> Result<&Route<'a>, RouteError> {
        self.0.first().map(|(_, route)| route).ok_or(RouteError::NotConnected)
    }

    /// Charges the time since `start_time` to the route of [`Self::get_next`], or removes it after
    /// an error. Fails once no route is left.
    fn record_result<T>(
        &mut self,
        start_time: Instant,
        result: Result<T, RouteError>,
    ) -> Result<Option<T>, RouteError> {
        self.0[0].0 += start_time.elapsed();
        let output = match result {
            Err(error) if self.0.len() == 1 => return Err(error),
            result => result.inspect_err(|_| drop(self.0.remove(0))).ok(),
        };
        self.0.sort_by_key(|(time, _)| *time);
        Ok(output)
    }
}
