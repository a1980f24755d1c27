//! New views, declined views, expiry and announcements.

use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SEX};
use vfq_core::entry::Action;
use vfq_core::entry::Write;
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::predicate::Predicate;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value_set::ValueSet;
use vfq_core::view::{View, ViewDefinition};
use vfq_owner::{Availability, Interceptor, OwnerHandle, OwnerOptions, WorkerPool};
use vfq_protocol::proofs::MissingReason;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_rows::{Column, RowBatch};

use crate::coordinator::WriteHandling;
use crate::harness::*;
use crate::restore::define_integer;

/// Records the view, first row and columns of each batch that a builder receives.
#[derive(Default)]
struct BuildRecorder(Mutex<Vec<(ViewId, u64, Vec<AttributeId>)>>);

impl Interceptor for BuildRecorder {
    fn alter_view_rows(&self, view: &View, first_row: u64, batch: &RowBatch) -> Option<RowBatch> {
        self.0.lock().push((view.id, first_row, batch.columns.keys().copied().collect()));
        None
    }
}

/// Blocks the builds that satisfy the condition until the sender is dropped.
struct BuildGate(Mutex<mpsc::Receiver<()>>, fn(&View) -> bool);

impl Interceptor for BuildGate {
    fn alter_view_rows(&self, view: &View, _: u64, _: &RowBatch) -> Option<RowBatch> {
        if self.1(view) {
            self.0.lock().recv().ok();
        }
        None
    }
}

async fn start_recorded_owner(
    network: &Network,
    batch: &RowBatch,
) -> (OwnerHandle, Arc<BuildRecorder>) {
    let recorder = Arc::new(BuildRecorder::default());
    let owner = network
        .start_owner_with(OwnerOptions { interceptor: Some(recorder.clone()), ..build_options() })
        .await;
    load_batch(&owner, batch).await.unwrap();
    recorder.0.lock().clear();
    (owner, recorder)
}

fn define_weight(max: i64) -> Attribute {
    Attribute::new("weight", ValueType::Integer { min: 0, max })
}

#[tokio::test]
async fn builds_pending_views_in_one_pass_over_their_columns() {
    let (network, batches) = (Network::start(), generate_batches::<1>());
    let (owner, recorder) = start_recorded_owner(&network, &batches[0]).await;
    let version = network.get_root().version;
    owner.set_availability(Availability::Offline);
    let filter = Predicate::In(SEX, ValueSet::single("F".into()));
    let views = [define_view(&[AGE]), ViewDefinition { filter, ..define_view(&[]) }]
        .map(|view| network.declare_view(view));
    owner.set_availability(Availability::Online);
    network.wait_for_view(&views[1]).await;

    network.assert_committed_rows(&batches).await;
    assert_eq!(network.get_root().version, version + 1);
    assert_eq!(*recorder.0.lock(), views.map(|view| (view.id, 0, vec![DISPENSE_AMOUNT, AGE, SEX])));
}

#[tokio::test]
async fn appends_continue_during_a_build_and_replay_after_it() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    let (gate_sender, receiver) = mpsc::channel();
    let gate = Arc::new(BuildGate(Mutex::new(receiver), |view| view.id == ViewId(3)));
    let options = OwnerOptions {
        interceptor: Some(gate.clone()),
        workers: Some(WorkerPool::new(1)),
        ..build_options()
    };
    let owner = network.start_owner_with(options).await;
    load_batch(&owner, &batches[0]).await.unwrap();
    let view = network.declare_view(define_view(&[DIAGNOSIS_CODE, AGE]));
    wait_until(|| gate.0.is_locked()).await;
    for batch in &batches[1..] {
        load_batch(&owner, batch).await.unwrap();
    }
    assert!(!network.get_record().has_view(&view));

    drop(gate_sender);
    network.wait_for_view(&view).await;
    assert_restart_keeps_root(&network, owner, &batches).await;
}

#[tokio::test]
async fn retired_view_leaves_with_the_next_append() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let view = network.declare_view(define_view(&[AGE]));
    network.wait_for_view(&view).await;
    let old_root = network.get_root();
    network.submit_action(Action::RetireView(view.id));
    owner.shutdown().await;

    let _owner = network.start_loaded_owner(&batches).await;
    assert_eq!(network.get_root().version, old_root.version + 1);
    assert_eq!(
        network.request_cells(&view, old_root.version + 1).await,
        Err(MissingReason::MissingView)
    );
    network.assert_view_rows(&view, &old_root, &batches[..1]).await;
}

#[tokio::test]
async fn restart_replays_more_appends_than_one_pass_holds_while_views_change() {
    let (network, batches) = (Network::start(), Vec::from_iter((1..=270).map(generate_batch)));
    let options = OwnerOptions { max_replay_cost: u64::MAX, ..build_options() };
    let (owner, mut previous_view) = (network.start_owner_with(options).await, None);
    for (batches, attribute) in batches.chunks(90).zip([AGE, SEX, AGE]) {
        let view = network.declare_view(define_view(&[DIAGNOSIS_CODE, attribute]));
        network.wait_for_view(&view).await;
        if let Some(id) = previous_view.replace(view.id) {
            network.submit_action(Action::RetireView(id));
        }
        for batch in batches {
            load_batch(&owner, batch).await.unwrap();
        }
    }
    assert_restart_keeps_root(&network, owner, &batches).await;
}

