//! The keys, rows and roots of a network, which all seeds share.

use std::sync::Arc;

use vfq_client::machine::PairKeys;
use vfq_core::entry::{Genesis, MemberEnrollment, Role, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, SecretKey, Signable, Signed};
use vfq_core::root::OwnerRoot;
use vfq_core::round::PairKey;
use vfq_index::RowIndex;
use vfq_replica::Replica;
use vfq_replica::testing::{TestRegistry, build_genesis, derive_key};
use vfq_rows::RowSource;
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_verify::Trust;

pub const NODE_COUNT: usize = 3;
pub const CLIENT_COUNT: usize = 3;
/// The roots of each owner. All but the first append rows.
pub const VERSION_COUNT: usize = 4;

pub struct Fixture {
    pub genesis: Arc<Signed<Genesis>>,
    pub genesis_state: Replica,
    pub trust: Trust,
    pub coordinator_keys: Vec<PublicKey>,
    pub owners: Vec<OwnerFixture>,
    /// By client.
    pub pair_keys: Vec<PairKeys>,
}

pub struct OwnerFixture {
    pub key: SecretKey,
    /// The committed rows, and those from which a dishonest owner answers.
    pub sources: [Arc<dyn RowSource>; 2],
    pub versions: Vec<Version>,
}

pub struct Version {
    pub root: OwnerRoot,
    pub root_digest: Hash,
    pub write: Write,
    /// One for each source.
    pub indexes: [RowIndex; 2],
}

impl Fixture {
    pub fn new(owner_count: u32, coordinator_count: u32) -> Self {
        let (mut genesis, steward_key) = (build_genesis(owner_count), derive_key("steward", 0));
        let network = genesis.network();
        genesis.key_set.body.keys.truncate(NODE_COUNT);
        genesis.key_set = Signed::sign(genesis.key_set.body.clone(), network, &steward_key);
        let coordinator = Role::Coordinator { address: "127.0.0.1:0".into() };
        let analysts = (0..CLIENT_COUNT as u32).map(|index| ("analyst", index, Role::Analyst));
        let coordinators =
            (0..coordinator_count).map(|index| ("coordinator", index, coordinator.clone()));
        let members = (0..).zip(analysts.chain(coordinators)).map(|(id, (name, index, role))| {
            let (key, name) = (derive_key(name, index).public_key(), format!("{name}-{index}"));
            Signed::sign(
                MemberEnrollment::new(MemberId(id), key, &name, role),
                network,
                &steward_key,
            )
        });
        genesis.members = members.collect();

        let mut registry = TestRegistry::from_genesis(genesis.clone());
        let config = DatasetConfig { seed: 1, min_rows: 100, max_rows: 100, ..Default::default() };
        let dataset = Dataset::new(config).unwrap();
        let owners = Vec::from_iter((0..owner_count).map(|id| {
            let key = derive_key("owner", id);
            let sources =
                [id, id + owner_count].map(|id| Arc::new(dataset.owner(OwnerId(id))) as _);
            let versions = (0..VERSION_COUNT as u64).map(|index| {
                let row_count = 30 + u64::from(id % 7) + 10 * index;
                let (root, proof) = registry.build_root(OwnerId(id), row_count);
                let write = registry.sign_usable_root(root.clone(), proof, &key);
                registry.apply_write(&write).unwrap();
                let indexes = sources.each_ref().map(|source: &Arc<dyn RowSource>| {
                    let empty = RowIndex::default();
                    empty
                        .extend(&[], row_count, |rows, visit| source.scan_rows(rows, None, visit))
                        .unwrap()
                });
                Version { root_digest: root.compute_digest(network), root, write, indexes }
            });
            OwnerFixture { versions: versions.collect(), key, sources }
        }));
        let pair_keys = (0..CLIENT_COUNT as u32).map(|index| {
            let key = derive_key("analyst", index);
            owners.iter().map(|owner| PairKey::derive(&key, &owner.key.public_key())).collect()
        });
        let genesis = Arc::new(genesis.sign(&steward_key));
        let genesis_state = Replica::from_genesis(&genesis).unwrap();
        Self {
            trust: Trust::from_catalog(genesis_state.catalog()),
            coordinator_keys: genesis_state
                .catalog()
                .coordinators()
                .map(|it| it.public_key)
                .collect(),
            pair_keys: pair_keys.collect(),
            genesis,
            genesis_state,
            owners,
        }
    }

    /// Returns the indexes of the distinct coordinators of `owner`, the primary first.
    pub fn list_coordinators(&self, owner: usize) -> Vec<usize> {
        let route = vfq_core::assignment::select_coordinators(
            OwnerId(owner as u32),
            &self.coordinator_keys,
            self.genesis_state.catalog().get_coordinators_per_owner(),
        );
        let mut indexes = Vec::new();
        for index in route.unwrap() {
            indexes.extend((!indexes.contains(&index)).then_some(index));
        }
        indexes
    }

    pub fn get_node_key(&self, index: usize) -> PublicKey {
        self.genesis.body.key_set.body.keys[index].public_key
    }
}
