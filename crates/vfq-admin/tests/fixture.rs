//! The committed directory of a party: its network file, key file and configuration files.

use std::fs;
use std::path::Path;

use vfq_admin::{NETWORK_FILE, Network, Party, PartyRole};
use vfq_client::ClientConfig;
use vfq_coordinator::CoordinatorConfig;
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::testing::{ORIGIN, derive_key};
use vfq_files::fixtures::{get_fixture_path, should_regenerate_fixtures};
use vfq_files::{FileError, read_secret_key, read_toml, write_secret_key, write_toml};
use vfq_owner::OwnerConfig;
use vfq_registry::RegistryConfig;
use vfq_verify::Trust;

const REGISTRY_ADDRESS: &str = "registry.invalid:7000";
const COORDINATOR_ADDRESS: &str = "coordinator.invalid:7100";

fn write_fixtures(directory: &Path) -> Result<(), FileError> {
    let roles = [
        PartyRole::new_registry(REGISTRY_ADDRESS, None).unwrap(),
        PartyRole::Coordinator { address: COORDINATOR_ADDRESS.into() },
        PartyRole::Owner { kind: "clinic".into(), region: "west".into(), max_rows: Some(1_000) },
        PartyRole::Analyst,
    ];
    let rows = roles.map(|role| {
        let public_key = derive_key(role.name(), 0).public_key();
        Party { name: role.name().into(), public_key, role }.into()
    });
    let steward_key = derive_key("steward", 0);
    let network =
        Network::create(ORIGIN, &steward_key, &rows, |genesis| genesis.views.truncate(1)).unwrap();
    let coordinator_config = network.build_coordinator_config(COORDINATOR_ADDRESS);
    fs::create_dir_all(directory).unwrap();
    network.write(&directory.join(NETWORK_FILE), &steward_key)?;
    write_secret_key(&directory.join("secret.key"), &derive_key("analyst", 0))?;
    write_toml(&directory.join("trust.toml"), &network.build_trust())?;
    write_toml(&directory.join("key-set.toml"), &network.genesis.body.key_set)?;
    write_toml(&directory.join("registry.toml"), &network.build_registry_config(0))?;
    write_toml(&directory.join("coordinator.toml"), &coordinator_config)?;
    write_toml(&directory.join("owner.toml"), &network.build_owner_config(OwnerId(0)))?;
    write_toml(&directory.join("analyst.toml"), &network.build_client_config())
}

#[test]
fn party_fixtures_describe_one_signed_network() -> Result<(), FileError> {
    let directory = get_fixture_path("party");
    if should_regenerate_fixtures() {
        write_fixtures(&directory)?;
    }
    let network = Network::read(&directory.join(NETWORK_FILE))?;
    let coordinators = network.membership.list_coordinators();
    assert_eq!(coordinators[0].address, COORDINATOR_ADDRESS);
    let public_key = read_secret_key(&directory.join("secret.key"))?.public_key();
    assert_eq!(network.membership.find_key(&public_key).unwrap().party.role, PartyRole::Analyst);

    let trust: Trust = read_toml(&directory.join("trust.toml"))?;
    assert_eq!(trust.network(), network.id());
    let key_set: Signed<RegistryKeySet> = read_toml(&directory.join("key-set.toml"))?;
    assert_eq!(key_set.verify(network.id(), &trust.steward_key), Ok(()));
    let registry: RegistryConfig = read_toml(&directory.join("registry.toml"))?;
    assert_eq!(registry.listen_address, "0.0.0.0:7000");
    let coordinator: CoordinatorConfig = read_toml(&directory.join("coordinator.toml"))?;
    assert_eq!(coordinator.listen_address, "0.0.0.0:7100");
    let owner: OwnerConfig = read_toml(&directory.join("owner.toml"))?;
    let analyst: ClientConfig = read_toml(&directory.join("analyst.toml"))?;
    assert_eq!((&owner.coordinators, &analyst.coordinators), (&coordinators, &coordinators));
    Ok(())
}
