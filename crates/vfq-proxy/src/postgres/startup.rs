//! The start of a connection: negotiation, the token check and cancel requests.

use pgwire::messages::response::{GssEncResponse, SslResponse};
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, ParameterStatus, SecretKey, Startup,
};
use pgwire::messages::{
    PgWireBackendMessage as Reply, PgWireFrontendMessage as Request, SslNegotiationMetaMessage,
};

use super::error::{PostgresError, SqlState};
use super::settings::{FIXED_SETTINGS, Settings};
use super::transport::Transport;
use super::{CancelKey, PostgresServer};

/// What an authenticated connection starts with.
pub(super) struct Login {
    pub settings: Settings,
    pub cancel_key: CancelKey,
    pub is_jdbc: bool,
    pub is_asyncpg: bool,
}

impl PostgresServer {
    /// Returns `None` if the connection only carried a cancel request.
    pub(super) async fn authenticate_client(
        &self,
        transport: &mut Transport,
    ) -> Result<Option<Login>, PostgresError> {
        let Some(startup) = self.read_startup(transport).await? else { return Ok(None) };
        negotiate_version(&startup, transport);
        transport.context.awaiting_frontend_startup = false;
        transport.context.authentication_in_progress = true;
        transport.queue_message(Reply::Authentication(Authentication::CleartextPassword));
        let Request::PasswordMessageFamily(reply) = transport.read_message().await? else {
            return Err(PostgresError::new(SqlState::ProtocolViolation, "expected a password"));
        };
        if !self.backend.token.matches(reply.into_password()?.password.as_bytes()) {
            let message = "password authentication failed: the password is the proxy's token";
            return Err(PostgresError::new(SqlState::InvalidPassword, message));
        }
        transport.context.authentication_in_progress = false;

        let settings = Settings::new(self.backend.default_settings.clone(), &startup.parameters)?;
        transport.queue_message(Reply::Authentication(Authentication::Ok));
        for (name, value) in FIXED_SETTINGS {
            transport.queue_message(Reply::ParameterStatus(ParameterStatus::new(
                name.into(),
                value.into(),
            )));
        }
        let cancel_key @ (process_id, secret) = (rand::random_range(1..i32::MAX), rand::random());
        let key_data = BackendKeyData::new(process_id, SecretKey::I32(secret));
        transport.queue_message(Reply::BackendKeyData(key_data));
        // Only JDBC sends this name and value. sqlx sends `ISO, MDY`.
        let is_jdbc = startup.parameters.get("DateStyle").is_some_and(|style| style == "ISO")
            && startup.parameters.contains_key("TimeZone");
        // Only asyncpg puts the encoding in quotes.
        let is_asyncpg =
            startup.parameters.get("client_encoding").is_some_and(|name| name == "'utf-8'");
        Ok(Some(Login { settings, cancel_key, is_jdbc, is_asyncpg }))
    }

    async fn read_startup(
        &self,
        transport: &mut Transport,
    ) -> Result<Option<Startup>, PostgresError> {
        loop {
            match transport.read_message().await? {
                Request::SslNegotiation(SslNegotiationMetaMessage::PostgresSsl(_)) => {
                    transport.queue_message(Reply::SslResponse(SslResponse::Refuse));
                }
                Request::SslNegotiation(SslNegotiationMetaMessage::PostgresGss(_)) => {
                    transport.queue_message(Reply::GssEncResponse(GssEncResponse::Refuse));
                }
                Request::SslNegotiation(SslNegotiationMetaMessage::None) => {
                    transport.context.awaiting_frontend_ssl = false;
                }
                Request::Startup(startup) => return Ok(Some(startup)),
                Request::CancelRequest(request) => {
                    if let Some(secret) = request.secret_key.as_i32() {
                        // The send fails if no query is running.
                        let _ = self.cancellations.send((request.pid, secret));
                    }
                    return Ok(None);
                }
                _ => {
                    return Err(PostgresError::new(
                        SqlState::ProtocolViolation,
                        "expected a startup message",
                    ));
                }
            }
        }
    }
}

/// Declines a newer minor version, and every protocol extension.
fn negotiate_version(startup: &Startup, transport: &mut Transport) {
    let extensions =
        startup.parameters.keys().filter(|name| name.starts_with("_pq_.") && name.is_ascii());
    let extensions: Vec<_> = extensions.cloned().collect();
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        let version = NegotiateProtocolVersion::new(Startup::PROTOCOL_VERSION_3_0, extensions);
        transport.queue_message(Reply::NegotiateProtocolVersion(version));
    }
}
