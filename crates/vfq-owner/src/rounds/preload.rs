//! Derives the pair keys of the enrolled analysts at the owner's start, so that no query waits for
//! one. An analyst that enrolls later costs its first query one derivation.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};
use vfq_core::entry::Role;
use vfq_core::ids::MemberId;
use vfq_core::keys::PublicKey;
use vfq_core::state::MAX_ENROLLMENTS;
use vfq_protocol::{Request, Response};

use crate::context::Context;
use crate::workers::{Queue, yield_if_background};

const LIST_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The keys that share one field inversion. They take about 1 ms.
const BATCH_KEY_COUNT: usize = 32;

/// The list is not verified: each task names its askers' keys, so a wrong list only costs time.
pub async fn preload_pair_keys(context: Arc<Context>) {
    context.coordinators.wait_for_state(|_| true).await;
    let analysts = loop {
        match fetch_analysts(&context).await {
            Some(analysts) => break analysts,
            None => sleep(RETRY_DELAY).await,
        }
    };
    let job = context.run_job(Queue::Background, move |context| {
        let pair_keys = &context.link_service.pair_keys;
        let batches = analysts.chunks(BATCH_KEY_COUNT);
        for batch in batches.take_while(|_| !context.cancellation.is_cancelled()) {
            pair_keys.derive_keys(&context.identity.key, batch);
            yield_if_background();
        }
        pair_keys.mark_preloaded();
        Ok(())
    });
    job.await.ok();
}

async fn fetch_analysts(context: &Context) -> Option<Vec<(MemberId, PublicKey)>> {
    let mut links = context.coordinators.watch_links();
    let link = links.borrow_and_update().choose(&mut rand::rng())?.clone();
    let response = tokio::select! {
        response = timeout(LIST_TIMEOUT, link.call(Request::ListMembers)) => response.ok()?,
        // `link` must not keep the connection to a revoked coordinator open.
        _ = links.changed() => return None,
    };
    let Ok(Response::Members(enrollments)) = response else { return None };
    let members = enrollments.iter().map(|signed| &signed.body).take(MAX_ENROLLMENTS as usize);
    let analysts = members.filter(|member| {
        !member.is_revoked && matches!(member.role, Role::Analyst | Role::Auditor)
    });
    Some(analysts.map(|member| (member.member, member.public_key)).collect())
}
