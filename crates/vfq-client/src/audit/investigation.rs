//! The audit of one owner: download, compare, and then report fraud or challenge what is withheld.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use vfq_core::entry::{Action, ChallengeAnswer};
use vfq_core::hash::Hash;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::keys::Signable;
use vfq_core::scan::Scan;
use vfq_core::state::{ChallengeStatus, MAX_CHALLENGE_KEYS, OwnerRecord, OwnerStatus, Rejection};
use vfq_core::value::Value;
use vfq_verify::VerifiedState;
use vfq_verify::fraud::{FraudProof, LoggedRoot, verify_scan};

use super::comparison::Comparison;
use super::download::{Downloader, Interruption, ViewDownload, is_outage};
use super::plan::AuditPlan;
use super::schedule::Task;
use super::{AuditReport, Auditor, Verdict};
use crate::QueryError;
use crate::blocking::run_blocking;
use crate::clock::measure_cpu_time;

/// The most attempts at one task. An interruption or an answered challenge starts the next one.
const MAX_ATTEMPTS: usize = 8;
/// The duration of one attempt. Owners keep a superseded version for at least 60 s.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(50);
/// The most memory for the views of one attempt.
const MAX_ATTEMPT_BYTES: usize = 256 << 20;
const CHALLENGE_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Investigation<'a> {
    auditor: &'a Auditor,
    report: AuditReport,
    /// The views of the current attempt. Only the interrupted one is kept for the next attempt.
    downloads: BTreeMap<ViewId, ViewDownload>,
    /// The root that answered the latest challenge, for the next attempt to continue at.
    answered_root: Option<LoggedRoot>,
}

/// The result of an attempt.
enum Step {
    Finish(Verdict),
    /// Another attempt may get further. The verdict applies if none is left.
    Retry(Verdict),
}

impl<'a> Investigation<'a> {
    /// Runs `tasks` up to the first one that does not find the owner consistent.
    pub async fn run_tasks(
        auditor: &'a Auditor,
        owner: OwnerId,
        tasks: Vec<Task>,
    ) -> Result<AuditReport, QueryError> {
        let report = AuditReport {
            owner,
            verdict: Verdict::Consistent,
            downloaded_bytes: 0,
            challenge_count: 0,
        };
        let mut investigation =
            Self { auditor, report, downloads: BTreeMap::new(), answered_root: None };
        for task in tasks {
            if matches!(investigation.report.verdict, Verdict::Consistent) {
                investigation.run_task(&task).await?;
            }
        }
        Ok(investigation.report)
    }

    async fn run_task(&mut self, task: &Task) -> Result<(), QueryError> {
        self.downloads.clear();
        for _ in 0..MAX_ATTEMPTS {
            match self.attempt_task(task).await? {
                Step::Retry(verdict) => self.report.verdict = verdict,
                Step::Finish(verdict) => {
                    self.report.verdict = verdict;
                    break;
                }
            }
        }
        Ok(())
    }

    async fn attempt_task(&mut self, task: &Task) -> Result<Step, QueryError> {
        let session = &self.auditor.session;
        let row_count = self.get_record(&session.state())?.row_count();
        let permit = self.auditor.throttle.acquire_permit(row_count).await;
        let state = session.get_recent_snapshot().await?.state;
        let record = self.get_record(&state)?;
        let root = self.answered_root.take().or_else(|| LoggedRoot::from_state(&state, task.owner));
        let (OwnerStatus::Active, Some(root)) = (record.get_status(), root) else {
            return Ok(Step::Finish(Verdict::Excluded(record.get_status())));
        };
        let plan = AuditPlan::new(state.catalog(), record, &task.views);
        let interruption = self.download_views(&state, &plan, &root).await;
        let has_answered = self.report.downloaded_bytes > 0;

        let proof = self.compare_views(state.clone(), plan, root, interruption.is_none()).await;
        self.downloads.retain(|id, _| interruption.as_ref().is_some_and(|(view, _)| view == id));
        drop(permit);

        if let Some(proof) = proof {
            let submission =
                session.submit_action(proof.to_action()).await.map(|receipt| receipt.index());
            return Ok(Step::Finish(Verdict::Fraud { proof: Box::new(proof), state, submission }));
        }
        Ok(match interruption {
            None => Step::Finish(Verdict::Consistent),
            Some((view, Interruption::Withheld(key))) => self.challenge_owner(view, key).await?,
            Some((view, Interruption::LimitExceeded)) => Step::Retry(Verdict::Incomplete(view)),
            Some((_, Interruption::Unreachable(reason))) if has_answered => {
                Step::Retry(Verdict::Unreachable(reason))
            }
            Some((_, Interruption::Unreachable(reason))) => {
                Step::Finish(Verdict::Unreachable(reason))
            }
        })
    }

