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
pub(super) const MAX_MESSAGE_BYTES: usize = 2 * MAX_SQL_BYTES;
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
        Ok(self.read_checked_message().await?.0)
    }

    /// Like [`Self::read_message`], but also returns whether the message's SQL was valid UTF-8.
    /// The decoder replaces invalid bytes, which would change a literal.
    pub async fn read_checked_message(
        &mut self,
    ) -> Result<(PgWireFrontendMessage, bool), PostgresError> {
        self.flush_if_full().await?;
        loop {
            let is_utf8 = is_sql_utf8(&self.input);
            if let Some(message) = PgWireFrontendMessage::decode(&mut self.input, &self.context)? {
                return Ok((message, is_utf8));
            }
            if self.input.len() > MAX_MESSAGE_BYTES {
                let message = format!("the message exceeds {MAX_MESSAGE_BYTES} bytes");
                return Err(PostgresError::new(SqlState::LimitExceeded, message));
            }
            self.read_input().await?;
        }
    }

    /// Returns the extended-protocol messages before the next `Sync` or `Flush`, up to about
    /// [`MAX_MESSAGE_BYTES`], without consuming them. A client expects no reply before either.
    /// Also returns whether that limit has truncated the list.
    pub async fn peek_pipeline(
        &mut self,
    ) -> Result<(Vec<PgWireFrontendMessage>, bool), PostgresError> {
        use PgWireFrontendMessage::{Bind, Close, Describe, Execute, Parse};
        let (mut messages, mut remaining) = (Vec::new(), self.input.clone());
        loop {
            match PgWireFrontendMessage::decode(&mut remaining, &self.context)? {
                Some(message @ (Parse(_) | Bind(_) | Describe(_) | Execute(_) | Close(_))) => {
                    // One read can exceed the limit, and the result must not depend on that.
                    if self.input.len() - remaining.len() > MAX_MESSAGE_BYTES {
                        return Ok((messages, true));
                    }
                    messages.push(message)
                }
                None if self.input.len() <= MAX_MESSAGE_BYTES => {
                    remaining.extend_from_slice(self.read_input().await?)
                }
                next => return Ok((messages, next.is_none())),
            }
        }
    }

    /// Sends the queued output, then appends to the input and returns the new bytes.
    async fn read_input(&mut self) -> io::Result<&[u8]> {
        self.flush().await?;
        self.input.reserve(READ_BYTES);
        match self.stream.read_buf(&mut self.input).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => Ok(&self.input[self.input.len() - byte_count..]),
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

/// Returns false if `input` starts with a `Query` or `Parse` message whose strings are not UTF-8.
fn is_sql_utf8(input: &[u8]) -> bool {
    let (string_count, body) = match input {
        [b'Q', _, _, _, _, body @ ..] => (1, body),
        [b'P', _, _, _, _, body @ ..] => (2, body),
        _ => return true,
    };
    body.split(|&byte| byte == 0).take(string_count).all(|text| str::from_utf8(text).is_ok())
}
