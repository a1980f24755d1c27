//! Authorizes each request by the role of its sender, and executes it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::time::timeout;
use vfq_core::ids::{MemberId, PinId};
use vfq_core::round::RoundProof;
use vfq_core::state::{Principal, StateDelta};
use vfq_core::sync::{NonceProof, PrefixProof, StateUpdate, SyncScope};
use vfq_net::Responder;
use vfq_protocol::rounds::RoundUpdate;
use vfq_protocol::{Request, RequestError, Response, SyncRequest};
use vfq_registry::log_copy::CopyRequest;
use vfq_replica::SealedReplica;

use crate::admission::Peer;
use crate::backend::Backend;
use crate::connection::{RequestFuture, RequestHandler};
use crate::driver::OpenRound;
#[cfg(feature = "simulation")]
use crate::fault::Interception;
use crate::fraud::FraudRelay;
use crate::leaf_hashes::serve_leaf_hashes;
use crate::limits::{MAX_MIRROR_AGE, RECORDS_PER_REQUEST, SYNC_TIMEOUT};
use crate::request_metrics::RequestTimer;
use crate::row_proofs::{ConnectionActivity, RootSource};
use crate::submission_window::Purpose;
use crate::subscription::serve_subscription;

/// The wait for the mirror to reach a receipt, after which another node is followed.
const RECEIPT_DELAY_LIMIT: Duration = Duration::from_millis(300);

/// The requests that one for attestations counts as, since a registry node reads its archive.
const ATTESTATION_REQUEST_COST: u32 = 20;

type RequestResult = Result<Response, RequestError>;

impl Backend {
    async fn submit_write(&self, request: Request) -> RequestResult {
        let receipt = self.registry.request_receipt(request).await?;
        let mirrored = self.mirror.wait_for_size(receipt.checkpoint.body.size);
        if timeout(RECEIPT_DELAY_LIMIT, mirrored).await.is_err() {
            self.mirror.report_lag();
        }
        self.wait_for_copy(receipt.checkpoint.body.size).await?;
        // The leader can be of a new epoch or of a fork, which the copy does not hold.
        if self.copier.is_some() && !self.mirror.has_checkpoint(&receipt.checkpoint.body) {
            let reason = "the receipt's checkpoint is not in the coordinator's copy of the log";
            return Err(RequestError::Unavailable(reason.into()));
        }
        Ok(Response::Receipt(Box::new(receipt)))
    }

    /// Waits until the first `size` leaves would survive the loss of the registry.
    async fn wait_for_copy(&self, size: u64) -> Result<(), RequestError> {
        let Some(copier) = &self.copier else { return Ok(()) };
        copier.wait_for_size(size).await
    }

    pub async fn prove_consistency(
        &self,
        old_size: u64,
        new_size: u64,
    ) -> Result<PrefixProof, RequestError> {
        match self.mirror.prove_prefix(old_size, new_size) {
            Some(proof) => Ok(proof),
            None => self.registry.prove_consistency(old_size, new_size).await,
        }
    }

    /// Fails unless `analyst` may see the scans and results of other analysts.
    pub fn require_auditor(&self, analyst: MemberId) -> Result<(), RequestError> {
        let latest = self.mirror.get_latest().filter(|sealed| sealed.state.is_auditor(analyst));
        latest.map(drop).ok_or(RequestError::Forbidden)
    }
}

/// Executes the requests of one peer.
#[derive(Clone)]
pub struct PeerHandler {
    backend: Arc<Backend>,
    peer: Arc<Peer>,
    fraud_relay: Arc<FraudRelay>,
    activity: Arc<ConnectionActivity>,
}

impl RequestHandler for PeerHandler {
    fn is_enrolled(&self) -> bool {
        let Peer { key, principal, trust, .. } = &*self.peer;
        if *principal == Principal::Steward {
            return *key == self.backend.mirror.get_steward_key(trust);
        }
        let latest = self.backend.mirror.get_latest();
        latest.is_some_and(|sealed| sealed.state.find_principal(key) == Some(*principal))
    }

