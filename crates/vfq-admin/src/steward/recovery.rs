//! Completes a disaster recovery: logs again what the steward had decided, reports what else is
//! lost, and only then starts the epoch that makes coordinators and owners follow the log again.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use vfq_core::checkpoint::{Epoch, RegistryKeySet};
use vfq_core::entry::Write;
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::Signed;
use vfq_core::state::RegistryState;
use vfq_core::sync::SyncScope;
use vfq_files::{resolve_path, write_atomically};
use vfq_net::{Link, LinkOptions};
use vfq_protocol::{Request, Response, SyncRequest};
use vfq_replica::Replica;
use vfq_verify::{CheckpointError, Trust, VerifiedState};

use super::Steward;
use super::recovery_plan::RecoveryPlan;
use crate::network::UNBOUNDED_END_INDEX;
use crate::registry_session::RegistrySession;
use crate::{AdminError, Membership, Party};

/// The time that each coordinator has to send its state.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(20);
const SYNC_REQUEST: Request =
    Request::Sync(SyncRequest { scope: SyncScope::Full, known_size: 0, nonce: None });

impl Steward {
    /// Accepts the registry's log as it is, restores the steward's changes that it lacks, and starts
    /// the next epoch. Returns a report, which it also writes beside the configuration.
    pub async fn recover_network(&mut self) -> Result<String, AdminError> {
        let mut session = RegistrySession::new(&self.network, &self.key);
        session.accept_rollback();
        // A network file from a backup can lack coordinators.
        let state = self.fetch_surviving_state(&session).await?;
        let mut epoch_number = self.network.key_set.body.epoch.number;
        let mut provisional = self.network.membership.clone();
        provisional.supersede_unconfirmed_revocations(&state, epoch_number);
        provisional.adopt_enrollments(&state, epoch_number);
        // In this order, a coordinator is ahead of the registry only if entries are lost.
        let (mut mirrored_states, mut previous_states) = tokio::join!(
            self.fetch_coordinator_states(&provisional, SYNC_REQUEST),
            self.fetch_coordinator_states(&provisional, Request::GetPreviousState)
        );
        let mut ignored_states = Vec::new();
        for states in [&mut mirrored_states, &mut previous_states] {
            ignored_states
                .extend(states.extract_if(.., |known| !self.network.admit_diverged_state(known)));
        }
        let state = self.fetch_surviving_state(&session).await?;
        // This state was verified when it was saved, so a later replacement of its keys is harmless.
        let saved_state = self.read_saved_state(&state);
        let saved = saved_state.as_ref().ok().and_then(Option::as_ref);
        // Each state has the name of its file, unless it is a coordinator's current one.
        let state_file = self.get_state_file().display().to_string();
        let mut known_states =
            Vec::from_iter(saved.map(|(root, saved)| (*root, saved, Some(state_file.as_str()))));
        for (states, file_name) in
            [(&previous_states, Some("a coordinator's *.state file")), (&mirrored_states, None)]
        {
            for known in states {
                known_states.push((known.checkpoint().root(), known.state(), file_name));
            }
        }
        known_states.sort_by_key(|(_, known, _)| {
            (known.catalog().key_set().body.epoch.number, known.tree_size())
        });
        let (mut lost_states, mut unproved) = (Vec::new(), None);
        for &(log_root, known, file_name) in &known_states {
            let key_set = &known.catalog().key_set().body;
            if key_set.epoch.number < state.catalog().key_set().body.epoch.number {
                continue;
            }
            let is_logged = match file_name {
                None => Some(session.has_checkpoint(log_root, known, &state).await?),
                Some(name) => {
                    self.has_saved_checkpoint(&session, name, log_root, known, &state).await?
                }
            };
            if is_logged.is_none() {
                unproved = Some((known, file_name));
            } else if is_logged == Some(false) {
                // The steward's directory may come from a backup.
                self.network.membership.adopt_enrollments(known, epoch_number);
                epoch_number = epoch_number.max(key_set.epoch.number);
                lost_states.push((known, file_name));
            }
        }
        // Any coordinator can have confirmed the last writes, and a file can be of an earlier loss.
        let coordinator_count = provisional.list_coordinators().len();
        let is_loss_known = lost_states.len() == coordinator_count
            && lost_states.iter().all(|(_, file_name)| file_name.is_none());
        let lost_states = select_history_ends(lost_states);
        let abandoned = lost_states.last().map(|&(lost, _)| lost);
        // The log comes last, because only it can hold statements that were never confirmed.
        let reinstated =
            self.network.membership.supersede_unconfirmed_revocations(&state, epoch_number);
        self.network.membership.adopt_enrollments(&state, epoch_number);
        self.network.adopt_key_set(&state);
        // That can have stored an end index of the shortened log.
        for (_, known, _) in &known_states {
            self.network.admit_diverged_state(known);
        }
        self.check_node_addresses(&[])?;

        // A request expires relative to the clock of the state that it is signed for.
        let (state, key) = (self.fetch_surviving_state(&session).await?, self.key.clone());
        let mut plan = RecoveryPlan::new(state.clone(), &key);
        for (lost, file_name) in &lost_states {
            plan.add_line(format_args!(
                "The log has lost checkpoint {}, which {} holds.",
                lost.tree_size(),
                file_name.unwrap_or("a coordinator")
            ));
        }
        match lost_states.len() {
            0 => plan.add_line(format_args!(
                "{} coordinators answered, and none holds a checkpoint that the log lacks.",
                mirrored_states.len()
            )),
            1 => {}
            _ => plan.add_line(
                "These are different histories. Check the views, attributes and resets of each.",
            ),
        }
        if !is_loss_known || lost_states.len() > 1 {
            plan.add_line(format_args!(
                "Unknown: later lost writes, if a coordinator has restarted or is silent ({} of \
                 {coordinator_count} sent a current state). Check the recent suspensions, and any \
                 upgrade, reset, view or retirement that is newer than this directory's state.vfq. \
                 An owner that was restored from a backup cannot notice the rows that it lacks, so \
                 it must load its newer files again.",
                mirrored_states.len()
            ));
        }
        if let Err(error) = &saved_state {
            plan.add_line(format_args!("Ignored: the steward's saved state ({error})."));
        }
        for ignored in ignored_states {
            plan.add_line(format_args!(
                "Ignored: a coordinator's checkpoint {}, because a majority of its keys was \
                 replaced at a smaller size. Repeat your recent changes.",
                ignored.tree_size()
            ));
        }
        for Party { name, role, .. } in reinstated {
            plan.add_line(format_args!(
                "Replaced: a revocation of {} {name:?}, by the confirmed rotation of the revoked key.",
                role.name()
            ));
        }
        lost_states.iter().for_each(|(lost, _)| plan.restore_catalog(lost.catalog()));
        let mirrored = abandoned.map(Membership::from_state).unwrap_or_default();
        plan.restore_membership(
            &self.network.membership,
            [&self.stored_network.membership, &mirrored],
        );
        // A failover must not move a reset among these writes behind the restoration of its owner.
        session.submit_writes(&plan.take_writes()).await?;
        // `RestoreOwner` only adds to a record, so it is also right for a state that is logged.
        let unproved = unproved.filter(|_| state.catalog().format_version() >= FormatVersion::V3);
        for (known, file_name) in
            lost_states.into_iter().chain(unproved.filter(|_| abandoned.is_none()))
        {
            for lost in known.owners() {
                match file_name {
                    None => plan.restore_owner(known, lost),
                    Some(_) => plan.restore_saved_owner(known, lost),
                }
            }
        }
        session.submit_writes(&plan.take_writes()).await?;

        let number = self.sign_next_epoch(&state.catalog().key_set().body, abandoned);
        plan.add_line(format_args!(
            "Started epoch {number}. Coordinators and owners follow by themselves. Analysts must \
             run `vfq party join` with the new network file."
        ));
        let report_file = resolve_path(&self.config_file, format!("epoch-{number}.txt").as_ref());
        write_atomically(&report_file, plan.report.as_bytes())?;
        // A key set is stored before it is sent, so that no other is signed with its sequence.
        self.store_network()?;
        session.submit_writes(&[Write::InstallKeySet(self.network.key_set.clone())]).await?;
        let state = self.fetch_surviving_state(&session).await?;
        self.network.adopt_state(&state);
        self.store_network()?;
        Ok(plan.report)
    }

