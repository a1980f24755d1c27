//! Replaces the attestations of a pin's overdue owners with their row proofs.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use vfq_core::ids::OwnerId;
use vfq_verify::VerifiedState;
use vfq_verify::answer::logged::LoggedAnswer;
use vfq_verify::answer::{AcceptedStatement, MissingProofs, PROVE_ALL};
use vfq_verify::row_proof::VerifiedRowProof;

use super::{FinalizationError, convert_error, recall_query};
use crate::blocking::run_blocking;
use crate::{Answer, QueryError, QueryOptions, Session};

/// The longest wait for an owner to repeat a false contribution.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(30);

impl Session {
    /// Adds to `logged`, which has the results of `pending`, the row proofs of `owners` for each
    /// group that is certified. Owners that give none are asked until `deadline`.
    pub(super) async fn replace_attestations(
        &self,
        (logged, pending): (&mut LoggedAnswer, &Answer),
        owners: &BTreeSet<OwnerId>,
        deadline: Instant,
    ) -> Result<(), QueryError> {
        let (mut state, mut end) = (pending.summary().state.clone(), 0);
        for group in &logged.groups {
            let indexes = end..end + group.statements.len();
            end = indexes.end;
            if !group.is_certified {
                continue;
            }
            let (own_group, own_state, policy) = (group.clone(), state.clone(), logged.policy);
            let known = pending.summary().statements.clone();
            let answer = run_blocking(move || {
                own_group.restore_answer(&own_state, policy, &|sql, schema| {
                    recall_query(&known, sql, schema)
                })
            });
            let answer = answer.await.map_err(convert_error)?;
            let (statements, summaries) = (answer.statements(), &answer.summary().statements);
            let required = statements.iter().zip(summaries).map(|(statement, summary)| {
                let included = summary.owners.included.iter().filter(|it| owners.contains(it));
                statement.group_owners(included.copied())
            });
            let required = Vec::from_iter(required);
            let missing = required.iter().flatten().cloned();
            let missing = missing.map(|(scans, owners)| MissingProofs { scans, owners }).collect();
            let proofs = self.collect_proofs(&state, missing, deadline).await?;
            state = state
                .with_roots(proofs.iter().map(VerifiedRowProof::root))
                .expect("each proof is of a root in the state");
            for (position, required) in required.iter().enumerate() {
                let is_required = |proof: &&VerifiedRowProof| {
                    let input = proof.input();
                    required.iter().any(|it| it.0 == input.scans && it.1.contains(&input.owner))
                };
                for proof in proofs.iter().filter(is_required) {
                    let sql = &group.statements[position].sql;
                    self.check_contribution(&state, (sql, &statements[position]), proof).await?;
                    let key = ((indexes.start + position) as u32, proof.input().owner);
                    logged.row_proofs.insert(key, proof.input().proof.clone());
                }
            }
        }
        logged.pin = state.to_saved_pin();
        Ok(())
    }

    /// Returns all `missing` proofs. Fails once an attempt after `deadline` has brought none.
    async fn collect_proofs(
        &self,
        state: &VerifiedState,
        missing: Vec<MissingProofs>,
        deadline: Instant,
    ) -> Result<Vec<VerifiedRowProof>, QueryError> {
        let (mut requests, mut proofs) = (self.request_saved_proofs(state, missing), Vec::new());
        while let Some(fetched) = requests.fetch_proofs(&mut Default::default(), drop, |_| ()).await
        {
            if fetched.proofs.is_empty() {
                self.check_pin_events(state).await?;
                if Instant::now() >= deadline {
                    return Err(FinalizationError::Unproved(
                        requests.list_missing_owners().collect(),
                    )
                    .into());
                }
            }
            proofs.extend(fetched.proofs);
        }
        Ok(proofs)
    }

    /// Has the owner of `proof` suspended if that contradicts its contribution to `statement`.
    ///
    /// Coordinators no longer hold the owner's signature of that contribution, so the owner gets the
    /// statement again. If it then tells the truth, the answer counts the proved cells.
    async fn check_contribution(
        &self,
        state: &VerifiedState,
        (sql, statement): (&str, &AcceptedStatement),
        proof: &VerifiedRowProof,
    ) -> Result<(), QueryError> {
        let owner = proof.input().owner;
        if statement.read_cells(owner) == Some(proof.read_cells(state.catalog().attributes())) {
            return Ok(());
        }
        tracing::warn!(%owner, "the owner's rows contradict its contribution");
        let options = QueryOptions {
            pin: state.get_pin().map(|(_, pin)| pin.name.clone()),
            owners: Some([owner].into()),
            min_coverage: 0.0,
            max_unproved_share: PROVE_ALL,
            timeout: REPETITION_TIMEOUT,
            ..QueryOptions::default()
        };
        if let Err(error) = self.query(sql, &options).await {
            tracing::debug!(%owner, %error, "the owner has not proved a repeated statement");
        }
        self.synchronizer().sync().await?;
        self.check_pin_events(state).await
    }

    async fn check_pin_events(&self, state: &VerifiedState) -> Result<(), QueryError> {
        match self.has_new_pin_events(state).await? {
            true => Err(FinalizationError::PinChanged.into()),
            false => Ok(()),
        }
    }
}