    /// Downloads what `plan` names, and returns the first view that stays incomplete.
    async fn download_views(
        &mut self,
        state: &VerifiedState,
        plan: &AuditPlan,
        root: &LoggedRoot,
    ) -> Option<(ViewId, Interruption)> {
        let mut earlier = std::mem::take(&mut self.downloads);
        let resumed_view = earlier.keys().next().copied();
        for record in state.catalog().views() {
            let Some(filter) = plan.filters.get(&record.view.id) else { continue };
            let mut download = ViewDownload::new(&record.view, filter.clone());
            if let Some(earlier) = earlier.remove(&record.view.id) {
                download = ViewDownload { scan: download.scan, ..earlier };
                download.tree.clear_root();
            }
            self.downloads.insert(record.view.id, download);
        }

        let mut downloader = Downloader {
            auditor: self.auditor,
            root: &root.signed.body,
            deadline: Instant::now() + ATTEMPT_TIMEOUT,
            free_bytes: MAX_ATTEMPT_BYTES,
            downloaded_bytes: &mut self.report.downloaded_bytes,
        };
        let mut first_interruption = None;
        let mut downloads: Vec<_> = self.downloads.iter_mut().collect();
        downloads.sort_by_key(|(id, _)| resumed_view != Some(**id));
        for (index, (&id, download)) in downloads.into_iter().enumerate() {
            // A proof that opens no node shows whether the owner is online, and which of the nodes
            // from earlier attempts are still current.
            if index == 0 || resumed_view == Some(id) {
                let scan = Scan::select_keys(download.tree.view(), &[]);
                match downloader.fetch_scan(&mut download.tree, &scan).await {
                    Err(reason) if resumed_view.is_none() && is_outage(reason) => {
                        return Some((id, Interruption::Unreachable(reason)));
                    }
                    _ => {}
                }
            }
            match downloader.download_view(download).await {
                Ok(()) => {}
                Err(withheld @ Interruption::Withheld(_)) => {
                    first_interruption = first_interruption.or(Some((id, withheld)))
                }
                Err(interruption) => return first_interruption.or(Some((id, interruption))),
            }
            downloader.free_bytes =
                downloader.free_bytes.saturating_sub(download.tree.size_bytes());
        }
        first_interruption
    }

    /// Looks for fraud. If there is none in complete views, they become the owner's baseline.
    async fn compare_views(
        &mut self,
        state: VerifiedState,
        plan: AuditPlan,
        root: LoggedRoot,
        is_complete: bool,
    ) -> Option<FraudProof> {
        let comparison = Comparison {
            trust: self.auditor.session.trust().clone(),
            baselines: self.auditor.baselines.lock().get_valid(&state, self.report.owner),
            downloads: std::mem::take(&mut self.downloads),
            root: Arc::new(root),
            plan,
            state,
        };
        let baseline_bytes = self.auditor.options.baseline_bytes;
        let ((proof, baseline), comparison, cpu_time) = run_blocking(move || {
            let mut cpu_time = Duration::ZERO;
            let result = measure_cpu_time(&mut cpu_time, || {
                let proof = comparison.find_fraud();
                let baseline = (is_complete && proof.is_none())
                    .then(|| comparison.build_baseline(baseline_bytes, &mut rand::rng()));
                (proof, baseline)
            });
            (result, comparison, cpu_time)
        })
        .await;
        self.auditor.throttle.charge_cpu_time(cpu_time);
        self.downloads = comparison.downloads;
        if let Some(baseline) = baseline {
            self.auditor.baselines.lock().insert(baseline);
        }
        proof
    }