    /// Adopts a later key set from the coordinators, without the registry. A network file from a
    /// backup can lack one, and the nodes ignore a key set that does not follow theirs.
    pub async fn adopt_mirrored_key_set(&mut self) {
        for mirrored in self.fetch_coordinator_states(&self.network.membership, SYNC_REQUEST).await
        {
            if mirrored.catalog().key_set().body.sequence > self.network.key_set.body.sequence {
                self.network.adopt_state(&mirrored);
            }
        }
    }

    /// Returns the registry's state from a `session` that accepts a rollback.
    async fn fetch_surviving_state(
        &mut self,
        session: &RegistrySession,
    ) -> Result<Replica, AdminError> {
        let state = session.fetch_state().await?;
        if !self.network.admit_diverged_state(&state) {
            let (sequence, size) = (state.catalog().key_set().body.sequence, state.tree_size());
            let error = CheckpointError::KeySetOutOfRange { sequence, size };
            return Err(AdminError::Unavailable(error.to_string()));
        }
        Ok(state)
    }

    /// Returns the state of each coordinator of `membership` that answers `request` with one. The
    /// states are verified without end indexes.
    async fn fetch_coordinator_states(
        &self,
        membership: &Membership,
        request: Request,
    ) -> Vec<VerifiedState> {
        let trust = &Trust { key_set_end_indexes: Vec::new(), ..self.network.build_trust() };
        let fetch_state = async |endpoint| {
            let link = Link::new(endpoint, self.key.clone(), LinkOptions::default());
            let result = timeout(COORDINATOR_TIMEOUT, link.call(request.clone())).await;
            let Ok(Ok(Response::State(update))) = result else { return None };
            VerifiedState::advance(trust, None, &update).ok()
        };
        let results = join_all(membership.list_coordinators().into_iter().map(fetch_state));
        results.await.into_iter().flatten().collect()
    }

