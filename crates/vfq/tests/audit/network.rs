//! A network in the test's process, on loopback sockets, whose owners can be made dishonest.

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use vfq_client::audit::{AuditOptions, Auditor, Baselines};
use vfq_client::{ClientConfig, Session, SessionOptions};
use vfq_coordinator::{Coordinator, CoordinatorConfig, CoordinatorOptions};
use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SERVICE_DATE, SEX};
use vfq_core::entry::{Action, Genesis, Role};
use vfq_core::ids::{AttributeId, OwnerId, ViewId};
use vfq_core::keys::Signed;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::state::{OwnerRecord, StandingView};
use vfq_core::testing::{ORIGIN, build_genesis, derive_key};
use vfq_core::view::{Dimension, ViewDefinition};
use vfq_files::{write_secret_key, write_toml};
use vfq_net::Endpoint;
use vfq_owner::{Interceptor, OwnerConfig, OwnerHandle, OwnerOptions, start_owner};
use vfq_registry::{
    Registry, RegistryConfig, RegistryListeners, RegistryOptions, write_genesis_file,
};
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_verify::Trust;

/// The rows that each owner starts with.
pub const ROW_COUNT: u64 = 5_000;
pub const OWNER: OwnerId = OwnerId(0);
/// Diagnosis category by sex.
pub const CATEGORY_VIEW: ViewId = ViewId(0);
/// Year by sex, with the dispensed amount.
pub const AMOUNT_VIEW: ViewId = ViewId(1);
/// Diagnosis category by year, sex and age decade.
pub const COHORT_VIEW: ViewId = ViewId(2);

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Network {
    pub session: Session,
    pub owners: Vec<OwnerHandle>,
    pub genesis: Genesis,
    pub log_url: String,
    pub directory: TempDir,
    dataset: Dataset,
    endpoints: Vec<Endpoint>,
    _servers: (Registry, Vec<Coordinator>),
}

pub fn build_definition(
    dimensions: &[(AttributeId, Level)],
    measures: &[AttributeId],
    filter: Predicate<AttributeId>,
) -> ViewDefinition {
    let dimensions = dimensions.iter().map(|&(id, level)| Dimension::new(id, level)).collect();
    ViewDefinition { dimensions, measures: measures.into(), filter }
}

pub async fn wait_for<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test timed out")
}

impl Network {
    /// Starts a network with a small catalog.
    pub async fn start(owner_count: u32) -> Self {
        let (category, year, sex) =
            ((DIAGNOSIS_CODE, Level::Prefix(3)), (SERVICE_DATE, Level::Year), (SEX, Level::Exact));
        let definitions = [
            build_definition(&[category, sex], &[], Predicate::TRUE),
            build_definition(&[year, sex], &[DISPENSE_AMOUNT], Predicate::TRUE),
            build_definition(
                &[category, year, sex, (AGE, Level::Bucket(10))],
                &[],
                Predicate::TRUE,
            ),
            build_definition(
                &[(SERVICE_DATE, Level::Month), (AGE, Level::Bucket(4))],
                &[DISPENSE_AMOUNT],
                Predicate::TRUE,
            ),
            build_definition(&[(DIAGNOSIS_CODE, Level::Exact)], &[], Predicate::TRUE),
        ];
        let views = definitions.map(|definition| StandingView {
            definition,
            slot: 0,
            estimated_cell_count: 1_000,
        });
        Self::start_with_views(owner_count, views.into()).await
    }

