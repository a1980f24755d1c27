//! The committed data directory of an owner of release 0.1.0.

use vfq_core::encoding::decode;
use vfq_core::entry::{Action, RootUpdate, Write};
use vfq_core::format_version::FormatVersion;
use vfq_files::fixtures::get_fixture_path;
use vfq_owner::{LoadId, audit_owner};

use crate::harness::*;
use crate::oversight::list_queries;

/// The roots that the registry has logged for the directory.
const ROOTS_FILE_NAME: &str = "owner-roots.bin";
const LOAD_LABEL: &str = "second load";

#[tokio::test]
async fn owner_resumes_from_the_fixture() {
    let (network, batches) =
        (Network::with_format_version(FormatVersion::V1), generate_batches::<3>());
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

    network.submit_action(Action::Upgrade(FormatVersion::V2));
    wait_until(|| network.get_root().row_commitment.is_some()).await;
    network.assert_proved_rows(&network.get_root(), &batches).await;
}