    /// Returns the number of the epoch. `logged` is the key set of the surviving log.
    fn sign_next_epoch(
        &mut self,
        logged: &RegistryKeySet,
        abandoned: Option<&RegistryState>,
    ) -> u32 {
        let current = &self.network.key_set.body;
        let mirrored = abandoned.map_or(current, |state| &state.catalog().key_set().body);
        let number = current.epoch.number.max(mirrored.epoch.number) + 1;
        let next = RegistryKeySet {
            sequence: current.sequence.max(mirrored.sequence) + 1,
            first_index: self.network.checkpoint_size,
            keys: current.keys.clone(),
            epoch: Epoch { number, is_closed: false },
        };
        // The abandoned history can have used `logged` and each later set up to any size. A closed
        // set signs only the surviving log, and `adopt_state` has covered the sets before it.
        if !logged.epoch.is_closed || abandoned.is_some() && mirrored.sequence >= logged.sequence {
            let end_indexes = &mut self.network.key_set_end_indexes;
            end_indexes.resize(next.sequence as usize, UNBOUNDED_END_INDEX);
            if let Some(end_index) = end_indexes.get_mut(logged.sequence as usize) {
                *end_index = UNBOUNDED_END_INDEX;
            }
        }
        self.network.key_set = Signed::sign(next, self.network.id(), &self.key);
        number
    }
}

/// Keeps the ascending `states` of the last epoch that no later one extends. Two disasters without
/// a recovery in between abandon two histories.
fn select_history_ends<T>(states: Vec<(&RegistryState, T)>) -> Vec<(&RegistryState, T)> {
    let get_epoch = |state: &RegistryState| state.catalog().key_set().body.epoch.number;
    let mut ends = Vec::<(&RegistryState, T)>::new();
    for (later, source) in states {
        ends.retain(|&(earlier, _)| {
            let changes = later.delta_since(earlier.tree_size());
            let extended = RegistryState::apply_delta(Some(earlier), &changes);
            get_epoch(earlier) == get_epoch(later)
                && !extended.is_ok_and(|state| state.root() == later.root())
        });
        ends.push((later, source));
    }
    ends
}
