//! Announcements of attributes.

use vfq_core::entry::{Action, Write};
use vfq_core::schema::{Attribute, ValueType};
use vfq_owner::OwnerHandle;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_rows::Column;

use crate::coordinator::WriteHandling;
use crate::harness::*;
use crate::restore::define_integer;

fn define_weight(max: i64) -> Attribute {
    Attribute::new("weight", ValueType::Integer { min: 0, max })
}

#[tokio::test]
async fn announced_attribute_is_null_in_earlier_rows_and_keeps_its_definition() {
    let (network, mut batches) = (Network::start(), generate_batches::<2>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let (id, publication) =
        await_with_timeout(owner.announce_attribute(define_weight(500))).await.unwrap();
    assert_eq!(publication.root().attribute_count, 1);
    assert_eq!(network.get_record().count_predating_rows(id), Some(100));

    batches[1].columns.insert(id, Column::Integers((0..200).collect()));
    load_batch(&owner, &batches[1]).await.unwrap();
    network.assert_committed_rows(&batches).await;

    assert_eq!(owner.announce_attribute(define_weight(500)).await.unwrap().0, id);
    let message = owner.announce_attribute(define_weight(300)).await.unwrap_err().to_string();
    assert!(message.contains("from 0 to 300") && message.contains("from 0 to 500"), "{message}");
}

#[tokio::test]
async fn publishes_rows_of_a_lost_announcement_only_under_its_original_identifier() {
    for is_identifier_taken in [false, true] {
        let (network, mut batches) = (Network::start(), generate_batches::<2>());
        let owner = network.start_loaded_owner(&batches[..1]).await;
        let survivor = network.coordinators.read_registry(Clone::clone);
        let (id, _) =
            await_with_timeout(owner.announce_attribute(define_weight(500))).await.unwrap();
        batches[1].columns.insert(id, Column::Integers((0..200).collect()));
        load_batch(&owner, &batches[1]).await.unwrap();
        owner.shutdown().await;

        network.coordinators.update_registry(|registry| {
            *registry = survivor;
            if is_identifier_taken {
                let (network_id, key) = (registry.state().network(), derive_key("owner", OWNER.0));
                let write = Write::sign_announcement(OWNER, define_weight(300), network_id, &key);
                registry.apply_write(&write).unwrap();
            }
        });
        let owner = network.start_owner().await;
        if is_identifier_taken {
            wait_until(|| {
                owner
                    .get_status()
                    .publication_error
                    .is_some_and(|error| error.contains("has been taken"))
            })
            .await;
            assert_eq!(network.get_root().row_count, 100);
        } else {
            await_with_timeout(owner.wait_until_ready()).await.unwrap();
            assert_eq!(network.get_record().count_predating_rows(id), Some(100));
            network.assert_committed_rows(&batches).await;
        }
    }
}

/// Announces an attribute, and returns the action with which a recovery replaces it.
async fn announce_replaceable_attribute(network: &Network, owner: &OwnerHandle) -> Action {
    let announce = |registry: &mut TestRegistry| {
        registry.announce_attribute(OWNER, define_integer("weight")).unwrap();
    };
    network.coordinators.update_registry(announce);
    wait_until(|| owner.get_state().unwrap().record().attributes.len() == 1).await;
    let id = network.get_record().attributes[0].attribute;
    Action::RestoreAttribute(id, define_integer("height"))
}

#[tokio::test]
async fn owner_replaces_a_root_whose_announcement_a_recovery_has_removed() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let version = network.get_root().version;
    let version_count = owner.get_status().retained_version_count;
    network.set_write_handling(WriteHandling::Drop);
    let replacement = announce_replaceable_attribute(&network, &owner).await;
    wait_until(|| owner.get_status().retained_version_count > version_count).await;
    network.submit_action(replacement);
    network.set_write_handling(WriteHandling::Forward);
    wait_until(|| owner.get_state().unwrap().record().attributes.is_empty()).await;
    // A load that began before the replacement of the root would wait for the announcement.
    wait_until(|| network.get_root().version > version).await;
    load_batch(&owner, &batches[1]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}
