//! The bounded channel that carries one request's responses from the link's task to the caller.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use futures::{Stream, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use vfq_protocol::limits::MAX_UNREAD_BYTES;
use vfq_protocol::{Request, RequestId, Response};

use super::{Link, LinkError};

pub enum Command {
    Start(RequestId, Box<Request>, ResponseSink, OwnedSemaphorePermit),
    Cancel(RequestId),
    SetServing(bool),
}

/// The partial responses and then the result of one request. Dropping it cancels the request.
pub struct ResponseStream {
    link: Link,
    id: RequestId,
    deliveries: mpsc::UnboundedReceiver<Delivery>,
    unread_bytes: Arc<AtomicUsize>,
    received_bytes: usize,
    is_finished: bool,
}

impl ResponseStream {
    /// Returns the next response. The end of the stream is an error. Cancel safe.
    pub async fn receive_response(&mut self) -> Result<Response, LinkError> {
        self.next().await.unwrap_or(Err(LinkError::UnexpectedResponse))
    }

    /// Returns the size on the wire of the responses read so far.
    pub fn received_bytes(&self) -> usize {
        self.received_bytes
    }
}

impl Stream for ResponseStream {
    type Item = Result<Response, LinkError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.deliveries.poll_recv(context).map(|delivery| {
            let Delivery { result, size_bytes, is_final } = delivery?;
            if !is_final {
                self.unread_bytes.fetch_sub(size_bytes + size_of::<Delivery>(), Relaxed);
            }
            self.received_bytes += size_bytes;
            self.is_finished = is_final;
            Some(result)
        })
    }
}

impl Drop for ResponseStream {
    fn drop(&mut self) {
        if !self.is_finished {
            self.link.send_command(Command::Cancel(self.id));
        }
    }
}

/// The sending end of a [`ResponseStream`].
pub(super) struct ResponseSink {
    deliveries: mpsc::UnboundedSender<Delivery>,
    unread_bytes: Arc<AtomicUsize>,
}

impl ResponseSink {
    /// Delivers a partial response, unless the caller has left too many bytes unread.
    pub fn push(&self, response: Response, size_bytes: usize) -> Result<(), LinkError> {
        let memory_bytes = size_bytes + size_of::<Delivery>();
        if self.unread_bytes.fetch_add(memory_bytes, Relaxed) > MAX_UNREAD_BYTES {
            return Err(LinkError::BufferFull);
        }
        // A dropped stream has already queued its cancellation.
        let _ =
            self.deliveries.send(Delivery { result: Ok(response), size_bytes, is_final: false });
        Ok(())
    }

    pub fn finish(self, result: Result<Response, LinkError>, size_bytes: usize) {
        let _ = self.deliveries.send(Delivery { result, size_bytes, is_final: true });
    }
}

struct Delivery {
    result: Result<Response, LinkError>,
    size_bytes: usize,
    is_final: bool,
}

pub(super) fn create_channel(link: Link, id: RequestId) -> (ResponseSink, ResponseStream) {
    let (sender, deliveries) = mpsc::unbounded_channel();
    let unread_bytes = Arc::<AtomicUsize>::default();
    (
        ResponseSink { deliveries: sender, unread_bytes: unread_bytes.clone() },
        ResponseStream {
            link,
            id,
            deliveries,
            unread_bytes,
            received_bytes: 0,
            is_finished: false,
        },
    )
}
