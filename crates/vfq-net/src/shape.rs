//! Simulated wide-area links: propagation delay and rate limits, applied below TLS by the dialer.
//!
//! The whole round-trip time applies to incoming bytes. A dialer talks only through its link, so
//! that equals half in each direction with the dialer's clock shifted. A small message then leaves
//! without a timer, and a flush waits only for the transmission, as on a real socket.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use crate::tcp_read::poll_read_available;

/// How far ahead one socket may reserve the link. It exceeds the timer's granularity and typical
/// scheduling delays, so that a busy link reaches its rate.
const MAX_BACKLOG: Duration = Duration::from_millis(10);

/// Outgoing bytes that the link would send within this time are written at once. The delay of
/// incoming bytes includes it, so no round trip is too short.
const MAX_EARLY_TIME: Duration = Duration::from_micros(500);

/// One party's access link. Clones share the rate limits.
#[derive(Debug, Clone)]
pub struct LinkShape {
    uplink: Arc<Direction>,
    downlink: Arc<Direction>,
    is_enabled: Arc<AtomicBool>,
}

impl LinkShape {
    /// Creates a link that adds `round_trip_time`. A rate of `None` is unlimited.
    pub fn new(
        round_trip_time: Duration,
        uplink_bits_per_second: Option<u64>,
        downlink_bits_per_second: Option<u64>,
    ) -> Self {
        let build_direction = |delay, bits_per_second| {
            let idle_at = Mutex::new(Instant::now());
            Arc::new(Direction { delay, bits_per_second, idle_at })
        };
        Self {
            uplink: build_direction(Duration::ZERO, uplink_bits_per_second),
            downlink: build_direction(round_trip_time + MAX_EARLY_TIME, downlink_bits_per_second),
            is_enabled: Arc::new(true.into()),
        }
    }

    /// Sets whether later connections are shaped. Initially they are.
    pub fn set_enabled(&self, is_enabled: bool) {
        self.is_enabled.store(is_enabled, Ordering::Relaxed);
    }

    /// Returns whether later connections are shaped.
    pub fn is_enabled(&self) -> bool {
        self.is_enabled.load(Ordering::Relaxed)
    }
}

#[derive(Debug)]
struct Direction {
    delay: Duration,
    bits_per_second: Option<u64>,
    idle_at: Mutex<Instant>,
}

impl Direction {
    /// Reserves the link for `byte_count` bytes and returns when the last of them arrives.
    fn reserve_transmission(&self, byte_count: usize, now: Instant) -> Instant {
        let Some(rate) = self.bits_per_second else { return now + self.delay };
        let duration = Duration::from_nanos(byte_count as u64 * 8_000_000_000 / rate.max(1));
        let mut idle_at = self.idle_at.lock();
        *idle_at = now.max(*idle_at) + duration;
        *idle_at + self.delay
    }
}

/// The bytes in transit in one direction of one socket, with their arrival times.
struct DelayLine {
    direction: Arc<Direction>,
    segments: VecDeque<(Instant, BytesMut)>,
    timer: Pin<Box<Sleep>>,
}

impl DelayLine {
    fn new(direction: Arc<Direction>) -> Self {
        Self { direction, segments: VecDeque::new(), timer: Box::pin(sleep(Duration::ZERO)) }
    }

    /// Returns when the line accepts bytes again, or `None` if it does at `now`.
    fn get_resume_time(&self, now: Instant) -> Option<Instant> {
        let (arrival, _) = self.segments.back()?;
        arrival.checked_sub(self.direction.delay + MAX_BACKLOG).filter(|&time| time > now)
    }

    fn push(&mut self, segment: BytesMut, now: Instant) {
        self.segments.push_back((self.direction.reserve_transmission(segment.len(), now), segment));
    }

