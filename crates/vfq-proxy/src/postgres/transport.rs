//! Reads and writes the messages of one connection.

use std::io;

use bytes::BytesMut;
use pgwire::messages::{
    DecodeContext, PgWireBackendMessage, PgWireFrontendMessage, ProtocolVersion,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use vfq_sql::MAX_SQL_BYTES;

use super::error::{PostgresError, SqlState};

/// The longest message. A statement somewhat above its own limit gets an ordinary error.
const MAX_MESSAGE_BYTES: usize = 2 * MAX_SQL_BYTES;
/// The most output that stays queued while the next statement runs.
const MAX_QUEUED_BYTES: usize = 64 << 10;
const READ_BYTES: usize = 8 << 10;

pub(super) struct Transport {
    stream: TcpStream,
    input: BytesMut,
    output: BytesMut,
    /// The phase of the connection, on which the framing depends.
    pub context: DecodeContext,
}

impl Transport {
    pub fn new(stream: TcpStream) -> Self {
        let context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        Self { stream, input: BytesMut::new(), output: BytesMut::new(), context }
    }

    /// Returns the next message. Queued output is sent before any wait for input.
    pub async fn read_message(&mut self) -> Result<PgWireFrontendMessage, PostgresError> {
        self.flush_if_full().await?;
        loop {
            if let Some(message) = PgWireFrontendMessage::decode(&mut self.input, &self.context)? {
                return Ok(message);
            }
            if self.input.len() > MAX_MESSAGE_BYTES {
                let message = format!("the message exceeds {MAX_MESSAGE_BYTES} bytes");
                return Err(PostgresError::new(SqlState::LimitExceeded, message));
            }
            self.flush().await?;
            self.input.reserve(READ_BYTES);
            if self.stream.read_buf(&mut self.input).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
        }
    }

    pub fn queue_message(&mut self, message: PgWireBackendMessage) {
        message
            .encode(&mut self.output)
            .expect("the input limits keep every message within its own");
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.stream.write_all_buf(&mut self.output).await
    }

    pub async fn flush_if_full(&mut self) -> io::Result<()> {
        if self.output.len() > MAX_QUEUED_BYTES { self.flush().await } else { Ok(()) }
    }

    /// Returns when the client closes the connection, unless it sends more input first.
    pub async fn wait_for_disconnect(&self) {
        if matches!(self.stream.peek(&mut [0]).await, Ok(1..)) {
            std::future::pending().await
        }
    }
}