    fn start_request(&self, request: Request, responder: Responder) -> RequestFuture {
        let timer = RequestTimer::start(&request);
        let result = self.clone().execute_request(request, responder);
        Box::pin(result.inspect(|result| timer.finish(result)))
    }

    fn record_activity(&self, is_frame_partial: bool) {
        self.activity.record_bytes(is_frame_partial);
    }
}

impl PeerHandler {
    pub fn new(backend: Arc<Backend>, peer: Peer) -> Self {
        Self {
            backend,
            peer: Arc::new(peer),
            fraud_relay: Arc::default(),
            activity: Arc::default(),
        }
    }

    async fn execute_request(self, mut request: Request, responder: Responder) -> RequestResult {
        let Self { backend, peer, fraud_relay, activity } = &self;
        if !self.is_enrolled() {
            return Err(RequestError::Forbidden);
        }
        // Analysts cause these requests, so they do not count against the owner's rate.
        let subscriptions = &backend.row_proofs.subscriptions;
        match (request, peer.principal) {
            (Request::SubscribeRowProofs, Principal::Owner(owner)) => {
                match subscriptions.subscribe_owner(owner, responder, activity.clone()).await {}
            }
            (Request::ReportRowProofs(reports), Principal::Owner(owner)) => {
                subscriptions.deliver_reports(owner, reports);
                return Ok(Response::Done);
            }
            (other, _) => request = other,
        }
        let open_request = backend.open_requests.token();
        if backend.open_requests.is_closed() {
            return Err(RequestError::Unavailable("the coordinator is shutting down".into()));
        }
        peer.account.admit_request(Instant::now())?;
        #[cfg(feature = "simulation")]
        match backend.fault_hook.as_ref().map(|hook| hook.intercept_request(&mut request)) {
            None | Some(Interception::Forward) => {}
            Some(Interception::Ignore) => std::future::pending().await,
            Some(Interception::Answer(result)) => return result,
        }
        let response = match (request, peer.principal) {
            (Request::LogCopy(bytes), Principal::Steward) if let Some(copier) = &backend.copier => {
                let request = CopyRequest::decode(&bytes)?;
                copier.answer_request(request, &backend.registry, &peer.trust).await?.into()
            }
            (_, Principal::Steward) if backend.mirror.get_latest().is_none() => {
                return Err(RequestError::Unavailable("the coordinator has no checkpoint".into()));
            }
            (Request::Sync(request), Principal::Owner(owner))
                if request.scope != SyncScope::Owner(owner) =>
            {
                return Err(RequestError::Forbidden);
            }
            (Request::GetPinnedState(_, scope), Principal::Owner(owner))
                if scope != SyncScope::Owner(owner) =>
            {
                return Err(RequestError::Forbidden);
            }
            (Request::GetPinnedState(pin, scope), _) => self.get_pinned_state(pin, scope)?,
            (Request::Sync(request), _) => self.sync_state(request).await?,
            (Request::ProveConsistency { old_size, new_size }, _) => {
                Response::Consistency(backend.prove_consistency(old_size, new_size).await?)
            }
            (request @ Request::Submit(_), _) => backend.submit_write(request).await?,
            (
                Request::VerifyFraud(subject, evidence),
                Principal::Analyst(_) | Principal::Steward,
            ) => fraud_relay.collect_signatures(backend, *subject, evidence).await?,
            (Request::JoinRound { request, known_size }, Principal::Analyst(analyst))
                if request.body.analyst == analyst =>
            {
                let round = backend.join_round(&peer.account, request).await?;
                Response::Round(self.build_round_update(&round, known_size).await?)
            }
            (Request::QueueScans(request), Principal::Analyst(analyst))
                if request.body.analyst == analyst =>
            {
                backend.queue_scans(&peer.account, &request, Purpose::Backup).await?;
                Response::Done
            }
            (Request::GetRound { first, known_size }, Principal::Analyst(analyst)) => {
                self.require_recent_checkpoint().await?;
                backend.require_auditor(analyst)?;
                let round = timeout(SYNC_TIMEOUT, backend.wait_for_round_from(first)).await;
                let round = round.map_err(|_| build_checkpoint_timeout_error(SYNC_TIMEOUT))?;
                let mut update = self.build_round_update(&round, known_size).await?;
                let scans = round.content.lanes.iter().flatten();
                update.scans = scans.map(|scan| (scan.scan.clone(), scan.owners.clone())).collect();
                Response::Round(update)
            }
            (Request::Subscribe { id, replayed_requests }, Principal::Analyst(analyst)) => {
                self.require_recent_checkpoint().await?;
                peer.account.charge_requests(replayed_requests.len() as u32, Instant::now());
                // It never ends, so a shutdown does not wait for it.
                drop(open_request);
                let subscription = (analyst, id);
                return Err(serve_subscription(
                    backend,
                    subscription,
                    replayed_requests,
                    &responder,
                )
                .await);
            }
            (Request::FollowLeafHashes, Principal::Analyst(_)) => {
                drop(open_request);
                match serve_leaf_hashes(&backend.mirror, peer, &responder).await? {}
            }
            (Request::RetryOwners(retry), Principal::Analyst(analyst)) => {
                self.require_recent_checkpoint().await?;
                timeout(SYNC_TIMEOUT, backend.retry_owners(analyst, retry))
                    .await
                    .map_err(|_| build_checkpoint_timeout_error(SYNC_TIMEOUT))??;
                Response::Done
            }
            (Request::GetOpenings(request), Principal::Analyst(analyst)) => {
                self.require_recent_checkpoint().await?;
                Response::Openings(backend.get_openings(analyst, &peer.account, request).await?)
            }
            (Request::RenewOpenings(round), Principal::Analyst(analyst)) => {
                backend.renew_openings(analyst, round).await?;
                Response::Done
            }
            (Request::ProveRows(request), Principal::Analyst(analyst)) => {
                self.require_recent_checkpoint().await?;
                let alter = |response| backend.apply_fault_hook(response);
                let state = &backend.mirror.wait_for_size(0).await.state;
                let roots =
                    RootSource::new(state, &backend.mirror.earlier_states, &backend.registry);
                let redial_check = backend.owners.create_redial_check();
                backend
                    .row_proofs
                    .collect_proofs(analyst, request, roots, &redial_check, &responder, &alter)
                    .await?;
                Response::Done
            }
            (Request::RelayToCertifier(request), Principal::Owner(owner)) => {
                backend.certifiers.relay_request(owner, *request).await?
            }
            (request @ Request::GetAttestations(_), Principal::Analyst(_) | Principal::Steward) => {
                peer.account.charge_requests(ATTESTATION_REQUEST_COST, Instant::now());
                backend.registry.call(request).await?
            }
            (Request::ListMembers, _) => self.list_members(),
            _ => return Err(RequestError::Forbidden),
        };
        Ok(backend.apply_fault_hook(response))
    }

