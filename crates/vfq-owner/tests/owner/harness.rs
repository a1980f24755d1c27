//! A network with one enrolled owner, seeded rows, and a check of answers against those rows.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tokio::task::JoinSet;
use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SEX, SEXES, build_base_schema};
use vfq_core::encoding::encode;
use vfq_core::entry::{Action, Role};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{AttributeId, OwnerId, ViewId};
use vfq_core::keys::Signed;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::scan::{Grouping, Scan};
use vfq_core::state::{Catalog, OwnerRecord, StandingView};
use vfq_core::value::Value;
use vfq_core::view::{Dimension, View, ViewDefinition};
pub use vfq_files::fixtures::copy_directory;
use vfq_files::{write_secret_key, write_toml};
use vfq_net::{Endpoint, Listener};
use vfq_owner::{
    ContentHasher, OwnerConfig, OwnerError, OwnerHandle, OwnerOptions, Publication, WorkerPool,
    start_owner,
};
use vfq_protocol::proofs::MissingReason;
use vfq_replica::testing::{TestRegistry, build_genesis, derive_key};
use vfq_rows::{Column, RowBatch};
use vfq_verify::Trust;
use vfq_verify::proof::{ProofInput, ScanVerifier};

use crate::coordinator::{Coordinators, ProofResult, WriteHandling};

pub const OWNER: OwnerId = OwnerId(0);
/// The standing view by sex. Views 1 and 2 are by code, and by age and sex.
pub const SEX_VIEW: ViewId = ViewId(0);
pub const TIMEOUT: Duration = Duration::from_secs(120);

static WORKERS: LazyLock<Arc<WorkerPool>> = LazyLock::new(|| WorkerPool::new(4));

/// The count and the measure sums of each cell.
type Cells = BTreeMap<Vec<Value>, (u64, Vec<i128>)>;

pub struct Network {
    pub coordinators: Arc<Coordinators>,
    pub config: OwnerConfig,
    pub directory: TempDir,
    _tasks: JoinSet<()>,
}

impl Network {
    pub fn start() -> Self {
        Self::with_format_version(FormatVersion::CURRENT)
    }

    pub fn with_format_version(format_version: FormatVersion) -> Self {
        let mut genesis = build_genesis(1);
        genesis.format_version = format_version;
        let network_id = genesis.network();
        let dimension_lists = [&[SEX][..], &[DIAGNOSIS_CODE], &[AGE, SEX]];
        genesis.views = Vec::from_iter((0..).zip(dimension_lists).map(|(slot, attributes)| {
            StandingView { definition: define_view(attributes), slot, estimated_cell_count: 100 }
        }));
        let (mut listeners, mut endpoints) = (Vec::new(), Vec::new());
        for (index, member) in (0..).zip(&mut genesis.members[2..]) {
            let (socket, key) =
                (TcpListener::bind("127.0.0.1:0").unwrap(), derive_key("coordinator", index));
            let address = socket.local_addr().unwrap().to_string();
            member.body.role = Role::Coordinator { address: address.clone() };
            *member = Signed::sign(member.body.clone(), network_id, &derive_key("steward", 0));
            listeners.push(Listener::new(socket, &key, |_| Ok(())).unwrap());
            endpoints.push(Endpoint { address, public_key: key.public_key() });
        }
        let registry = TestRegistry::from_genesis(genesis);

        let directory = tempfile::tempdir().unwrap();
        let [key_file, trust_file, data_directory] =
            ["key", "trust.toml", "data"].map(|name| directory.path().join(name));
        write_secret_key(&key_file, &derive_key("owner", OWNER.0)).unwrap();
        write_toml(&trust_file, &Trust::from_catalog(registry.state().catalog())).unwrap();
        let config = OwnerConfig::new(OWNER, key_file, trust_file, data_directory, endpoints);

        let (coordinators, mut tasks) = (Coordinators::new(registry), JoinSet::new());
        for (index, listener) in listeners.into_iter().enumerate() {
            tasks.spawn(coordinators.clone().accept_owners(index, listener));
        }
        Self { coordinators, config, directory, _tasks: tasks }
    }

    pub async fn start_owner(&self) -> OwnerHandle {
        self.start_owner_with(build_options()).await
    }

    pub async fn start_owner_with(&self, options: OwnerOptions) -> OwnerHandle {
        start_owner(self.config.clone(), options).await.unwrap()
    }

