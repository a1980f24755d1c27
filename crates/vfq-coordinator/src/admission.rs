//! Admission control: which keys connect, and at what request rate.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use vfq_core::keys::PublicKey;
use vfq_core::state::Principal;
use vfq_net::Refusal;
use vfq_protocol::RequestError;
use vfq_verify::Trust;

use crate::limits::{MAX_BURST, MAX_CONNECTIONS_PER_KEY, MAX_MIRROR_AGE, MAX_REQUESTS_PER_SECOND};
use crate::mirror::Mirror;
use crate::submission_window::SubmissionWindow;

/// The account of every enrolled key that has connected.
pub struct Accounts {
    mirror: Arc<Mirror>,
    trust: Arc<Trust>,
    accounts: Mutex<HashMap<PublicKey, Arc<Account>>>,
}

/// The party at the other end of an admitted connection.
pub struct Peer {
    pub key: PublicKey,
    pub principal: Principal,
    pub account: Arc<Account>,
    pub trust: Arc<Trust>,
    _connection_slot: OwnedSemaphorePermit,
}

impl Accounts {
    pub fn new(mirror: Arc<Mirror>, trust: Trust) -> Self {
        Self { mirror, trust: trust.into(), accounts: Mutex::default() }
    }

    /// Admits `key` if it currently belongs to an owner, an analyst or the steward.
    pub fn admit_key(&self, key: &PublicKey) -> Result<Peer, Refusal> {
        let principal = self.find_principal(key)?;
        let account = self.accounts.lock().entry(*key).or_default().clone();
        let slot = account.connection_slots.clone().try_acquire_owned();
        let _connection_slot = slot.map_err(|_| Refusal::TooManyConnections)?;
        Ok(Peer { key: *key, principal, account, trust: self.trust.clone(), _connection_slot })
    }

    fn find_principal(&self, key: &PublicKey) -> Result<Principal, Refusal> {
        // A disaster recovery reads the copy of the log before there is a checkpoint.
        if *key == self.mirror.get_steward_key(&self.trust) {
            return Ok(Principal::Steward);
        }
        let sealed = self.mirror.get_latest().ok_or(Refusal::NotReady)?;
        let Some(principal @ (Principal::Owner(_) | Principal::Analyst(_))) =
            sealed.state.find_principal(key)
        else {
            // A stale state can lack the confirmed enrollment of a key that it does not know.
            let is_undecided = self.mirror.get_age() > MAX_MIRROR_AGE
                && sealed.state.find_key_holder(key).is_none();
            return Err(if is_undecided { Refusal::NotReady } else { Refusal::NotEnrolled });
        };
        Ok(principal)
    }
}

/// The resources that one key uses over all of its connections.
pub struct Account {
    pub submissions: SubmissionWindow,
    connection_slots: Arc<Semaphore>,
    /// When the requests charged so far would end at the sustained rate (generic cell rate
    /// algorithm).
    charged_until: Mutex<Instant>,
    /// The same for the responses of streams, which must not use up the allowance for requests.
    streamed_until: Mutex<Instant>,
}

impl Default for Account {
    fn default() -> Self {
        Self {
            submissions: SubmissionWindow::for_analyst(),
            connection_slots: Arc::new(Semaphore::new(MAX_CONNECTIONS_PER_KEY)),
            charged_until: Mutex::new(Instant::now()),
            streamed_until: Mutex::new(Instant::now()),
        }
    }
}

impl Account {
    /// Charges one request, unless the key is over its rate.
    pub fn admit_request(&self, now: Instant) -> Result<(), RequestError> {
        admit_message(&self.charged_until, now, "requests")
    }

    /// Applies a separate limit, of the same size, to a response that no request has asked for.
    pub fn admit_streamed_response(&self, now: Instant) -> Result<(), RequestError> {
        admit_message(&self.streamed_until, now, "streamed responses")
    }

    pub fn charge_requests(&self, request_count: u32, now: Instant) {
        charge_messages(&self.charged_until, request_count, now);
    }
}

fn admit_message(
    charged_until: &Mutex<Instant>,
    now: Instant,
    kind: &str,
) -> Result<(), RequestError> {
    if *charged_until.lock() >= now + MAX_BURST {
        let reason = format!("the key exceeds {MAX_REQUESTS_PER_SECOND} {kind} a second");
        return Err(RequestError::Overloaded(reason));
    }
    charge_messages(charged_until, 1, now);
    Ok(())
}

fn charge_messages(charged_until: &Mutex<Instant>, message_count: u32, now: Instant) {
    let duration = Duration::from_secs(message_count.into()) / MAX_REQUESTS_PER_SECOND;
    let mut charged_until = charged_until.lock();
    *charged_until = now.max(*charged_until) + duration;
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    #[test]
    fn streams_are_limited_and_use_up_no_requests() {
        let (account, now) = (Account::default(), Instant::now());
        assert_eq!(from_fn(|| account.admit_streamed_response(now).ok()).count(), 10_000);
        assert_eq!(from_fn(|| account.admit_request(now).ok()).count(), 10_000);
    }

    #[test]
    fn rate_limit_allows_one_burst_and_then_the_sustained_rate() {
        let account = Account::default();
        let count_admitted = |now| from_fn(|| account.admit_request(now).ok()).count();
        let start_time = Instant::now();
        assert_eq!(count_admitted(start_time), 10_000);
        assert_eq!(count_admitted(start_time + Duration::from_secs(1)), 2_000);
        assert_eq!(count_admitted(start_time + Duration::from_secs(3600)), 10_000);
    }
}
