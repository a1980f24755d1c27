//! Calls a certifier through a coordinator.

use std::ops::Range;
use std::time::Duration;

use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout};
use vfq_core::attestation::PeriodNumber;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::sync::Nonce;
use vfq_net::{Link, LinkError};
use vfq_protocol::certification::{
    CertifierResponse, Listing, MAX_DUE_PERIODS, OwnerOperation, OwnerRequest, SignedReply,
    UploadPart,
};
use vfq_protocol::{Request, Response};

use super::schedule::{DuePeriod, Upload};
use crate::context::Context;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// For a listing or a page of replies, which can have several MB.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// The time after which an upload continues through the other coordinator, since one may delay it.
const UPLOAD_SLICE_TIME: Duration = Duration::from_secs(5);
const UPLOAD_PART_TIMEOUT: Duration = Duration::from_secs(5);
/// Replies to rounds share the connection, and wait behind one part for each certifier at most.
const MAX_UPLOAD_PART_BYTES: usize = 32 << 10;
const MIN_UPLOAD_PART_BYTES: usize = 2 << 10;
/// Parts shrink while their round trip exceeds the shortest one by more than this.
const MAX_QUEUEING_TIME: Duration = Duration::from_millis(400);

/// The reason that a route gives no valid response.
#[derive(Debug, thiserror::Error)]
pub enum RouteError {
    #[error("the owner is not connected to a coordinator")]
    NotConnected,
    #[error("no response arrived in time")]
    Timeout(#[from] Elapsed),
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("the response is not the requested one, or has an invalid signature")]
    InvalidResponse,
}

/// One certifier behind one coordinator.
pub struct Route<'a> {
    pub context: &'a Context,
    pub link: Link,
    pub certifier: (MemberId, PublicKey),
}

impl Route<'_> {
    pub async fn fetch_due_periods(&self) -> Result<Vec<DuePeriod>, RouteError> {
        let (identity, nonce) = (&self.context.identity, Nonce(rand::random()));
        let call = self.call_certifier(OwnerOperation::GetStatus(nonce));
        match timeout(STATUS_TIMEOUT, call).await?? {
            Response::Certifier(CertifierResponse::Status(status))
                if (status.body.owner, status.body.nonce) == (identity.owner_id, nonce)
                    && status.body.due_periods.len() <= MAX_DUE_PERIODS
                    && status.verify(identity.trust.network(), &self.certifier.1).is_ok() =>
            {
                Ok(status.body.due_periods)
            }
            _ => Err(RouteError::InvalidResponse),
        }
    }

    /// The caller must compare the digest of the result.
    pub async fn fetch_listing(&self, period: PeriodNumber) -> Result<Listing, RouteError> {
        let call = self.call_certifier(OwnerOperation::GetListing(period));
        match timeout(DOWNLOAD_TIMEOUT, call).await?? {
            Response::Certifier(CertifierResponse::Listing(listing)) => Ok(listing),
            _ => Err(RouteError::InvalidResponse),
        }
    }

    /// The caller must check the digests and signatures of the result.
    pub async fn fetch_replies(
        &self,
        period: PeriodNumber,
        digests: &[Hash],
    ) -> Result<Vec<SignedReply>, RouteError> {
        let call = self.call_certifier(OwnerOperation::GetReplies(period, digests.to_vec()));
        match timeout(DOWNLOAD_TIMEOUT, call).await?? {
            Response::Certifier(CertifierResponse::Replies(replies))
                if (1..=digests.len()).contains(&replies.len()) =>
            {
                Ok(replies)
            }
            _ => Err(RouteError::InvalidResponse),
        }
    }

    /// Continues `uploads` for up to [`UPLOAD_SLICE_TIME`], each at the offset that the certifier
    /// has reached. Returns whether all are complete.
    pub async fn upload_certificates(&self, uploads: &[Upload]) -> Result<bool, RouteError> {
        let deadline = Instant::now() + UPLOAD_SLICE_TIME;
        let (mut part_bytes, mut min_round_trip) = (MIN_UPLOAD_PART_BYTES, Duration::MAX);
        for upload in uploads {
            let mut range = 0..0;
            loop {
                let start_time = Instant::now();
                let offset = self.upload_part(upload, range.clone()).await?;
                if offset >= upload.bytes.len() {
                    break;
                } else if offset < range.end {
                    return Err(RouteError::InvalidResponse);
                } else if !range.is_empty() && Instant::now() >= deadline {
                    return Ok(false);
                }
                let round_trip = start_time.elapsed();
                min_round_trip = min_round_trip.min(round_trip);
                let factor = MAX_QUEUEING_TIME.div_duration_f64(round_trip - min_round_trip);
                part_bytes = ((part_bytes as f64 * factor.min(2.0)) as usize)
                    .clamp(MIN_UPLOAD_PART_BYTES, MAX_UPLOAD_PART_BYTES);
                range = offset..upload.bytes.len().min(offset + part_bytes);
            }
        }
        Ok(true)
    }

    /// Sends `range` of `upload`, and returns the number of its bytes that the certifier has.
    async fn upload_part(&self, upload: &Upload, range: Range<usize>) -> Result<usize, RouteError> {
        let &Upload { due: (period, listing), upload_id, ref bytes } = upload;
        let (offset, total_bytes) = (range.start as u32, bytes.len() as u32);
        let part = UploadPart { upload_id, offset, total_bytes, bytes: bytes.slice(range) };
        let call = self.call_certifier(OwnerOperation::Upload { period, listing, part });
        match timeout(UPLOAD_PART_TIMEOUT, call).await?? {
            Response::Certifier(CertifierResponse::UploadOffset(offset)) => Ok(offset as usize),
            _ => Err(RouteError::InvalidResponse),
        }
    }

    async fn call_certifier(&self, operation: OwnerOperation) -> Result<Response, LinkError> {
        let identity = &self.context.identity;
        let request = OwnerRequest { owner: identity.owner_id, operation };
        let request = Signed::sign(request, identity.trust.network(), &identity.key);
        self.link.call(Request::RelayToCertifier((self.certifier.0, request).into())).await
    }
}
