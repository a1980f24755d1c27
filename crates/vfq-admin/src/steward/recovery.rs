//! Completes a disaster recovery: logs again what the steward had decided, reports what else is
//! lost, and only then starts the epoch that makes coordinators and owners follow the log again.

use std::fmt::Write as _;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use vfq_core::checkpoint::{Epoch, RegistryKeySet};
use vfq_core::entry::{Action, Role, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::AttributeId;
use vfq_core::keys::Signed;
use vfq_core::state::{OwnerRecord, RegistryState, ViewKind};
use vfq_core::sync::SyncScope;
use vfq_files::{resolve_path, write_atomically};
use vfq_net::protocol::SyncRequest;
use vfq_net::{Link, LinkOptions};
use vfq_verify::VerifiedState;

use super::Steward;
use crate::registry_session::RegistrySession;
use crate::{AdminError, Enrollment};

/// The time that each coordinator has to send its state.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(20);

impl Steward {
    /// Accepts the registry's log as it is, restores the steward's changes that it lacks, and starts
    /// the next epoch. Returns a report, which it also writes beside the configuration.
    pub async fn recover_network(&mut self) -> Result<String, AdminError> {
        let mut session = RegistrySession::new(&self.network, &self.key);
        session.accept_rollback();
        // A network file from a backup can lack coordinators.
        self.network.membership.adopt_enrollments(&*session.fetch_state().await?);
        // In this order, a coordinator is ahead of the registry only if entries are lost.
        let mirrored_states = self.fetch_mirrored_states().await;
        let state = session.fetch_state().await?;
        let mut seen_sizes =
            vec![(self.network.get_logged_sequence(), self.network.checkpoint_size)];
        let mut abandoned = None;
        for mirrored in &mirrored_states {
            let key_set = &mirrored.catalog().key_set().body;
            if key_set.epoch.number >= state.catalog().key_set().body.epoch.number
                && !session.has_checkpoint(mirrored.checkpoint(), state.tree_size()).await?
            {
                // The steward's directory may come from a backup.
                self.network.membership.adopt_enrollments(mirrored);
                seen_sizes.push((key_set.sequence, mirrored.tree_size()));
                abandoned = Some(mirrored.state());
            }
        }
        self.network.adopt_state(&state);

        let mut plan = RecoveryPlan::default();
        plan.add_line(match abandoned {
            Some(abandoned) => format!(
                "The log has lost checkpoint {}, which a coordinator holds.",
                abandoned.tree_size()
            ),
            None => format!(
                "{} coordinators answered, and none holds a checkpoint that the log lacks. If all \
                 have restarted, lost upgrades, resets, suspensions and views are not listed.",
                mirrored_states.len()
            ),
        });
        let enrollments = self.sign_lost_enrollments(&state, &mut plan);
        abandoned.inspect(|abandoned| plan.compare_states(abandoned, &state));
        plan.restore_preconditions(&enrollments, &state);
        // A request expires relative to the clock of the state that it is signed for.
        let state = session.fetch_state().await?;
        let sign_request = |action| Write::sign_request(action, state.catalog(), &self.key);
        session.submit_writes(&Vec::from_iter(plan.actions.drain(..).map(sign_request))).await?;
        session.submit_writes(&enrollments).await?;

        let number = self.sign_next_epoch(abandoned);
        plan.add_line(format_args!(
            "Started epoch {number}. Coordinators and owners follow by themselves. Analysts must \
             run `vfq party join` with the new network file."
        ));
        let report_file = resolve_path(&self.config_file, format!("epoch-{number}.txt").as_ref());
        write_atomically(&report_file, plan.report.as_bytes())?;
        // A key set is stored before it is sent, so that no other is signed with its sequence.
        self.store_network()?;
        session.submit_writes(&[Write::InstallKeySet(self.network.key_set.clone())]).await?;
        self.network.adopt_state(&session.fetch_state().await?);
        for (sequence, size) in seen_sizes {
            self.network.accept_abandoned_checkpoints(sequence, size);
        }
        self.store_network()?;
        Ok(plan.report)
    }

    /// Returns the verified state of each coordinator that answers, by ascending size.
    async fn fetch_mirrored_states(&self) -> Vec<VerifiedState> {
        let trust = &self.network.build_trust();
        let fetch_state = async |endpoint| {
            let link = Link::new(endpoint, self.key.clone(), LinkOptions::default());
            let request = SyncRequest { scope: SyncScope::Full, known_size: 0, nonce: None };
            let (update, _) = timeout(COORDINATOR_TIMEOUT, link.sync(request)).await.ok()?.ok()?;
            VerifiedState::advance(trust, None, &update).ok()
        };
        let results =
            join_all(self.network.membership.list_coordinators().into_iter().map(fetch_state));
        let mut states = Vec::from_iter(results.await.into_iter().flatten());
        states.sort_by_key(|state| state.tree_size());
        states
    }

    /// Each lost sequence gets the party's latest statement. No revoked key is valid in between, and
    /// no lost statement can be replayed.
    fn sign_lost_enrollments(&self, state: &RegistryState, plan: &mut RecoveryPlan) -> Vec<Write> {
        let mut writes = Vec::new();
        for (enrollment, first_sequence) in self.network.membership.list_unlogged(state) {
            let Enrollment { party, is_revoked, .. } = enrollment;
            let statement = if *is_revoked { "revocation" } else { "enrollment" };
            plan.add_line(format_args!(
                "Restored: the {statement} of {} {:?}.",
                party.role.name(),
                party.name
            ));
            writes.extend((first_sequence..=enrollment.sequence).filter_map(|sequence| {
                Enrollment { sequence, ..enrollment.clone() }
                    .sign_write(self.network.id(), &self.key)
            }));
        }
        writes
    }

    /// Returns the number of the epoch.
    fn sign_next_epoch(&mut self, abandoned: Option<&RegistryState>) -> u32 {
        let current = &self.network.key_set.body;
        let mirrored = abandoned.map_or(current, |state| &state.catalog().key_set().body);
        let number = current.epoch.number.max(mirrored.epoch.number) + 1;
        let next = RegistryKeySet {
            sequence: current.sequence.max(mirrored.sequence) + 1,
            first_index: self.network.checkpoint_size,
            keys: current.keys.clone(),
            epoch: Epoch { number, is_closed: false },
        };
        self.network.key_set = Signed::sign(next, self.network.id(), &self.key);
        number
    }
}

/// The requests that restore the steward's actions, and the report.
#[derive(Default)]
struct RecoveryPlan {
    actions: Vec<Action>,
    report: String,
}

impl RecoveryPlan {
    fn add_line(&mut self, line: impl std::fmt::Display) {
        writeln!(self.report, "{line}").expect("a string accepts any text");
    }

    fn restore_action(&mut self, action: Action, description: impl std::fmt::Display) {
        if !self.actions.contains(&action) {
            self.add_line(format_args!("Restored: {description}."));
            self.actions.push(action);
        }
    }

    fn restore_upgrade(&mut self, version: FormatVersion, state: &RegistryState) {
        if version > state.catalog().format_version() {
            self.restore_action(
                Action::Upgrade(version),
                format_args!("the upgrade to format version {version}"),
            );
        }
    }

    /// The log once admitted `enrollments`, so it had the actions without which it rejects them.
    fn restore_preconditions(&mut self, enrollments: &[Write], state: &RegistryState) {
        for write in enrollments {
            match write {
                Write::EnrollMember(signed) if signed.body.role == Role::Auditor => {
                    self.restore_upgrade(FormatVersion::V2, state);
                }
                Write::EnrollOwner(Signed { body, .. })
                    if state.get_owner(body.owner).map_or(0, OwnerRecord::row_count)
                        > body.max_rows =>
                {
                    self.restore_action(
                        Action::ResetOwner(body.owner),
                        format_args!("the reset of owner {:?}", body.name),
                    );
                }
                _ => {}
            }
        }
    }

    fn compare_states(&mut self, abandoned: &RegistryState, state: &RegistryState) {
        self.restore_upgrade(abandoned.catalog().format_version(), state);
        let attributes = (0..).map(AttributeId).zip(abandoned.catalog().attributes());
        for (id, retired) in attributes.filter(|(_, attribute)| attribute.is_retired()) {
            let name = retired.to_announced().name;
            match state.catalog().attributes().get(id.index()) {
                Some(kept) if kept == retired => {}
                Some(kept) if kept.name == name => {
                    self.restore_action(
                        Action::RetireAttributes(vec![id]),
                        format_args!("the retirement of attribute {name}"),
                    );
                }
                _ => self.add_line(format_args!(
                    "Lost: the retirement of attribute {name}. Repeat it once all owners are ready."
                )),
            }
        }
        for (left, right, change) in
            [(abandoned, state, "declaration"), (state, abandoned, "retirement")]
        {
            for record in
                left.catalog().views().iter().filter(|record| record.kind == ViewKind::Standing)
            {
                if right.catalog().get_view(record.view.id).is_none() {
                    self.add_line(format_args!(
                        "Lost: the {change} of standing view {}.",
                        record.view.id
                    ));
                }
            }
        }
        for record in abandoned.owners().filter(|record| !record.enrollment.body.is_revoked) {
            self.compare_owner(abandoned, record, state.get_owner(record.id()));
        }
    }

    fn compare_owner(
        &mut self,
        abandoned: &RegistryState,
        lost: &OwnerRecord,
        kept: Option<&OwnerRecord>,
    ) {
        let name = &lost.enrollment.body.name;
        if kept.is_some_and(|kept| kept.reset_count < lost.reset_count) {
            self.restore_action(
                Action::ResetOwner(lost.id()),
                format_args!("the reset of owner {name:?}"),
            );
        }
        let get_version =
            |record: &OwnerRecord| record.root.as_ref().map_or(0, |root| root.body.version);
        let (kept_version, version) = (kept.map_or(0, get_version), get_version(lost));
        if kept_version < version {
            self.add_line(format_args!(
                "Lost: the roots of owner {name:?} after version {kept_version} with {} rows, up to \
                 version {version} with {} rows. The owner publishes its rows again.",
                kept.map_or(0, OwnerRecord::row_count),
                lost.row_count()
            ));
        }
        for announced in lost.attributes.iter().skip(kept.map_or(0, |kept| kept.attributes.len())) {
            let attribute = &abandoned.catalog().attributes()[announced.attribute.index()].name;
            self.add_line(format_args!(
                "Lost: the announcement of attribute {attribute} by owner {name:?}, which repeats it."
            ));
        }
        if lost.find_suspension(lost.reset_count).is_some()
            && kept.is_none_or(|kept| kept.suspensions.len() < lost.suspensions.len())
        {
            self.add_line(format_args!(
                "Lost: the suspension of owner {name:?} for fraud. Revoke the owner."
            ));
        }
    }
}
