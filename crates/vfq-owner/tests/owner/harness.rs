//! A network with one enrolled owner, seeded rows, and a check of answers against those rows.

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
use vfq_core::entry::{Action, Genesis, Role, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{CellCodec, Cells, Partition, RowGrouping, RowScan};
use vfq_core::schema::find_attribute;
use vfq_core::state::{Catalog, OwnerRecord};
use vfq_core::value::Value;
pub use vfq_files::fixtures::copy_directory;
use vfq_files::{write_secret_key, write_toml};
use vfq_net::{Endpoint, Listener};
use vfq_owner::{
    ContentHasher, OwnerConfig, OwnerError, OwnerHandle, OwnerOptions, Publication, WorkerPool,
    start_owner,
};
use vfq_protocol::proofs::MissingReason;
use vfq_replica::testing::{TestRegistry, build_versioned_genesis, derive_key};
use vfq_rows::{Column, RowBatch};
use vfq_verify::Trust;

use crate::coordinator::{Coordinators, ScanResult, WriteHandling};
use crate::restore::define_integer;

pub const OWNER: OwnerId = OwnerId(0);
pub const TIMEOUT: Duration = Duration::from_secs(120);

static WORKERS: LazyLock<Arc<WorkerPool>> = LazyLock::new(|| WorkerPool::new(4));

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
        Self::from_genesis(build_versioned_genesis(1, format_version))
    }

    pub fn from_genesis(mut genesis: Genesis) -> Self {
        let network_id = genesis.network();
        let (mut listeners, mut endpoints) = (Vec::new(), Vec::new());
        for (index, member) in (0..).zip(&mut genesis.members[2..4]) {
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

    pub fn set_write_handling(&self, handling: WriteHandling) {
        *self.coordinators.write_handling.lock() = [handling; 2];
    }

    /// Submits `action` as the steward.
    pub fn submit_action(&self, action: Action) {
        let key = derive_key("steward", 0);
        self.coordinators.update_registry(|registry| registry.submit_action(action, &key)).unwrap();
    }

    /// Requests the cells by sex in a round, once the owner is connected and serving.
    pub async fn request_cells(&self, version: u64) -> ScanResult {
        self.request_result(version, &encode(&group_by(&[SEX]))).await
    }

    pub async fn request_result(&self, version: u64, scan: &[u8]) -> ScanResult {
        await_with_timeout(async {
            loop {
                match self.coordinators.request_result(version, scan).await {
                    Err(MissingReason::Offline) => sleep_between_polls().await,
                    result => return result,
                }
            }
        })
        .await
    }

    /// Asserts that rounds and a row proof at the logged root have exactly the rows of `batches`.
    pub async fn assert_committed_rows(&self, batches: &[RowBatch]) {
        let record = self.get_record();
        let root = record.current_root().unwrap();
        assert_eq!(root.row_count, count_rows(batches));
        let held = record.attributes.iter().take(root.attribute_count as usize);
        let announced = held.map(|announced| vec![announced.attribute]);
        for attributes in [vec![DIAGNOSIS_CODE], vec![AGE, SEX]].into_iter().chain(announced) {
            let scan = group_by(&attributes);
            let cells = self.request_result(root.version, &encode(&scan)).await.unwrap();
            self.assert_cells(&scan, &cells, batches);
        }
        self.assert_proved_rows(root, batches).await;
    }

    /// Asserts that `encoded_cells` are the result of `scan` on `batches`, and returns that.
    pub fn assert_cells(
        &self,
        scan: &RowScan,
        encoded_cells: &[u8],
        batches: &[RowBatch],
    ) -> Cells {
        let mut expected = Cells::new();
        batches.iter().for_each(|batch| batch.add_to_cells(scan, &mut expected));
        let codec = CellCodec::new(scan, self.get_catalog().attributes()).unwrap();
        assert_eq!(
            codec.decode_cells(encoded_cells, u32::MAX.into()).unwrap(),
            expected,
            "{scan:?}"
        );
        expected
    }

    /// Logs the announcement of an integer attribute, which the owner then adds to a new root.
    pub fn log_announcement(&self, name: &str) -> AttributeId {
        let write = Write::sign_announcement(
            OWNER,
            define_integer(name),
            self.get_catalog().network(),
            &derive_key("owner", OWNER.0),
        );
        self.coordinators.update_registry(|registry| registry.submit(&write)).unwrap();
        find_attribute(self.get_catalog().attributes(), name).unwrap()
    }

    pub async fn wait_for_attribute(&self, id: AttributeId) {
        wait_until(|| self.get_record().has_attribute(id)).await;
    }
}

pub fn build_options() -> OwnerOptions {
    // A periodic sync would open the FIFOs of some tests, and renumber the disk operations of others.
    OwnerOptions {
        workers: Some(WORKERS.clone()),
        query_log_sync_interval: Duration::from_hours(24),
        ..OwnerOptions::default()
    }
}

/// Returns the scan that counts and sums all rows by `attributes`.
pub fn group_by(attributes: &[AttributeId]) -> RowScan {
    let partition = Partition::Level(Level::Exact);
    let groups =
        attributes.iter().map(|&attribute| RowGrouping { attribute, partition: partition.clone() });
    RowScan {
        filter: Predicate::TRUE,
        groups: groups.collect(),
        measures: vec![DISPENSE_AMOUNT],
        patients: None,
    }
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

pub async fn sleep_between_polls() {
    tokio::time::sleep(Duration::from_millis(5)).await;
}
