//! Large reads of a TCP stream, for the plain and the shaped socket.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use tokio::net::TcpStream;

/// The size of one `read` system call. rustls by itself reads 4 KiB at a time.
const READ_SIZE_BYTES: usize = 64 << 10;

/// Reads the bytes that are available. An empty result is the end of the stream.
pub fn poll_read_available(
    stream: &mut TcpStream,
    context: &mut Context<'_>,
) -> Poll<io::Result<BytesMut>> {
    ready!(stream.poll_read_ready(context))?;
    let mut buffer = BytesMut::with_capacity(READ_SIZE_BYTES);
    ready!(tokio_util::io::poll_read_buf(Pin::new(stream), context, &mut buffer))?;
    Poll::Ready(Ok(buffer))
}
