//! A registry whose owners announce as much as it admits.

use futures::future::join_all;
use vfq_core::entry::{OwnerEnrollment, Write};
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::schema::{Attribute, ValueType};
use vfq_protocol::{Request, RequestError, Response};
use vfq_replica::Rejection;
use vfq_replica::testing::derive_key;

use crate::harness::{Cluster, submit_write, wait_for};

#[tokio::test(flavor = "multi_thread")]
async fn full_state_refuses_announcements_but_is_served_and_admits_roots_and_revocations() {
    let mut cluster = Cluster::start(1).await;
    let (client, network) = (cluster.connect_client("steward"), cluster.genesis.network());
    let template = cluster.genesis.attributes[0].clone();
    let announce_attribute = async |index: u32| {
        let values = (0..256).map(|value| format!("{value:064}").into()).collect();
        let value_type = ValueType::Category { values: Some(values) };
        let attribute = Attribute { name: format!("a{index}"), value_type, ..template.clone() };
        let key = derive_key("owner", index % 20);
        let write = Write::sign_announcement(OwnerId(index % 20), attribute, network, &key);
        submit_write(&client, &write).await
    };
    for batch in 0..44 {
        join_all((100 * batch..100 * (batch + 1)).map(&announce_attribute)).await;
    }
    let error = announce_attribute(4_400).await.err();
    assert!(
        matches!(error, Some(RequestError::Rejected(Rejection::LimitExceeded { .. }))),
        "{error:?}"
    );
    announce_attribute(0).await.unwrap();
    let response = wait_for(async || client.links()[0].call(Request::Follow).await.ok()).await;
    assert!(matches!(response, Response::Snapshot { .. }));
    cluster.publish_roots(1).await;
    let enrolled = cluster.genesis.owners[0].body.clone();
    let revoked = OwnerEnrollment { sequence: 1, is_revoked: true, ..enrolled };
    let write = Write::EnrollOwner(Signed::sign(revoked, network, &derive_key("steward", 0)));
    submit_write(&client, &write).await.unwrap();
}
