//! Frames: a 4-byte little-endian length, then that many bytes.
//!
//! Reading and flushing are cancel safe, so one task can drive both directions with `select!`.
//! Neither half holds a buffer while it is idle.

use std::io;

use bytes::{BufMut, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio_rustls::TlsStream;
use vfq_core::encoding::{DecodeError, decode};

use crate::socket::Socket;
use vfq_protocol::append_encoding;

const HEADER_BYTES: usize = 4;

/// The most memory that a frame's header can claim before its body arrives.
const MAX_PREALLOCATION_BYTES: usize = 128 << 10;

/// The reason that a connection is no longer usable.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The peer closed the connection.
    #[error("the peer closed the connection")]
    Closed,
    /// The socket or the TLS session failed.
    #[error(transparent)]
    Io(io::Error),
    /// A frame's header announces more than the reader allows.
    #[error("frame of {size_bytes} bytes exceeds the limit of {max_bytes} bytes")]
    TooLarge {
        /// The announced size.
        size_bytes: usize,
        /// The reader's limit.
        max_bytes: usize,
    },
    /// A frame is not an encoding of the expected message.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The peer sent a message that the protocol does not allow at this point.
    #[error("protocol violation: {0}")]
    ProtocolViolation(&'static str),
    /// The server holds too much memory for the peer's key.
    #[error("the key holds {key_bytes} of the server's {total_bytes} bytes of buffers")]
    MemoryLimit {
        /// The memory of the key's connections.
        key_bytes: usize,
        /// The memory of all connections.
        total_bytes: usize,
    },
    /// The peer sent nothing within the timeout.
    #[error("the peer does not respond")]
    Unresponsive,
}

impl From<io::Error> for FrameError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Closed } else { Self::Io(error) }
    }
}

/// The receiving half of a connection.
pub struct FrameReader {
    stream: ReadHalf<TlsStream<Socket>>,
    header: [u8; HEADER_BYTES],
    header_length: usize,
    body: Vec<u8>,
    has_progress: bool,
}

impl FrameReader {
    pub(crate) fn new(stream: ReadHalf<TlsStream<Socket>>) -> Self {
        let header = [0; HEADER_BYTES];
        Self { stream, header, header_length: 0, body: Vec::new(), has_progress: false }
    }

    /// Reads the next frame, or fails as soon as its header exceeds `max_bytes`. Cancel safe.
    pub async fn read_frame(&mut self, max_bytes: usize) -> Result<Bytes, FrameError> {
        loop {
            if let Some(frame) = self.read_frame_part(max_bytes).await? {
                return Ok(frame);
            }
        }
    }

    /// Like [`Self::read_frame`], but returns `None` after a read that leaves the body incomplete.
    pub async fn read_frame_part(&mut self, max_bytes: usize) -> Result<Option<Bytes>, FrameError> {
        while self.header_length < HEADER_BYTES {
            match self.stream.read(&mut self.header[self.header_length..]).await? {
                0 => return Err(FrameError::Closed),
                length => self.header_length += length,
            }
        }
        let size_bytes = u32::from_le_bytes(self.header) as usize;
        if size_bytes > max_bytes {
            return Err(FrameError::TooLarge { size_bytes, max_bytes });
        }
        if self.body.len() < size_bytes {
            let missing_bytes = size_bytes - self.body.len();
            self.body.reserve(missing_bytes.min(MAX_PREALLOCATION_BYTES));
            if self.stream.read_buf(&mut (&mut self.body).limit(missing_bytes)).await? == 0 {
                return Err(FrameError::Closed);
            }
            self.has_progress = true;
        }
        if self.body.len() < size_bytes {
            return Ok(None);
        }
        self.header_length = 0;
        Ok(Some(std::mem::take(&mut self.body).into()))
    }

    /// Reads and decodes the next frame. Cancel safe.
    pub async fn read_message<T: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> Result<T, FrameError> {
        Ok(decode(&self.read_frame(max_bytes).await?)?)
    }

    /// Returns whether any part of a frame's body has arrived since the previous call.
    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progress)
    }

    /// Returns the size of the incomplete frame.
    pub(crate) fn count_buffered_bytes(&self) -> usize {
        self.body.len()
    }

    /// Returns whether a frame has begun to arrive and is not complete.
    pub fn has_partial_frame(&self) -> bool {
        self.header_length > 0
    }
}

/// The sending half of a connection.
pub struct FrameWriter {
    stream: WriteHalf<TlsStream<Socket>>,
    buffer: Vec<u8>,
    written_length: usize,
    needs_flush: bool,
}

impl FrameWriter {
    pub(crate) fn new(stream: WriteHalf<TlsStream<Socket>>) -> Self {
        Self { stream, buffer: Vec::new(), written_length: 0, needs_flush: false }
    }

    /// Adds `message` to the next [`flush`](Self::flush). The caller bounds the queue.
    pub fn queue_message(&mut self, message: &impl Serialize) {
        self.compact_buffer();
        append_frame(&mut self.buffer, message);
        self.needs_flush = true;
    }

    /// Adds the output of [`encode_frame`] to the next [`flush`](Self::flush).
    pub fn queue_frame(&mut self, frame: Vec<u8>) {
        self.compact_buffer();
        if self.buffer.is_empty() {
            self.buffer = frame;
        } else {
            self.buffer.extend_from_slice(&frame);
        }
        self.needs_flush = true;
    }

    /// Returns the number of queued bytes that TLS has not yet accepted.
    pub fn queued_bytes(&self) -> usize {
        self.buffer.len() - self.written_length
    }

    /// Returns whether anything was queued since the last complete flush.
    pub fn needs_flush(&self) -> bool {
        self.needs_flush
    }

    /// Writes every queued frame to the socket. Cancel safe.
    pub async fn flush(&mut self) -> Result<(), FrameError> {
        while self.queued_bytes() > 0 {
            match self.stream.write(&self.buffer[self.written_length..]).await? {
                0 => return Err(FrameError::Closed),
                length => self.written_length += length,
            }
        }
        (self.buffer, self.written_length) = (Vec::new(), 0);
        self.stream.flush().await?;
        self.needs_flush = false;
        Ok(())
    }

    /// Queues `message` and flushes.
    pub async fn write_message(&mut self, message: &impl Serialize) -> Result<(), FrameError> {
        self.queue_message(message);
        self.flush().await
    }

    /// Drops the written prefix, so that a buffer that never drains does not grow.
    fn compact_buffer(&mut self) {
        if self.written_length > self.queued_bytes() {
            self.buffer.drain(..std::mem::take(&mut self.written_length));
        }
    }
}

/// Returns the header and body of the frame that holds `message`.
pub fn encode_frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = Vec::new();
    append_frame(&mut frame, message);
    frame
}

fn append_frame(output: &mut Vec<u8>, message: &impl Serialize) {
    output.extend_from_slice(&[0; HEADER_BYTES]);
    let body_offset = output.len();
    append_encoding(output, message);
    let size_bytes = u32::try_from(output.len() - body_offset).expect("a message is below 4 GiB");
    output[body_offset - HEADER_BYTES..body_offset].copy_from_slice(&size_bytes.to_le_bytes());
}
