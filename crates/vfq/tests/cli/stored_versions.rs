//! Ties the versions of stored files to the network's format, which decides what they can hold.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use vfq_admin::Network;
use vfq_core::encoding::decode;
use vfq_core::format_version::FormatVersion;
use vfq_files::fixtures::get_fixture_path;
use vfq_files::record_log::{Framing, scan_bytes};
use walkdir::WalkDir;

use crate::deployment::Deployment;

/// Returns the version of each kind of file below `directory` that a recovery continues from. A
/// release takes content of these that it cannot decode for damage, or skips it.
fn read_versions(directory: &Path) -> BTreeMap<String, u32> {
    // A running server renames its temporary files.
    let entries = WalkDir::new(directory).into_iter().flatten();
    let read_version = |entry: walkdir::DirEntry| {
        let name = entry.file_name().to_str()?.to_owned();
        let read_bytes = || fs::read(entry.path()).unwrap();
        let version = match &*name {
            "raft.wal" | "copy.wal" => {
                decode(scan_bytes(&read_bytes(), Framing::Plain).next().unwrap().1).unwrap()
            }
            "log-copy.vfq" => read_bytes()[b"vfq-log-copy\n".len()].into(),
            _ => return None,
        };
        Some((name, version))
    };
    entries.filter_map(read_version).collect()
}

#[test]
fn files_that_hold_the_log_or_the_state_have_later_versions_than_in_earlier_networks() {
    let deployment = Deployment::start(FormatVersion::CURRENT);
    let current_versions = read_versions(&deployment.get_path(""));
    assert_eq!(current_versions.len(), 3, "{current_versions:?}");
    let mut compared_count = 0;
    for entry in fs::read_dir(get_fixture_path("")).unwrap() {
        let directory = entry.unwrap().path().join("cluster");
        let Ok(network) = Network::read(&directory.join("network.vfq")) else { continue };
        if network.genesis.body.format_version < FormatVersion::CURRENT {
            for (name, version) in read_versions(&directory) {
                assert!(current_versions[&name] > version, "{name} of {}", directory.display());
                compared_count += 1;
            }
        }
    }
    assert!(compared_count >= 4, "{compared_count}");
}