    /// Fails if the mirror could have missed the revocation of the peer.
    async fn require_recent_checkpoint(&self) -> Result<(), RequestError> {
        let mirror = &self.backend.mirror;
        if mirror.get_max_lag() <= MAX_MIRROR_AGE {
            return Ok(());
        }
        // A coordinator that has just started is waiting for the seal of its first nonce.
        let remaining_time = SYNC_TIMEOUT.saturating_sub(mirror.get_uptime());
        let _ = timeout(remaining_time, mirror.wait_for_first_nonce()).await;
        if mirror.get_max_lag() > MAX_MIRROR_AGE {
            return Err(build_checkpoint_timeout_error(MAX_MIRROR_AGE));
        }
        if self.is_enrolled() { Ok(()) } else { Err(RequestError::Forbidden) }
    }

    fn list_members(&self) -> Response {
        let latest = self.backend.mirror.get_latest();
        let members = latest.iter().flat_map(|sealed| sealed.state.members());
        let enrollments = Vec::from_iter(members.map(|member| member.enrollment.clone()));
        let request_count = enrollments.len() / RECORDS_PER_REQUEST;
        self.peer.account.charge_requests(request_count as u32, Instant::now());
        Response::Members(enrollments)
    }

    fn get_pinned_state(&self, pin: PinId, scope: SyncScope) -> RequestResult {
        let latest = self.backend.mirror.get_latest();
        let state = latest.as_ref().and_then(|sealed| sealed.state.select_root_state(Some(pin)));
        let delta = state.and_then(|state| scope.build_delta(state, 0)).ok_or_else(|| {
            RequestError::Unavailable(format!(
                "the coordinator has no {scope:?} state of pin {pin}"
            ))
        })?;
        self.charge_records(&delta);
        Ok(Response::PinnedState(delta.into()))
    }