    pub async fn start_with_views(owner_count: u32, views: Vec<StandingView>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let build_path = |name: &str| directory.path().join(name);
        let bind_listener = |_| TcpListener::bind("127.0.0.1:0").unwrap();
        let get_address = |listener: &TcpListener| listener.local_addr().unwrap().to_string();
        let build_endpoint = |role, index, listener: &TcpListener| Endpoint {
            address: get_address(listener),
            public_key: derive_key(role, index).public_key(),
        };
        let ([client, peer, http], listeners) =
            ([(); 3].map(bind_listener), [(); 2].map(bind_listener));
        let endpoints: Vec<_> = (0..)
            .zip(&listeners)
            .map(|(index, listener)| build_endpoint("coordinator", index, listener))
            .collect();

        let mut genesis = Genesis { views, ..build_genesis(owner_count) };
        let (network, steward_key) = (genesis.network(), derive_key("steward", 0));
        genesis.limits.challenge_timeout_ms = 10_000;
        genesis.key_set.body.keys.truncate(1);
        genesis.key_set = Signed::sign(genesis.key_set.body, network, &steward_key);
        for (member, Endpoint { address, .. }) in
            genesis.members[2..].iter_mut().zip(endpoints.clone())
        {
            member.body.role = Role::Coordinator { address };
            *member = Signed::sign(member.body.clone(), network, &steward_key);
        }
        write_genesis_file(&build_path("genesis"), &genesis.clone().sign(&steward_key)).unwrap();
        write_toml(&build_path("trust.toml"), &Trust::new(ORIGIN, steward_key.public_key()))
            .unwrap();

        let config = RegistryConfig {
            node_index: 0,
            secret_key_file: write_key(&directory, "registry", 0),
            genesis_file: build_path("genesis"),
            data_directory: build_path("registry"),
            mark_directory: Some(build_path("mark")),
            listen_address: get_address(&client),
            peer_listen_address: get_address(&peer),
            http_listen_address: Some(get_address(&http)),
            peer_addresses: vec![get_address(&peer)],
            ..RegistryConfig::default()
        };
        let (log_url, nodes) = (
            format!("http://{}", get_address(&http)),
            vec![build_endpoint("registry", 0, &client)],
        );
        let options = RegistryOptions {
            listeners: Some(RegistryListeners { client, peer, http: Some(http) }),
            fault_hook: None,
        };
        let registry = Registry::start(config, options).await.unwrap();
        let mut coordinators = Vec::new();
        for (index, listener) in (0..).zip(listeners) {
            let key_file = write_key(&directory, "coordinator", index);
            let config = CoordinatorConfig::new(
                key_file,
                build_path("trust.toml"),
                get_address(&listener),
                nodes.clone(),
            );
            let options = CoordinatorOptions { listener: Some(listener), ..Default::default() };
            let coordinator = Coordinator::start(config, options).await.unwrap();
            wait_for(coordinator.wait_until_serving()).await;
            coordinators.push(coordinator);
        }

        let config = ClientConfig {
            key_file: write_key(&directory, "analyst", 0),
            trust_file: build_path("trust.toml"),
            coordinators: endpoints.clone(),
            session_file: None,
        };
        write_toml(&build_path("analyst.toml"), &config).unwrap();
        let options = SessionOptions { proof_cache_bytes: 0, ..Default::default() };
        let session = Session::connect_with(&config, options).await.unwrap();
        let dataset = Dataset::new(DatasetConfig {
            min_rows: ROW_COUNT,
            max_rows: ROW_COUNT,
            ..Default::default()
        })
        .unwrap();
        let _servers = (registry, coordinators);
        let mut network = Self {
            session,
            owners: Vec::new(),
            genesis,
            log_url,
            directory,
            dataset,
            endpoints,
            _servers,
        };
        for owner in (0..owner_count).map(OwnerId) {
            network.owners.push(network.start_owner(owner, |_, _| ()).await);
        }
        network
    }

    /// Restarts `OWNER`, which rebuilds and republishes its views through `interceptor`.
    pub async fn corrupt_owner(&mut self, interceptor: impl Interceptor + 'static) {
        self.restart_owner(|_, options| options.interceptor = Some(Arc::new(interceptor))).await;
    }

    pub async fn restart_owner(&mut self, edit: impl FnOnce(&mut OwnerConfig, &mut OwnerOptions)) {
        self.owners[OWNER.index()].shutdown().await;
        self.owners[OWNER.index()] = self.start_owner(OWNER, edit).await;
    }

    pub async fn append_rows(&self, owner: OwnerId, row_count: usize) {
        let handle = &self.owners[owner.index()];
        let rows = self
            .dataset
            .owner(owner)
            .generate_appended_rows(handle.get_status().stored_row_count, row_count);
        wait_for(handle.append_rows(rows)).await.unwrap();
    }

    /// Declares an on-demand view, and waits until `OWNER` has published it.
    pub async fn declare_view(&self, definition: ViewDefinition) -> ViewId {
        let action =
            Action::DeclareView { definition: definition.clone(), estimated_cell_count: 100 };
        self.session.submit_action(action).await.unwrap();
        let view = self
            .session
            .sync()
            .await
            .unwrap()
            .catalog()
            .find_view(&definition)
            .unwrap()
            .view
            .clone();
        self.wait_for_record(|record| record.has_view(&view)).await;
        view.id
    }

    pub fn create_auditor(&self, options: AuditOptions) -> Auditor {
        let options = AuditOptions {
            bytes_per_second: 100_000_000.try_into().unwrap(),
            cpu_percent: 400.try_into().unwrap(),
            ..options
        };
        Auditor::new(self.session.clone(), options, Baselines::default())
    }

    /// Returns the current record of `OWNER`.
    pub async fn get_record(&self) -> OwnerRecord {
        self.session.sync().await.unwrap().get_owner(OWNER).unwrap().clone()
    }

    pub async fn wait_for_record(&self, is_expected: impl Fn(&OwnerRecord) -> bool) {
        wait_for(async { while !is_expected(&self.get_record().await) {} }).await;
    }

    async fn start_owner(
        &self,
        owner: OwnerId,
        edit: impl FnOnce(&mut OwnerConfig, &mut OwnerOptions),
    ) -> OwnerHandle {
        let (key_file, directory) =
            (write_key(&self.directory, "owner", owner.0), self.directory.path());
        let data_directory = directory.join(format!("owner-{owner}"));
        let mut config = OwnerConfig::new(
            owner,
            key_file,
            directory.join("trust.toml"),
            data_directory,
            self.endpoints.clone(),
        );
        let history = Arc::new(self.dataset.owner(owner));
        let mut options =
            OwnerOptions { history: Some(history), control_socket: false, ..Default::default() };
        edit(&mut config, &mut options);
        let handle = start_owner(config, options).await.unwrap();
        wait_for(handle.wait_until_ready()).await.unwrap();
        handle
    }
}

fn write_key(directory: &TempDir, role: &str, index: u32) -> PathBuf {
    let path = directory.path().join(format!("{role}-{index}.key"));
    write_secret_key(&path, &derive_key(role, index)).unwrap();
    path
}
