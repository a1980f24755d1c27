//! Uploads an answer's file to certifiers, which verify it and sign its summary.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::timeout;
use vfq_core::attestation::REQUIRED_ATTESTATION_COUNT;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signature;
use vfq_core::sync::{StateUpdate, SyncScope};
use vfq_net::{Endpoint, Link, LinkError, LinkOptions};
use vfq_protocol::certification::{
    CertifierRequest, CertifierResponse, FilePart, MAX_SUMMARIZED_BYTES,
};
use vfq_protocol::{Request, RequestError, Response, SyncRequest};
use vfq_verify::VerifiedOwnerState;
use vfq_verify::answer::logged::Uncertifiable;

use crate::{Progress, QueryError, QueryOptions, Session};

const PART_BYTES: usize = 1 << 20;

impl Session {
    /// Returns three certifiers' signatures of `digest`, which is that of the summary of the file
    /// `content` with `min_cell_count`, and a state of the first owner's scope that lists their keys.
    /// Of `options`, only the timeout and the callback apply.
    pub async fn collect_summary_signatures(
        &self,
        (content, min_cell_count): (Bytes, Option<u64>),
        digest: Hash,
        options: &QueryOptions,
    ) -> Result<(BTreeMap<MemberId, Signature>, StateUpdate), QueryError> {
        self.require_analyst()?;
        if content.len() as u64 > MAX_SUMMARIZED_BYTES {
            let size = content.len();
            let message =
                format!("its file has {size} bytes, and a summary {MAX_SUMMARIZED_BYTES}");
            return Err(QueryError::SizeLimit(message));
        }
        let (state, update) = self.fetch_catalog().await?;
        if !state.catalog().has_certification() {
            return Err(QueryError::Denied(Uncertifiable::NoCertifiers.to_string()));
        }
        let mut certifiers = Vec::from_iter(state.catalog().certifiers());
        certifiers.shuffle(&mut rand::rng());
        let part_count = REQUIRED_ATTESTATION_COUNT * content.len().div_ceil(PART_BYTES);
        let sent_count = AtomicUsize::new(0);
        let report_progress = || {
            let sent_count = part_count.min(sent_count.fetch_add(1, Ordering::Relaxed));
            let progress = Progress::for_subject("the upload's MiB", sent_count, part_count);
            options.on_progress.iter().for_each(|on_progress| on_progress(progress));
        };
        let attempts = stream::iter(certifiers).map(async |certifier| {
            let (address, public_key) = (certifier.address.into(), certifier.public_key);
            let link = Link::new(
                Endpoint { address, public_key },
                self.key().clone(),
                LinkOptions::default(),
            );
            let upload = upload_file(link, &content, min_cell_count, &report_progress);
            let result = timeout(options.timeout, upload).await;
            let is_refused =
                matches!(result, Ok(Err(LinkError::Request(RequestError::Invalid(_)))));
            let result = match result {
                Ok(Ok(signature)) if public_key.verify_bytes(&digest.0, &signature).is_ok() => {
                    Ok(signature)
                }
                Ok(Ok(_)) => Err("it has signed another summary".to_owned()),
                Ok(Err(error)) => Err(error.to_string()),
                Err(_) => Err(format!("no signature within {:?}", options.timeout)),
            };
            (certifier.member, result.map_err(|error| (error, is_refused)))
        });
        let mut attempts = std::pin::pin!(attempts.buffer_unordered(REQUIRED_ATTESTATION_COUNT));
        let (mut signatures, mut errors, mut refusal_count) = (BTreeMap::new(), String::new(), 0);
        while signatures.len() < REQUIRED_ATTESTATION_COUNT {
            match attempts.next().await {
                Some((member, Ok(signature))) => drop(signatures.insert(member, signature)),
                Some((member, Err((error, is_refused)))) => {
                    errors += &format!("; certifier {member}: {error}");
                    refusal_count += usize::from(is_refused);
                }
                // One of those is honest, so no retry can succeed.
                None if refusal_count >= REQUIRED_ATTESTATION_COUNT => {
                    return Err(QueryError::SummaryRefused(errors));
                }
                None => return Err(QueryError::Unavailable(format!("too few signatures{errors}"))),
            }
        }
        Ok((signatures, update))
    }

    /// Returns the smallest state that has the current catalog.
    async fn fetch_catalog(&self) -> Result<(VerifiedOwnerState, StateUpdate), QueryError> {
        let (known, owner) = (self.sync().await?, OwnerId(0));
        let attempt = async |link: Link| {
            let request =
                SyncRequest { scope: SyncScope::Owner(owner), known_size: 0, nonce: None };
            let (update, _) = link.sync(request).await?;
            match VerifiedOwnerState::advance(self.trust(), owner, None, &update) {
                Ok(state) if state.checkpoint().size() >= known.tree_size() => Ok((state, update)),
                _ => Err(LinkError::UnexpectedResponse.into()),
            }
        };
        let (state, update) = self.ask_coordinators("no catalog", attempt).await?;
        self.synchronizer().verify_consistency([known.checkpoint(), state.checkpoint()]).await?;
        Ok((state, update))
    }
}

async fn upload_file(
    link: Link,
    content: &Bytes,
    min_cell_count: Option<u64>,
    report_progress: impl Fn(),
) -> Result<Signature, LinkError> {
    let (mut response, total_bytes) = (Response::Done, content.len() as u64);
    for (offset, part) in (0..).step_by(PART_BYTES).zip(content.chunks(PART_BYTES)) {
        report_progress();
        let part = FilePart { offset, total_bytes, bytes: content.slice_ref(part), min_cell_count };
        response = link.call(Request::Certifier(CertifierRequest::Summarize(part))).await?;
    }
    match response {
        Response::Certifier(CertifierResponse::SummarySignature(signature)) => Ok(signature),
        _ => Err(LinkError::UnexpectedResponse),
    }
}
