//! The committed directory of a party: its network file, key file and configuration files.

use vfq_admin::{NETWORK_FILE, Network, PartyRole};
use vfq_client::ClientConfig;
use vfq_coordinator::CoordinatorConfig;
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::keys::Signed;
use vfq_files::fixtures::get_fixture_path;
use vfq_files::{FileError, read_secret_key, read_toml};
use vfq_owner::OwnerConfig;
use vfq_registry::RegistryConfig;
use vfq_verify::Trust;

const COORDINATOR_ADDRESS: &str = "coordinator.invalid:7100";

#[test]
fn party_fixtures_describe_one_signed_network() -> Result<(), FileError> {
    let directory = get_fixture_path("party");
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