    fn charge_records(&self, StateDelta { records, .. }: &StateDelta) {
        let request_count =
            (records.members().len() + records.list_owners().len()) / RECORDS_PER_REQUEST;
        self.peer.account.charge_requests(request_count as u32, Instant::now());
    }

    async fn sync_state(&self, request: SyncRequest) -> RequestResult {
        let SyncRequest { scope, known_size, nonce } = request;
        let checkpoint = async {
            match nonce {
                Some(nonce) => self.backend.nonces.seal_nonce(nonce).await,
                None => Some((self.backend.mirror.wait_for_client_size(known_size).await, None)),
            }
        };
        let Ok(Some((sealed, nonce_proof))) = timeout(SYNC_TIMEOUT, checkpoint).await else {
            return Err(build_checkpoint_timeout_error(SYNC_TIMEOUT));
        };
        let update = self.build_update(&sealed, scope, known_size, nonce_proof).await?;
        self.backend.wait_for_copy(sealed.checkpoint.size()).await?;
        Ok(Response::State(Box::new(update)))
    }

    async fn build_round_update(
        &self,
        round: &OpenRound,
        known_size: u64,
    ) -> Result<Box<RoundUpdate>, RequestError> {
        let entry_proof = self.backend.mirror.prove_leaf(round.id.0, round.id.checkpoint_size());
        let (Some(sealed), Some(entry_proof)) = (&round.sealed, entry_proof) else {
            return Err(RequestError::Unavailable(format!("round {} has no checkpoint", round.id)));
        };
        let update = self.build_update(sealed, SyncScope::Summary, known_size, None).await?;
        let proof = RoundProof { manifest: round.manifest.clone(), entry_proof };
        Ok(Box::new(RoundUpdate { update, proof, scans: Vec::new() }))
    }

    async fn build_update(
        &self,
        sealed: &SealedReplica,
        scope: SyncScope,
        known_size: u64,
        nonce_proof: Option<NonceProof>,
    ) -> Result<StateUpdate, RequestError> {
        let size = sealed.checkpoint.size();
        // The checkpoint of a later epoch tells a client that its history is abandoned.
        let is_first_epoch = sealed.checkpoint.signed.epoch_number() == 0;
        let known_size = if is_first_epoch { known_size } else { known_size.min(size) };
        if known_size > size {
            let reason = format!("known_size {known_size} exceeds the registry's size {size}");
            return Err(RequestError::Invalid(reason));
        }
        // A new epoch may have lost the tile at `known_size`, and must still show itself.
        let may_precede_epoch =
            !is_first_epoch && known_size <= sealed.checkpoint.signed.key_set.body.first_index;
        let prefix_proof = match known_size {
            0 => None,
            _ if may_precede_epoch => self.backend.prove_consistency(known_size, size).await.ok(),
            _ => Some(self.backend.prove_consistency(known_size, size).await?),
        };
        let update = sealed
            .build_update(scope, prefix_proof, nonce_proof)
            .ok_or_else(|| RequestError::Invalid(format!("{scope:?} is not enrolled")))?;
        self.charge_records(&update.delta);
        Ok(update)
    }
}

fn build_checkpoint_timeout_error(duration: Duration) -> RequestError {
    RequestError::Unavailable(format!("no new checkpoint from the registry within {duration:?}"))
}
