//! Finds free loopback ports that a restarted process can bind again.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::Context;
use rand::seq::SliceRandom;

/// Below the ephemeral range, from which an outgoing connection could take a stopped server's port.
const PORT_RANGE: Range<u16> = 10_000..16_375;
const BLOCK_SIZE: u16 = 25;

/// Hands out ports from randomly chosen blocks. It keeps the first port of each block bound, which
/// stops allocators in other processes from taking the ports that are not bound yet.
#[derive(Debug, Default)]
pub struct PortAllocator {
    reservations: Vec<TcpListener>,
    unused_ports: Range<u16>,
}

impl PortAllocator {
    /// Returns a port that stays reserved until the allocator is dropped.
    pub fn allocate_port(&mut self) -> anyhow::Result<u16> {
        loop {
            if let Some(port) = self.unused_ports.next() {
                return Ok(port);
            }
            let mut first_ports: Vec<u16> = PORT_RANGE.step_by(BLOCK_SIZE.into()).collect();
            first_ports.shuffle(&mut rand::rng());
            let (reservation, ports) =
                first_ports.into_iter().find_map(reserve_block).with_context(|| {
                    format!("no {BLOCK_SIZE} consecutive ports in {PORT_RANGE:?} are free")
                })?;
            self.reservations.push(reservation);
            self.unused_ports = ports;
        }
    }
}

fn reserve_block(first_port: u16) -> Option<(TcpListener, Range<u16>)> {
    let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let reservation = bind_port(first_port)?;
    let ports = first_port + 1..first_port + BLOCK_SIZE;
    ports.clone().all(|port| bind_port(port).is_some()).then_some((reservation, ports))
}
