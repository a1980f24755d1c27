//! TLS, framing and connection management.
//!
//! A [`Link`] is the dialing side of the protocol and [`serve_connection`] the accepting side.
//! This crate authenticates peers but verifies only key sets: callers check every checkpoint, receipt
//! and proof that it delivers. [`vfq_protocol`] defines the messages.

mod connection;
mod dual_instant;
pub mod frame;
pub mod hedge;
mod link;
mod listener;
mod memory;
mod registry_client;
mod registry_nodes;
mod request_parts;
mod server;
#[cfg(feature = "simulation")]
mod shape;
mod socket;
#[cfg(feature = "simulation")]
mod task_panics;
mod tcp_read;
mod tls;

pub use connection::{ConnectError, Connection, Endpoint, Refusal, connect, connect_with_timeout};
pub use dual_instant::DualInstant;
pub use link::{
    LaneService, LargeReplies, Link, LinkError, LinkOptions, LinkStatus, ResponseStream,
};
pub use listener::Listener;
pub use registry_client::RegistryClient;
pub use request_parts::RequestAssembler;
pub use server::{Responder, Service, serve_connection, serve_requests};
#[cfg(feature = "simulation")]
pub use shape::LinkShape;