    /// Returns the first segment if it has arrived. Otherwise schedules a wakeup for when it does
    /// or the line accepts bytes again.
    fn poll_front(&mut self, context: &mut Context<'_>, now: Instant) -> Poll<&mut BytesMut> {
        let resume_time = self.get_resume_time(now);
        let Some((arrival, segment)) = self.segments.front_mut() else { return Poll::Pending };
        if *arrival <= now {
            return Poll::Ready(segment);
        }
        let deadline = resume_time.map_or(*arrival, |time| time.min(*arrival));
        if deadline != self.timer.deadline() {
            self.timer.as_mut().reset(deadline);
        }
        if self.timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }
}

/// Applies a [`LinkShape`] to one socket.
pub(crate) struct Shaper {
    incoming: DelayLine,
    outgoing: DelayLine,
}

impl Shaper {
    pub fn new(shape: LinkShape) -> Self {
        Self { incoming: DelayLine::new(shape.downlink), outgoing: DelayLine::new(shape.uplink) }
    }

    /// Returns the next segment that has arrived. An empty segment is the end of the stream.
    pub fn poll_read(
        &mut self,
        stream: &mut TcpStream,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<BytesMut>> {
        let (line, now) = (&mut self.incoming, Instant::now());
        while line.get_resume_time(now).is_none()
            && line.segments.back().is_none_or(|(_, segment)| !segment.is_empty())
            && let Poll::Ready(buffer) = poll_read_available(stream, context)?
        {
            // The copy releases the unused capacity of the read buffer.
            line.push(BytesMut::from(&buffer[..]), now);
        }
        let segment = std::mem::take(ready!(line.poll_front(context, now)));
        line.segments.pop_front();
        Poll::Ready(Ok(segment))
    }

    pub fn poll_write(
        &mut self,
        stream: &mut TcpStream,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let now = Instant::now();
        if self.outgoing.get_resume_time(now).is_some() {
            ready!(self.poll_deliver(stream, context, now))?;
        }
        let length = slices.iter().map(|slice| slice.len()).sum();
        let (line, mut written_length) = (&mut self.outgoing, 0);
        let arrival = line.direction.reserve_transmission(length, now);
        if line.segments.is_empty()
            && arrival <= now + MAX_EARLY_TIME
            && let Poll::Ready(result) = Pin::new(stream).poll_write_vectored(context, slices)
        {
            written_length = result?;
        }
        if written_length < length {
            let mut segment = BytesMut::with_capacity(length);
            slices.iter().for_each(|slice| segment.extend_from_slice(slice));
            segment.advance(written_length);
            line.segments.push_back((arrival, segment));
        }
        Poll::Ready(Ok(length))
    }

    pub fn poll_flush(
        &mut self,
        stream: &mut TcpStream,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        if self.outgoing.segments.is_empty() {
            return Poll::Ready(Ok(()));
        }
        self.poll_deliver(stream, context, Instant::now())
    }

    fn poll_deliver(
        &mut self,
        stream: &mut TcpStream,
        context: &mut Context<'_>,
        now: Instant,
    ) -> Poll<io::Result<()>> {
        while !self.outgoing.segments.is_empty() {
            let segment = ready!(self.outgoing.poll_front(context, now));
            let length = ready!(Pin::new(&mut *stream).poll_write(context, segment))?;
            segment.advance(length);
            if segment.is_empty() {
                self.outgoing.segments.pop_front();
            }
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clones_share_one_rate_limit_in_each_direction() {
        let milliseconds = Duration::from_millis;
        let shape = LinkShape::new(milliseconds(40), None, Some(100_000_000));
        let (clone, now) = (shape.clone(), Instant::now());
        let arrivals = [&shape.downlink, &clone.downlink]
            .map(|link| link.reserve_transmission(1_000_000, now));
        assert_eq!(
            arrivals,
            [120, 200].map(|time_ms| now + milliseconds(time_ms) + MAX_EARLY_TIME)
        );
        assert_eq!(clone.uplink.reserve_transmission(1_000_000, now), now);
    }
}