#[tokio::test]
async fn changed_disclosure_limit_applies_to_existing_views() {
    let (mut network, batches) = (Network::start(), generate_batches::<1>());
    let view = network.get_view(ViewId(2));
    network.start_loaded_owner(&batches).await.shutdown().await;
    let version = network.get_root().version;

    network.config.disclosure.max_dimensions = 1;
    let owner = network.start_owner().await;
    assert_eq!(network.request_cells(&view, version).await, Err(MissingReason::Declined));
    wait_until(|| network.get_root().version == version + 1).await;
    assert_eq!(owner.get_status().view_count, 2);
    owner.shutdown().await;

    network.config.disclosure.max_dimensions = 2;
    let _owner = network.start_owner().await;
    wait_until(|| network.get_root().version == version + 2).await;
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn announcement_builds_only_the_new_views() {
    let (network, mut batches) = (Network::start(), generate_batches::<2>());
    let (owner, recorder) = start_recorded_owner(&network, &batches[0]).await;
    let (id, publication) =
        await_with_timeout(owner.announce_attribute(define_weight(500))).await.unwrap();
    assert_eq!(publication.root().attribute_count, 1);
    assert_eq!(recorder.0.lock().iter().map(|build| build.0).min(), Some(ViewId(3)));
    assert_eq!(network.get_record().count_predating_rows(id), Some(100));

    batches[1].columns.insert(id, Column::Integers((0..200).collect()));
    load_batch(&owner, &batches[1]).await.unwrap();
    assert!(network.get_record().has_view(&network.get_view(ViewId(3))));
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

async fn assert_restart_keeps_root(network: &Network, owner: OwnerHandle, batches: &[RowBatch]) {
    owner.shutdown().await;
    let logged_root = network.get_root();
    let _owner = network.start_loaded_owner(&[]).await;
    assert_eq!(network.get_root(), logged_root);
    network.assert_committed_rows(batches).await;
}

#[tokio::test]
async fn publisher_that_awaits_a_merge_does_not_block_a_queued_backfill() {
    let (networks, workers) = ([Network::start(), Network::start()], Some(WorkerPool::new(1)));
    let (gate_sender, receiver) = mpsc::channel();
    let gate = Arc::new(BuildGate(Mutex::new(receiver), |view| view.id == ViewId(3)));
    let options = || OwnerOptions { workers: workers.clone(), ..build_options() };
    let owner = networks[0].start_owner_with(options()).await;
    load_batch(&owner, &generate_batch(100)).await.unwrap();
    // Another owner's build holds the only background permit.
    let gated_options = OwnerOptions { interceptor: Some(gate.clone()), ..options() };
    let gated_owner = networks[1].start_owner_with(gated_options).await;
    load_batch(&gated_owner, &generate_batch(100)).await.unwrap();
    networks[1].declare_view(define_view(&[AGE]));
    wait_until(|| gate.0.is_locked()).await;
    networks[0].declare_view(define_view(&[AGE]));
    wait_until(|| owner.get_state().unwrap().catalog().view_count() == 4).await;

    let load_batches = async {
        for _ in 0..40 {
            await_with_timeout(owner.append_rows(generate_batch(1))).await.unwrap();
        }
    };
    let release_permit = async {
        // At least 32 versions pass an unfinished merge. The delay lets the next ones reach it.
        wait_until(|| owner.get_status().stored_row_count >= 132).await;
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        drop(gate_sender);
    };
    tokio::join!(load_batches, release_permit);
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

#[tokio::test]
async fn queued_backfill_survives_the_removal_of_its_announcement() {
    let (networks, workers) = ([Network::start(), Network::start()], Some(WorkerPool::new(1)));
    let (gate_sender, receiver) = mpsc::channel();
    let gate = Arc::new(BuildGate(Mutex::new(receiver), |view| view.id == ViewId(3)));
    let options = || OwnerOptions { workers: workers.clone(), ..build_options() };
    let (owner, batches) = (networks[0].start_owner_with(options()).await, generate_batches::<3>());
    load_batch(&owner, &batches[0]).await.unwrap();
    // Another owner's build holds the only background permit.
    let gated_options = OwnerOptions { interceptor: Some(gate.clone()), ..options() };
    let gated_owner = networks[1].start_owner_with(gated_options).await;
    load_batch(&gated_owner, &generate_batch(100)).await.unwrap();
    networks[1].declare_view(define_view(&[AGE]));
    wait_until(|| gate.0.is_locked()).await;

    let replacement = announce_replaceable_attribute(&networks[0], &owner).await;
    // The publisher has queued the backfill once it has published this load.
    load_batch(&owner, &batches[1]).await.unwrap();
    let view = networks[0].declare_view(define_view(&[AGE]));
    networks[0].submit_action(replacement);
    wait_until(|| owner.get_state().unwrap().record().attributes.is_empty()).await;
    drop(gate_sender);
    load_batch(&owner, &batches[2]).await.unwrap();
    networks[0].wait_for_view(&view).await;
    networks[0].assert_committed_rows(&batches).await;
}
