//! A network in the test's process, on loopback sockets, whose owners can be made dishonest.

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tempfile::TempDir;
use vfq_audit::{AuditOptions, Auditor};
use vfq_client::{
    Answer, ClientConfig, PROVE_NONE, QueryError, QueryOptions, Session, SessionOptions,
};
use vfq_coordinator::{Coordinator, CoordinatorConfig, CoordinatorOptions};
use vfq_core::encoding::encode;
use vfq_core::entry::{EvidenceSubject, Genesis, MemberEnrollment, Role, Write};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::row_scan::RowScan;
use vfq_core::state::OwnerRecord;
use vfq_files::{write_secret_key, write_toml};
use vfq_net::{Endpoint, Link, LinkError};
use vfq_owner::{Interceptor, OwnerConfig, OwnerHandle, OwnerOptions, WorkerPool, start_owner};
use vfq_protocol::row_proofs::{Priority, RowProofOutcome, RowProofRequest};
use vfq_protocol::{Request, RequestError, Response};
use vfq_registry::{
    Registry, RegistryConfig, RegistryListeners, RegistryOptions, create_usage_marker,
    write_genesis_file,
};
use vfq_replica::Rejection;
use vfq_replica::testing::{ORIGIN, build_genesis, derive_key};
use vfq_sim::data::{Dataset, DatasetConfig};
use vfq_verify::Trust;
use vfq_verify::fraud::{Claim, FraudProof};
use vfq_verify::row_proof::RowProof;

/// The rows that each owner starts with.
pub const ROW_COUNT: u64 = 2_000;
/// With this many owners, none needs a row proof for its size, and coverage survives one's exclusion.
pub const UNPROVED_OWNER_COUNT: u32 = 21;
pub const OWNER: OwnerId = OwnerId(0);
pub const CODE_SQL: &str = "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'A00.0'";
pub const GROUPED_SQL: &str =
    "SELECT payer, COUNT(*) FROM records WHERE diagnosis_code = 'A00.0' GROUP BY payer";

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Network {
    pub session: Session,
    pub owners: Vec<OwnerHandle>,
    pub genesis: Genesis,
    pub log_url: String,
    pub registry_endpoint: Endpoint,
    pub directory: TempDir,
    dataset: Dataset,
    endpoints: Vec<Endpoint>,
    workers: Arc<WorkerPool>,
    servers: (Registry, Vec<Coordinator>),
}

pub async fn wait_for<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test timed out")
}

/// Returns an answer of every owner, without row proofs.
pub async fn query_unproved(session: &Session, sql: &str) -> Answer {
    let options =
        QueryOptions { min_coverage: 1.0, max_unproved_share: PROVE_NONE, ..Default::default() };
    let query = async {
        loop {
            session.sync().await.unwrap();
            match session.query(sql, &options).await {
                Err(QueryError::Refused { .. }) => {}
                result => return result.unwrap(),
            }
        }
    };
    wait_for(query).await
}

impl Network {
    pub async fn start(owner_count: u32) -> Self {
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

        let mut genesis = build_genesis(owner_count);
        let (network, steward_key) = (genesis.network(), derive_key("steward", 0));
        genesis.key_set.body.keys.truncate(1);
        genesis.key_set = Signed::sign(genesis.key_set.body, network, &steward_key);
        for (member, Endpoint { address, .. }) in
            genesis.members[2..].iter_mut().zip(endpoints.clone())
        {
            member.body.role = Role::Coordinator { address };
            *member = Signed::sign(member.body.clone(), network, &steward_key);
        }
        let auditor = MemberEnrollment { role: Role::Auditor, ..genesis.members[0].body.clone() };
        genesis.members[0] = Signed::sign(auditor, network, &steward_key);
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
        create_usage_marker(&config.secret_key_file, network).unwrap();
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
        let session = Session::connect_with(&config, Default::default()).await.unwrap();
        let dataset = Dataset::new(DatasetConfig {
            min_rows: ROW_COUNT,
            max_rows: ROW_COUNT,
            ..Default::default()
        })
        .unwrap();
        let servers = (registry, coordinators);
        let mut network = Self {
            session,
            owners: Vec::new(),
            genesis,
            log_url,
            registry_endpoint: nodes[0].clone(),
            directory,
            dataset,
            endpoints,
            workers: WorkerPool::new(4),
            servers,
        };
        let owners = (0..owner_count).map(|owner| network.start_owner(OwnerId(owner), |_, _| ()));
        network.owners = join_all(owners).await;
        network
    }

    /// Restarts `OWNER`, which rebuilds its row index through `interceptor`.
    pub async fn corrupt_owner(&mut self, interceptor: impl Interceptor + 'static) {
        self.restart_owner(|_, options| options.interceptor = Some(Arc::new(interceptor))).await;
    }

