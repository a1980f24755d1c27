//! The byte stream below TLS: a TCP socket with large reads and optional traffic shaping.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;

#[cfg(feature = "simulation")]
use crate::shape::{LinkShape, Shaper};
use crate::tcp_read::poll_read_available;
use vfq_protocol::limits::{CONNECT_TIMEOUT, RESOLVE_TIMEOUT};

/// The bound on bytes that wait in the kernel, where later messages cannot overtake them.
const KERNEL_QUEUE_BYTES: u32 = 128 << 10;

/// A TCP socket that holds a read buffer only while that buffer has unread bytes.
pub struct Socket {
    stream: TcpStream,
    unread: BytesMut,
    #[cfg(feature = "simulation")]
    shaper: Option<Box<Shaper>>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let socket = Self {
            stream,
            unread: BytesMut::new(),
            #[cfg(feature = "simulation")]
            shaper: None,
        };
        socket.limit_kernel_queue(KERNEL_QUEUE_BYTES)?;
        Ok(socket)
    }

    /// Makes writes wait while `size_bytes` are unsent in the kernel. Only Linux supports this.
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
    pub fn limit_kernel_queue(&self, size_bytes: u32) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        SockRef::from(&self.stream).set_tcp_notsent_lowat(size_bytes)?;
        Ok(())
    }

    #[cfg(feature = "simulation")]
    pub fn with_shape(mut self, shape: Option<LinkShape>) -> io::Result<Self> {
        if let Some(shape) = shape.filter(LinkShape::is_enabled) {
            // The receive buffer is upstream of the simulated bottleneck, like a router's queue.
            SockRef::from(&self.stream).set_recv_buffer_size(KERNEL_QUEUE_BYTES as usize)?;
            self.shaper = Some(Box::new(Shaper::new(shape)));
        }
        Ok(self)
    }

    /// Registers the socket with the I/O driver of the calling runtime instead of its current one.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        self.stream = TcpStream::from_std(self.stream.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    fn poll_read_bytes(&mut self, context: &mut Context<'_>) -> Poll<io::Result<BytesMut>> {
        #[cfg(feature = "simulation")]
        if let Some(shaper) = &mut self.shaper {
            return shaper.poll_read(&mut self.stream, context);
        }
        poll_read_available(&mut self.stream, context)
    }
}

/// Connects to the first address from `resolution` that accepts. Each step has its own timeout, so
/// a silent nameserver or address delays the connection but does not prevent it.
pub async fn open_stream(
    resolution: impl Future<Output = io::Result<impl IntoIterator<Item = SocketAddr>>>,
) -> io::Result<TcpStream> {
    let addresses = timeout(RESOLVE_TIMEOUT, resolution).await.map_err(|_| {
        let message = format!("the host name was not resolved within {RESOLVE_TIMEOUT:?}");
        io::Error::new(io::ErrorKind::TimedOut, message)
    })??;
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host name has no address");
    for address in addresses {
        match timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(error)) => last_error = error,
            Err(elapsed) => last_error = elapsed.into(),
        }
    }
    Err(last_error)
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let socket = self.get_mut();
        if socket.unread.is_empty() {
            socket.unread = ready!(socket.poll_read_bytes(context))?;
        }
        let unread = &mut socket.unread;
        let length = unread.len().min(output.remaining());
        output.put_slice(&unread[..length]);
        unread.advance(length);
        if unread.is_empty() {
            *unread = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let socket = self.get_mut();
        #[cfg(feature = "simulation")]
        if let Some(shaper) = &mut socket.shaper {
            return shaper.poll_write(&mut socket.stream, context, slices);
        }
        Pin::new(&mut socket.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let socket = self.get_mut();
        #[cfg(feature = "simulation")]
        if let Some(shaper) = &mut socket.shaper {
            return shaper.poll_flush(&mut socket.stream, context);
        }
        Pin::new(&mut socket.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Duration;

    use super::*;

    /// The time after which glibc asks the second nameserver.
    const NAMESERVER_TIMEOUT: Duration = Duration::from_secs(5);

    #[tokio::test]
    async fn connects_after_a_silent_nameserver_and_a_silent_address() {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        // The kernel drops connection requests while the backlog is full.
        SockRef::from(&listeners[0]).listen(0).unwrap();
        let _queued_stream = TcpStream::connect(addresses[0]).await.unwrap();
        let resolution = async {
            tokio::time::sleep(NAMESERVER_TIMEOUT).await;
            Ok(addresses)
        };
        assert_eq!(open_stream(resolution).await.unwrap().peer_addr().unwrap(), addresses[1]);
    }
}
