//! Verifies the answer files that analysts upload, and signs their summaries for third parties.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rayon::ThreadPoolBuilder;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use vfq_client::verify_limited_file;
use vfq_core::keys::{PublicKey, Signable};
use vfq_core::state::Principal;
use vfq_net::{Connection, serve_requests};
use vfq_panic::{catch_panic, enter_request_thread};
use vfq_protocol::certification::{
    CertifierRequest, CertifierResponse, FilePart, MAX_SUMMARIZED_BYTES,
};
use vfq_protocol::{Request, RequestError, Response};
use vfq_report::third_party::Summary;
use vfq_verify::answer::logged::MAX_SUMMARIZED_GROUPS;

use crate::context::Context;

/// The time after which an analyst's connection is closed, which frees its upload.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(3_600);

/// The resources that all analysts share.
#[derive(Clone)]
pub struct SummaryLimits {
    /// One permit for each byte of the uploads in memory.
    upload_bytes: Arc<Semaphore>,
    /// One file is verified at a time, beside the workers that verify certificates.
    verification: Arc<Semaphore>,
}

#[derive(Default)]
struct Upload {
    content: Vec<u8>,
    permit: Option<OwnedSemaphorePermit>,
}

impl Default for SummaryLimits {
    fn default() -> Self {
        let [upload_bytes, verification] =
            [2 * MAX_SUMMARIZED_BYTES as usize, 1].map(|count| Arc::new(Semaphore::new(count)));
        Self { upload_bytes, verification }
    }
}

/// Returns whether `key` is that of an unrevoked analyst.
pub fn is_analyst(context: &Context, key: &PublicKey) -> bool {
    let principal = context.get_latest().and_then(|latest| latest.state.find_principal(key));
    matches!(principal, Some(Principal::Analyst(_)))
}

pub async fn serve_analyst(context: Arc<Context>, limits: SummaryLimits, connection: Connection) {
    let (key, upload) = (connection.peer_key(), &Mutex::new(Upload::default()));
    let (context, limits) = (&context, &limits);
    let serving = serve_requests(connection, |request, _| async move {
        let part = match request {
            Request::Certifier(CertifierRequest::Summarize(part)) if is_analyst(context, &key) => {
                part
            }
            _ => return Err(RequestError::Forbidden),
        };
        let Some(upload) = upload.lock().append_part(&part, limits)? else {
            return Ok(Response::Done);
        };
        let (context, permit) =
            (context.clone(), limits.verification.clone().acquire_owned().await);
        let verification = tokio::task::spawn_blocking(move || {
            let (Upload { content, permit: _bytes }, _permit) = (upload, permit);
            let summary = run_on_request_threads(|| {
                let answer = verify_limited_file(
                    content.into(),
                    &context.trust,
                    Some(MAX_SUMMARIZED_GROUPS),
                );
                let answer = answer.map_err(|error| error.to_string())?;
                Summary::new(&answer, part.min_cell_count).map_err(|it| it.to_string())
            })??;
            Ok(context.key.sign_bytes(&summary.compute_digest(context.trust.network()).0))
        });
        let signature =
            verification.await.map_err(|it| RequestError::Unavailable(it.to_string()))?;
        let signature = signature.map_err(RequestError::Invalid)?;
        Ok(Response::Certifier(CertifierResponse::SummarySignature(signature)))
    });
    let _ = timeout(CONNECTION_LIFETIME, serving).await;
}

/// Runs `operation`, which may use `rayon`, so that its panic fails only this request.
fn run_on_request_threads<T: Send>(operation: impl FnOnce() -> T + Send) -> Result<T, String> {
    let builder = ThreadPoolBuilder::new().start_handler(|_| enter_request_thread());
    let threads = builder.build().map_err(|error| error.to_string())?;
    catch_panic("a summary", || threads.install(operation)).map_err(|panic| panic.to_string())
}

impl Upload {
    /// Returns the upload once `part` has completed it. An error discards it.
    fn append_part(
        &mut self,
        &FilePart { offset, total_bytes, ref bytes, .. }: &FilePart,
        limits: &SummaryLimits,
    ) -> Result<Option<Self>, RequestError> {
        let mut upload = Some(std::mem::take(self)).filter(|_| offset > 0).unwrap_or_default();
        let end = (upload.content.len() + bytes.len()) as u64;
        if offset != upload.content.len() as u64
            || bytes.is_empty()
            || !(end..=MAX_SUMMARIZED_BYTES).contains(&total_bytes)
        {
            return Err(RequestError::Invalid(format!(
                "offset {offset} does not continue the upload, or total_bytes {total_bytes} is \
                 outside {end} to {MAX_SUMMARIZED_BYTES}"
            )));
        }
        let permit = limits.upload_bytes.clone().try_acquire_many_owned(bytes.len() as u32);
        let permit = permit.map_err(|_| RequestError::Overloaded("too many uploads".into()))?;
        match &mut upload.permit {
            Some(earlier) => earlier.merge(permit),
            None => upload.permit = Some(permit),
        }
        upload.content.extend_from_slice(bytes);
        if end == total_bytes {
            return Ok(Some(upload));
        }
        *self = upload;
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upload_takes_only_consecutive_parts_within_the_limits() {
        let limits = SummaryLimits { upload_bytes: Semaphore::new(6).into(), ..Default::default() };
        let mut upload = Upload::default();
        let mut append = |offset, total_bytes| {
            let part =
                FilePart { offset, total_bytes, bytes: vec![7; 3].into(), min_cell_count: None };
            let result = upload.append_part(&part, &limits);
            result
                .map(|upload| upload.map(|it| it.content.len()))
                .map_err(|error| error.get_label())
        };
        assert_eq!([append(0, 6), append(0, 6), append(3, 6)], [Ok(None), Ok(None), Ok(Some(6))]);
        for (offset, total_bytes) in [(3, 6), (0, 2), (0, MAX_SUMMARIZED_BYTES + 1)] {
            assert_eq!(append(offset, total_bytes), Err("invalid"));
        }
        assert_eq!(
            [append(0, 9), append(3, 9), append(6, 9)],
            [Ok(None), Ok(None), Err("overloaded")]
        );
        assert_eq!(limits.upload_bytes.available_permits(), 6);
    }
}