    pub async fn restart_owner(&mut self, edit: impl FnOnce(&mut OwnerConfig, &mut OwnerOptions)) {
        self.owners[OWNER.index()].shutdown().await;
        self.owners[OWNER.index()] = self.start_owner(OWNER, edit).await;
        self.session.sync().await.unwrap();
    }

    pub async fn append_rows(&self, owner: OwnerId, row_count: usize) {
        let handle = &self.owners[owner.index()];
        let rows = self
            .dataset
            .owner(owner)
            .generate_appended_rows(handle.get_status().stored_row_count, row_count);
        wait_for(handle.append_rows(rows)).await.unwrap();
    }

    pub async fn connect_analyst(&self, index: u32, options: SessionOptions) -> Session {
        let mut config = ClientConfig::read(&self.directory.path().join("analyst.toml")).unwrap();
        config.key_file = write_key(&self.directory, "analyst", index);
        Session::connect_with(&config, options).await.unwrap()
    }

    /// Enrolls the analyst with `index`, which is the next after those of the genesis or of earlier calls.
    pub async fn enroll_analyst(&self, index: u32) {
        let (key, name) = (derive_key("analyst", index).public_key(), format!("analyst-{index}"));
        let enrollment = MemberEnrollment::new(MemberId(2 + index), key, &name, Role::Analyst);
        let enrollment =
            Signed::sign(enrollment, self.genesis.network(), &derive_key("steward", 0));
        // A coordinator returns the receipt once it has the write itself.
        for endpoint in self.endpoints.clone() {
            let link = Link::new(endpoint, derive_key("steward", 0), Default::default());
            link.call(Request::Submit(Write::EnrollMember(enrollment.clone()).into()))
                .await
                .unwrap();
        }
    }

    /// Waits until both coordinators have a serving connection of every owner.
    pub async fn wait_until_serving(&self) {
        let is_serving =
            |other: &Coordinator| other.get_status().serving_owner_count == self.owners.len();
        wait_for(async {
            while !self.servers.1.iter().all(is_serving) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        })
        .await;
    }

    /// Returns the claim of `OWNER` about the only scan of `sql`.
    pub async fn get_claim(&self, sql: &str) -> Claim {
        self.list_claims(&query_unproved(&self.session, sql).await).await.remove(0)
    }

    /// Returns the claims of `OWNER` in the recent `answer`.
    pub async fn list_claims(&self, answer: &Answer) -> Vec<Claim> {
        self.session.fetch_claims(&answer.to_committed().list_logged_cells(OWNER)).await
    }

    /// Returns the owner's row proof for the root and the scan of `claim`.
    pub async fn prove_claim(&self, claim: &Claim) -> RowProof {
        self.prove_scans(claim, std::slice::from_ref(claim.scan())).await
    }

    /// Returns the owner's row proof of `scans` at the root of `claim`.
    pub async fn prove_scans(&self, claim: &Claim, scans: &[RowScan]) -> RowProof {
        let link =
            Link::new(self.endpoints[0].clone(), derive_key("analyst", 1), Default::default());
        let targets = vec![claim.root.record_proof.record().get_root_id()];
        let request = RowProofRequest::new(scans, targets, Priority::Save);
        let fetch = async {
            loop {
                let mut responses = link.send_request(Request::ProveRows(request.clone()));
                while let Response::RowProof(_, outcome) =
                    responses.receive_response().await.unwrap()
                {
                    if let RowProofOutcome::Proof(reply, _) = outcome {
                        return RowProof { cells: reply.cells, argument: reply.proof };
                    }
                }
            }
        };
        wait_for(fetch).await
    }

    /// Asks the registry node to verify `proof` as one about `subject`, and expects it to refuse.
    pub async fn assert_evidence_is_invalid(&self, subject: EvidenceSubject, proof: &FraudProof) {
        let request = Request::VerifyFraud(subject.into(), encode(proof).into());
        let result = self.connect_to_registry().await.call_paced(&request).await;
        assert!(
            matches!(
                result,
                Err(LinkError::Request(RequestError::Rejected(Rejection::InvalidEvidence(_))))
            ),
            "{result:?}"
        );
    }

    /// Connects to the registry node with the key of a coordinator.
    pub async fn connect_to_registry(&self) -> Link {
        let key = derive_key("coordinator", 0);
        let link = Link::new(self.registry_endpoint.clone(), key, Default::default());
        wait_for(link.wait_until_connected()).await;
        link
    }

    pub fn create_auditor(&self) -> Auditor {
        Auditor::new(self.session.clone(), AuditOptions::for_foreground())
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
        let mut options = OwnerOptions {
            history: Some(history),
            workers: Some(self.workers.clone()),
            control_socket: false,
            ..Default::default()
        };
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