    /// Starts an owner and loads `batches`.
    pub async fn start_loaded_owner(&self, batches: &[RowBatch]) -> OwnerHandle {
        let owner = self.start_owner().await;
        await_with_timeout(owner.wait_until_ready()).await.unwrap();
        for batch in batches {
            load_batch(&owner, batch).await.unwrap();
        }
        owner
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.config.data_directory.join(file_name)
    }

    pub fn get_record(&self) -> OwnerRecord {
        self.coordinators
            .read_registry(|registry| registry.state().get_owner(OWNER).unwrap().clone())
    }

    pub fn get_root(&self) -> OwnerRoot {
        self.get_record().current_root().unwrap().clone()
    }

    pub fn get_catalog(&self) -> Catalog {
        self.coordinators.read_registry(|registry| registry.state().catalog().clone())
    }

    pub fn get_view(&self, id: ViewId) -> Arc<View> {
        self.get_catalog().get_view(id).unwrap().view.clone()
    }

    pub fn set_write_handling(&self, handling: WriteHandling) {
        *self.coordinators.write_handling.lock() = [handling; 2];
    }

    /// Submits `action` as the steward.
    pub fn submit_action(&self, action: Action) {
        let key = derive_key("steward", 0);
        self.coordinators.update_registry(|registry| registry.submit_action(action, &key)).unwrap();
    }

    pub fn declare_view(&self, definition: ViewDefinition) -> Arc<View> {
        self.submit_action(Action::DeclareStandingView(StandingView {
            definition: definition.clone(),
            slot: 3,
            estimated_cell_count: 100,
        }));
        self.get_catalog().find_view(&definition).unwrap().view.clone()
    }

    pub async fn wait_for_view(&self, view: &View) {
        wait_until(|| self.get_record().has_view(view)).await;
    }

    /// Requests the proof of every cell of `view`, once the owner is connected and serving.
    pub async fn request_cells(&self, view: &View, version: u64) -> ProofResult {
        self.request_proof(version, &encode(&build_full_scan(view))).await
    }

    pub async fn request_proof(&self, version: u64, scan: &[u8]) -> ProofResult {
        await_with_timeout(async {
            loop {
                match self.coordinators.request_proof(version, scan).await {
                    Err(MissingReason::Offline) => sleep_between_polls().await,
                    result => return result,
                }
            }
        })
        .await
    }

    /// Asserts that the logged root, in every view that it holds, commits to exactly `batches`.
    pub async fn assert_committed_rows(&self, batches: &[RowBatch]) {
        let (record, catalog) = (self.get_record(), self.get_catalog());
        let root = record.current_root().unwrap();
        assert_eq!(root.row_count, count_rows(batches));
        assert!(record.has_view(&self.get_view(SEX_VIEW)));
        for view in
            catalog.views().iter().map(|entry| &entry.view).filter(|view| record.has_view(view))
        {
            self.assert_view_rows(view, root, batches).await;
        }
    }

    pub async fn assert_view_rows(&self, view: &Arc<View>, root: &OwnerRoot, batches: &[RowBatch]) {
        let proof = self.request_cells(view, root.version).await.unwrap();
        assert_proof_rows(view, root, &proof, batches);
    }
}

/// Asserts that `proof` shows the cells of `batches` to be all cells of `view` under `root`.
pub fn assert_proof_rows(view: &Arc<View>, root: &OwnerRoot, proof: &[u8], batches: &[RowBatch]) {
    let mut verifier = ScanVerifier::new(view, &build_full_scan(view)).unwrap();
    assert_eq!(verifier.verify_batch(&[ProofInput { root, partition: 0, proof }]), [Ok(())]);
    let cells = verifier.finish().into_iter().map(|(key, aggregate)| {
        (key.values, (aggregate.count, aggregate.measures.iter().map(|total| total.sum).collect()))
    });
    assert_eq!(cells.collect::<Cells>(), scan_rows(&view.definition, batches), "view {}", view.id);
}

pub fn build_options() -> OwnerOptions {
    OwnerOptions { workers: Some(WORKERS.clone()), ..OwnerOptions::default() }
}

