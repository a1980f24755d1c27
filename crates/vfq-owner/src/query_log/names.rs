//! Looks up the names of the members in the query log. An owner's state does not list members.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use vfq_core::ids::MemberId;
use vfq_core::sync::SyncScope;
use vfq_net::{Link, LinkOptions};
use vfq_protocol::{Request, Response, SyncRequest};
use vfq_verify::VerifiedCheckpoint;

use crate::config::OwnerConfig;
use crate::coordinators::read_known_endpoints;
use crate::error::OwnerError;
use crate::identity::Identity;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the name that the steward has signed for each member, from the first coordinator to answer.
pub async fn fetch_member_names(
    config: &OwnerConfig,
) -> Result<BTreeMap<MemberId, String>, OwnerError> {
    let Identity { key, trust, .. } = Identity::read(config)?;
    let requests = read_known_endpoints(config).into_iter().map(|endpoint| {
        let link = Link::new(endpoint, key.clone(), LinkOptions::default());
        async move {
            link.wait_until_connected().await;
            // The checkpoint shows the steward's keys.
            let scope = SyncScope::Owner(config.owner_id);
            let sync = link.call(Request::Sync(SyncRequest { scope, known_size: 0, nonce: None }));
            tokio::join!(link.call(Request::ListMembers), sync)
        }
    });
    let mut responses = FuturesUnordered::from_iter(requests);
    let receive_enrollments = async {
        loop {
            if let (Ok(Response::Members(enrollments)), Ok(Response::State(update))) =
                responses.next().await?
                && VerifiedCheckpoint::verify(&trust, &update.checkpoint.signed).is_ok()
            {
                return Some((enrollments, update.checkpoint.signed.key_set.body));
            }
        }
    };
    let Ok(Some((enrollments, key_set))) = timeout(LOOKUP_TIMEOUT, receive_enrollments).await
    else {
        let reason = format!("no coordinator listed the members within {LOOKUP_TIMEOUT:?}");
        return Err(OwnerError::Io(reason));
    };
    let members = (enrollments.into_iter())
        .filter(|enrollment| trust.is_signed_by_steward(enrollment, &key_set));
    Ok(members.map(|enrollment| (enrollment.body.member, enrollment.body.name)).collect())
}