    /// Logs a challenge for the cell of `view` with `key`, and waits for the answer.
    async fn challenge_owner(&mut self, view: ViewId, key: Vec<Value>) -> Result<Step, QueryError> {
        let mut keys = vec![key];
        if self.report.challenge_count > 0 {
            // The owner withholds more than one leaf, so open as many as a challenge can.
            let ViewDownload { tree, scan, .. } = &self.downloads[&view];
            let gaps = tree.list_gaps(scan).unwrap_or_default();
            keys.extend(gaps.into_iter().take(MAX_CHALLENGE_KEYS - 1).map(|gap| gap.first_key));
        }
        let session = &self.auditor.session;
        let entry_index = match session
            .submit_action(Action::Challenge { owner: self.report.owner, view, keys })
            .await
        {
            Ok(receipt) => {
                self.report.challenge_count += 1;
                receipt.index()
            }
            Err(QueryError::Rejected(Rejection::ChallengeOpen { entry_index, .. })) => entry_index,
            Err(QueryError::Rejected(
                Rejection::UnknownView(_)
                | Rejection::ViewNotCommitted { .. }
                | Rejection::OwnerSuspended { .. },
            )) => return session.sync().await.map(|_| Step::Retry(Verdict::Incomplete(view))),
            Err(error) => return Err(error),
        };
        loop {
            let state = session.sync().await?;
            let catalog = state.catalog();
            match self
                .get_record(&state)?
                .open_challenge()
                .filter(|open| open.entry_index == entry_index)
            {
                Some(open)
                    if catalog.clock_ms().saturating_sub(open.issued_at_ms)
                        > catalog.limits().challenge_timeout_ms =>
                {
                    return Ok(Step::Finish(Verdict::ChallengeIgnored(entry_index)));
                }
                Some(_) => sleep(CHALLENGE_POLL_INTERVAL).await,
                None => {
                    self.answered_root = self.add_challenge_answer(&state).await;
                    return Ok(Step::Retry(Verdict::Incomplete(view)));
                }
            }
        }
    }

    /// Adds the nodes in the owner's logged answer, and returns the root that it opens.
    async fn add_challenge_answer(&mut self, state: &VerifiedState) -> Option<LoggedRoot> {
        let challenge = state.get_owner(self.report.owner)?.challenge.as_ref()?;
        let ChallengeStatus::Answered { answer_digest, .. } = challenge.status else { return None };
        let ChallengeAnswer { root, proof, .. } =
            self.fetch_challenge_answer(answer_digest).await?;
        let (tree, proof) = (&mut self.downloads.get_mut(&challenge.scan.view)?.tree, proof?);
        verify_scan(tree.view(), &challenge.scan, &root.body, &proof).ok()?;
        tree.add_proof(&challenge.scan, root.body.row_count, &proof).ok()?;
        Some(LoggedRoot { signed: *root, ..LoggedRoot::from_state(state, self.report.owner)? })
    }

    async fn fetch_challenge_answer(&self, digest: Hash) -> Option<ChallengeAnswer> {
        let Auditor { session, options, .. } = self.auditor;
        for peer in &session.synchronizer().coordinators.get_table().peers {
            let reply =
                timeout(options.request_timeout, peer.link.get_challenge_answer(self.report.owner));
            if let Ok(Ok(Some(answer))) = reply.await
                && answer.compute_digest(session.trust().network()) == digest
            {
                return Some(answer);
            }
        }
        None
    }

    fn get_record<'s>(&self, state: &'s VerifiedState) -> Result<&'s OwnerRecord, QueryError> {
        let owner = self.report.owner;
        state.get_owner(owner).ok_or(QueryError::Rejected(Rejection::UnknownOwner(owner)))
    }
}
