//! The index bounds what a load reads, and no state of its files changes a result.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use crate::owner::MemoryOwner;
use crate::support::format_claims;

const FLAGS: [&str; 2] = ["--id-column claim_id", "--repeated-rows skip"];

fn format_file(claims: impl IntoIterator<Item = u64>) -> String {
    format_claims(&String::from_iter(
        claims.into_iter().map(|claim| format!("K{claim},02,{claim} ")),
    ))
}

/// Loads `claims` in files of five rows.
fn load_small_files(owner: &mut MemoryOwner, claims: Range<u64>, flags: &str) {
    for first_claim in claims.step_by(5) {
        assert_eq!(owner.load_file(format_file(first_claim..first_claim + 5), flags), Ok(5));
    }
}

fn list_index_files(owner: &MemoryOwner) -> Vec<PathBuf> {
    fs::read_dir(&owner.directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn load_reads_only_the_earlier_files_that_it_repeats() {
    for flags in FLAGS {
        let mut owner = MemoryOwner::new();
        load_small_files(&mut owner, 0..2_500, flags);
        owner.read_count = 0;
        assert_eq!(owner.load_file(format_file([9_000, 3, 1_234, 9_001]), flags), Ok(2));
        assert!(owner.read_count <= 20, "{} reads after 500 files", owner.read_count);
        assert!(list_index_files(&owner).len() <= 10);
    }
}

#[test]
fn finds_single_rows_in_every_segment_of_a_large_file() {
    for flags in FLAGS {
        let mut owner = MemoryOwner::with_file(format_file(0..140_000), flags);
        let input = format_file([139_999, 200_000, 0, 65_535, 65_536, 131_072]);
        assert_eq!(owner.load_file(input, flags), Ok(1));
        assert_eq!(owner.load_file(format_file((0..140_010).chain([200_000])), flags), Ok(10));
        assert_eq!(owner.load_file(format_file((0..140_020).rev()), flags), Ok(10));
    }
}

#[test]
fn damaged_missing_or_unwritable_index_changes_no_result() {
    let mut owner = MemoryOwner::new();
    load_small_files(&mut owner, 0..35, FLAGS[0]);
    let assert_repeated = |owner: &mut MemoryOwner| {
        assert_eq!(owner.load_file(format_file((0..35).rev()), FLAGS[0]), Ok(0))
    };
    assert_repeated(&mut owner);
    for offset in (0..600).step_by(7) {
        for path in list_index_files(&owner) {
            let mut bytes = fs::read(&path).unwrap();
            let index = offset % bytes.len();
            if offset % 3 == 0 {
                bytes.truncate(index)
            } else {
                bytes[index] ^= 0x80
            }
            fs::write(path, bytes).unwrap();
        }
        assert_repeated(&mut owner);
        assert!(!list_index_files(&owner).is_empty());
    }
    list_index_files(&owner).iter().try_for_each(fs::remove_file).unwrap();
    owner.has_space = false;
    assert_repeated(&mut owner);
    assert!(list_index_files(&owner).is_empty());
    owner.has_space = true;
    fs::remove_dir(&owner.directory).unwrap();
    assert_repeated(&mut owner);
}

#[test]
fn index_of_other_rows_is_not_used() {
    let [mut owner, other] = [0, 100].map(|first_claim| {
        let mut owner = MemoryOwner::new();
        load_small_files(&mut owner, first_claim..first_claim + 35, FLAGS[0]);
        owner
    });
    owner.directory = other.directory;
    assert_eq!(owner.load_file(format_file([101, 1, 2]), FLAGS[0]), Ok(1));
}
