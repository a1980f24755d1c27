//! Calls a certifier through a coordinator.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout, timeout_at};
use vfq_core::attestation::PeriodNumber;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::sync::Nonce;
use vfq_net::{Link, LinkError};
use vfq_protocol::certification::{
    CertifierResponse, Listing, MAX_DUE_PERIODS, OwnerOperation, OwnerRequest, SignedReply,
};
use vfq_protocol::{Request, Response};

use super::schedule::DuePeriod;
use crate::context::Context;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// For a listing or a page of replies, which can have several MB.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// The mean time for each part of an upload, beyond [`STATUS_TIMEOUT`].
const UPLOAD_PART_TIMEOUT: Duration = Duration::from_secs(1);
/// Replies to rounds share the connection, and wait behind one part for each certifier at most.
const UPLOAD_PART_BYTES: usize = 32 << 10;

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

    pub async fn upload_certificates(
        &self,
        uploads: &[(DuePeriod, Bytes)],
    ) -> Result<(), RouteError> {
        let mut deadline = Instant::now() + STATUS_TIMEOUT;
        for &((period, listing), ref encoded) in uploads {
            for start in (0..encoded.len()).step_by(UPLOAD_PART_BYTES) {
                let bytes = encoded.slice(start..encoded.len().min(start + UPLOAD_PART_BYTES));
                let (offset, total_bytes) = (start as u32, encoded.len() as u32);
                let part = OwnerOperation::Upload { period, listing, offset, total_bytes, bytes };
                deadline = (deadline + UPLOAD_PART_TIMEOUT).min(Instant::now() + DOWNLOAD_TIMEOUT);
                timeout_at(deadline, self.call_certifier(part)).await??;
            }
        }
        Ok(())
    }

    async fn call_certifier(&self, operation: OwnerOperation) -> Result<Response, LinkError> {
        let identity = &self.context.identity;
        let request = OwnerRequest { owner: identity.owner_id, operation };
        let request = Signed::sign(request, identity.trust.network(), &identity.key);
        self.link.call(Request::RelayToCertifier((self.certifier.0, request).into())).await
    }
}
