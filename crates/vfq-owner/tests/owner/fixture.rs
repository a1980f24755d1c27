//! The committed data directory of an owner.

use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{RootUpdate, Write};
use vfq_files::fixtures::{get_fixture_path, should_regenerate_fixtures};
use vfq_owner::{LoadId, OwnerOptions, audit_owner};

use crate::harness::*;
use crate::oversight::list_queries;

/// The roots that the registry has logged for the directory.
const ROOTS_FILE_NAME: &str = "owner-roots.bin";
const LOAD_LABEL: &str = "second load";

async fn write_fixture() {
    let (network, [first, second]) = (Network::start(), generate_batches());
    let owner =
        network.start_owner_with(OwnerOptions { max_replay_cost: 0, ..build_options() }).await;
    let publications = [
        owner.wait_until_ready().await,
        load_batch(&owner, &first).await,
        owner.append_rows_once(LoadId::from_label(LOAD_LABEL), second).await,
    ];
    network.request_cells(&network.get_view(SEX_VIEW), 2).await.unwrap();
    owner.shutdown().await;
    let updates = publications.map(|publication| publication.unwrap().update);
    std::fs::write(get_fixture_path(ROOTS_FILE_NAME), encode(&updates)).unwrap();
    copy_directory(&network.config.data_directory, &get_fixture_path("owner"));
}

#[tokio::test]
async fn owner_resumes_from_the_fixture() {
    if should_regenerate_fixtures() {
        write_fixture().await;
    }
    let (network, batches) = (Network::start(), generate_batches::<3>());
    copy_directory(&get_fixture_path("owner"), &network.config.data_directory);
    let updates: [RootUpdate; 3] =
        decode(&std::fs::read(get_fixture_path(ROOTS_FILE_NAME)).unwrap()).unwrap();
    for write in updates.clone().map(|update| Write::UpdateRoot(update.into())) {
        network.coordinators.update_registry(|registry| registry.submit(&write)).unwrap();
    }
    let [query] = &list_queries(&network)[..] else { panic!("expected one logged query") };
    assert_eq!((query.version, query.refusal), (2, None));
    assert_eq!(query.view.as_ref().unwrap().definition, network.get_view(SEX_VIEW).definition);

    // Both loads are recognized, and the logged version is restored instead of replaced.
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let repetition = owner.append_rows_once(LoadId::from_label(LOAD_LABEL), batches[1].clone());
    assert_eq!(await_with_timeout(repetition).await.unwrap().update, updates[2]);
    network.assert_committed_rows(&batches[..2]).await;
    assert_eq!(audit_owner(network.config.clone(), None).await.unwrap().findings, []);
    load_batch(&owner, &batches[2]).await.unwrap();
    network.assert_committed_rows(&batches).await;
}
