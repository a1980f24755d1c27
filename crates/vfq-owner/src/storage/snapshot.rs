//! Snapshots: the trees of one version, one record each, in the file `snapshot-VERSION`.
//!
//! A snapshot is used only if its trees hash to the signed root of its version.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::ViewId;
use vfq_core::root::OwnerRoot;
use vfq_core::state::Catalog;
use vfq_core::view::{View, ViewDefinition};
use vfq_files::FileError;
use vfq_files::disk::Disk;
use vfq_files::record_log::{RecordWriter, scan_records};
use vfq_tree::{ViewMap, ViewTree};

const FILE_NAME_PREFIX: &str = "snapshot-";
/// The name of a snapshot while it is being written.
pub const TEMPORARY_FILE_NAME: &str = "snapshot.tmp";

/// A view's definition. It is stored because a version keeps views that the catalog has dropped.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct StoredView {
    /// The registry's identifier.
    pub id: ViewId,
    slot: u8,
    definition: ViewDefinition,
}

#[derive(Serialize, Deserialize)]
struct TreeRecord<'a> {
    view: StoredView,
    #[serde(borrow, with = "serde_bytes")]
    tree: &'a [u8],
}

impl StoredView {
    /// Copies the definition of `view`.
    pub fn new(view: &View) -> Self {
        Self { id: view.id, slot: view.slot, definition: view.definition.clone() }
    }

    /// Resolves the definition, which was read from `path`.
    pub fn resolve(&self, catalog: &Catalog, path: &Path) -> Result<Arc<View>, FileError> {
        if let Some(record) = catalog.get_view(self.id) {
            return Ok(record.view.clone());
        }
        let view = View::new(self.id, self.slot, self.definition.clone(), catalog.attributes());
        view.map(Arc::new).map_err(|error| FileError::invalid(path, error))
    }
}

/// Returns the path of the snapshot of `version`.
pub fn get_snapshot_path(directory: &Path, version: u64) -> PathBuf {
    directory.join(format!("{FILE_NAME_PREFIX}{version}"))
}

/// Returns the versions that have a snapshot in `directory`.
pub fn list_snapshots(directory: &Path) -> Result<BTreeSet<u64>, FileError> {
    let mut versions = BTreeSet::new();
    for entry in fs::read_dir(directory).map_err(FileError::with_path(directory))? {
        let file_name = entry.map_err(FileError::with_path(directory))?.file_name();
        let digits = file_name.to_str().and_then(|name| name.strip_prefix(FILE_NAME_PREFIX));
        versions.extend(digits.and_then(|digits| digits.parse::<u64>().ok()));
    }
    Ok(versions)
}

/// Durably writes the snapshot of `version`. Only one call may run at a time.
pub fn write_snapshot(
    disk: Arc<dyn Disk>,
    directory: &Path,
    version: u64,
    views: &ViewMap,
) -> Result<(), FileError> {
    let mut writer = RecordWriter::open(disk, directory.join(TEMPORARY_FILE_NAME), 0)?;
    for tree in views.iter() {
        let record =
            TreeRecord { view: StoredView::new(tree.view()), tree: &tree.encode_snapshot() };
        writer.append(&encode(&record))?;
    }
    writer.rename(&get_snapshot_path(directory, version))
}

/// Reads the snapshot of the version with `root`.
pub fn read_snapshot(
    directory: &Path,
    root: &OwnerRoot,
    catalog: &Catalog,
) -> Result<ViewMap, FileError> {
    let path = get_snapshot_path(directory, root.version);
    let mut records = Vec::new();
    scan_records(&path, |_, payload| {
        let record: TreeRecord =
            decode(payload).map_err(|error| FileError::invalid(&path, error))?;
        records.push((record.view.resolve(catalog, &path)?, record.tree.to_vec()));
        Ok(())
    })?;
    // Trees differ greatly in size, so each is a job of its own.
    let trees = (records.into_par_iter().with_max_len(1))
        .map(|(view, bytes)| ViewTree::decode_snapshot(view, &bytes))
        .collect::<Result<Vec<_>, _>>();
    let views = ViewMap::from_iter(trees.map_err(|error| FileError::invalid(&path, error))?);
    if views.slot_hashes() != root.view_slots() {
        return Err(FileError::invalid(&path, "the trees do not hash to the signed root"));
    }
    Ok(views)
}