pub fn define_view(attributes: &[AttributeId]) -> ViewDefinition {
    let dimensions = attributes.iter().map(|&id| Dimension::new(id, Level::Exact)).collect();
    ViewDefinition { dimensions, measures: vec![DISPENSE_AMOUNT], filter: Predicate::TRUE }
}

/// Returns batches of different sizes: batch `n` has `100 * (n + 1)` rows.
pub fn generate_batches<const COUNT: usize>() -> [RowBatch; COUNT] {
    std::array::from_fn(|index| generate_batch(100 * (index + 1)))
}

/// Returns rows that depend only on `row_count`.
pub fn generate_batch(row_count: usize) -> RowBatch {
    let (mut random, schema) = (ChaCha8Rng::seed_from_u64(row_count as u64), build_base_schema());
    let mut generate_value = |attribute| match attribute {
        _ if random.random_ratio(1, 10) => Value::Null,
        DIAGNOSIS_CODE => {
            format!("E{:02}.{}", random.random_range(0..50), random.random_range(0..10))
                .as_str()
                .into()
        }
        SEX => Value::from(*SEXES.choose(&mut random).unwrap()),
        AGE => random.random_range(0..=110).into(),
        _ => random.random_range(-100_000..100_000).into(),
    };
    let columns = [DIAGNOSIS_CODE, DISPENSE_AMOUNT, AGE, SEX].map(|id| {
        let values = (0..row_count).map(|_| generate_value(id));
        (id, Column::from_values(&schema[id.index()].value_type, values))
    });
    RowBatch { row_count, columns: columns.into() }
}

/// Loads `batch` as `vfq owner ingest` loads a file: identified by its content.
pub async fn load_batch(owner: &OwnerHandle, batch: &RowBatch) -> Result<Publication, OwnerError> {
    let id = ContentHasher::new(encode(batch).as_slice()).finish().unwrap();
    await_with_timeout(owner.append_rows_once(id, batch.clone())).await
}

/// Loads `batch` and stops waiting for its publication once `condition` holds.
pub async fn load_batch_until(owner: &OwnerHandle, batch: &RowBatch, condition: impl Fn() -> bool) {
    tokio::select! {
        result = load_batch(owner, batch) => panic!("the load ended with {result:?}"),
        () = wait_until(condition) => {}
    }
}

pub fn count_rows(batches: &[RowBatch]) -> u64 {
    batches.iter().map(|batch| batch.row_count as u64).sum()
}

/// Writes in place, so that a running owner never reads a truncated file.
pub fn flip_bit(path: &Path, offset: u64) {
    let byte = fs::read(path).unwrap()[offset as usize] ^ 0x10;
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[byte], offset).unwrap();
}

pub fn read_file_length(path: &Path) -> u64 {
    path.metadata().map_or(0, |metadata| metadata.len())
}

pub async fn await_with_timeout<F: Future>(future: F) -> F::Output {
    tokio::time::timeout(TIMEOUT, future).await.expect("the operation timed out")
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    await_with_timeout(async {
        while !condition() {
            sleep_between_polls().await;
        }
    })
    .await;
}

async fn sleep_between_polls() {
    tokio::time::sleep(Duration::from_millis(5)).await;
}

fn build_full_scan(view: &View) -> Scan {
    let dimensions = (0..).zip(&view.definition.dimensions);
    let groups =
        dimensions.map(|(index, dimension)| Grouping { dimension: index, level: dimension.level });
    Scan { view: view.id, filter: Predicate::TRUE, groups: groups.collect() }
}

fn scan_rows(definition: &ViewDefinition, batches: &[RowBatch]) -> Cells {
    let mut cells = Cells::new();
    for (batch, row_index) in
        batches.iter().flat_map(|batch| (0..batch.row_count).map(move |index| (batch, index)))
    {
        let get_value = |attribute| batch.get_value(attribute, row_index);
        if !definition.filter.evaluate(&|attribute, set| set.contains(&get_value(attribute))) {
            continue;
        }
        let key = definition
            .dimensions
            .iter()
            .map(|dimension| dimension.level.apply(&get_value(dimension.attribute)));
        let (count, sums) =
            cells.entry(key.collect()).or_insert((0, vec![0; definition.measures.len()]));
        *count += 1;
        for (sum, &measure) in sums.iter_mut().zip(&definition.measures) {
            *sum += i128::from(get_value(measure).as_integer().unwrap_or(0));
        }
    }
    cells
}
