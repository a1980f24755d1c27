//! Searches for the order in which the rows of two growing files were loaded, given only the last
//! root. Copy this file to `crates/vfq-owner/examples` to run it.
#![allow(dead_code)]

#[path = "../src/row_log.rs"]
mod row_log;

use std::ops::Range;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use row_log::{RowHasher, RowLogRange};
use vfq_core::base_schema::AGE;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_replica::testing::{build_genesis, derive_key};
use vfq_row_proof::{Layout, SegmentSummary};
use vfq_rows::{Column, RowBatch};

const TIMEOUT: Duration = Duration::from_secs(1);
const CASE_COUNT: u64 = 10;

struct Search {
    hasher: RowHasher,
    files: [RowBatch; 2],
    logged_root: Hash,
    /// The rows at which a load may end. `None` allows every row.
    boundaries: Option<Vec<u64>>,
    deadline: Instant,
}

impl Search {
    /// Returns whether some order of the rows after `offsets`, starting with `file`, gives the root.
    fn find_order(&self, mut log: RowLogRange, mut offsets: [usize; 2], file: usize) -> bool {
        let rows = &self.files[file];
        if offsets[1 - file] == self.files[1 - file].row_count {
            log.append_batch(&self.hasher, &rows.slice(offsets[file]..rows.row_count));
            return log.root() == self.logged_root;
        }
        while Instant::now() < self.deadline {
            let end = log.rows().end;
            let next = self.boundaries.iter().flatten().find(|&&row| row > end);
            let step = next.map_or(1, |row| (row - end) as usize);
            if offsets[file] + step > rows.row_count {
                break;
            }
            log.append_batch(&self.hasher, &rows.slice(offsets[file]..offsets[file] + step));
            offsets[file] += step;
            if self.find_order(log.clone(), offsets, 1 - file) {
                return true;
            }
        }
        false
    }
}

/// Returns whether the search at segment boundaries, and that at every row, restores the lost days.
fn run_case(seed: u64, daily_row_counts: Range<usize>, lost_day_count: usize) -> [bool; 2] {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let hasher = RowHasher::new(&derive_key("owner", 0), build_genesis(0).network(), OwnerId(0));
    let create_batch = |ages: Vec<i64>| RowBatch {
        row_count: ages.len(),
        columns: [(AGE, Column::Integers(ages))].into(),
    };
    let (mut layout, mut log) = (Layout::default(), RowLogRange::empty(0));
    let (mut backup, mut files) = (log.clone(), [Vec::new(), Vec::new()]);
    let create_segment =
        |row_count| SegmentSummary { row_count, column_groups: vec![0], digest: Hash::ZERO };
    let backup_day = random.random_range(30..130);
    for day in 0..backup_day + lost_day_count {
        for file in &mut files {
            if let Some(merged) = layout.find_due_merge() {
                let sizes = layout.segments[merged.clone()].iter().map(|segment| segment.row_count);
                let segment = create_segment(sizes.sum());
                layout.segments.splice(merged, [segment]);
            }
            let row_count = random.random_range(daily_row_counts.clone());
            let ages = Vec::from_iter((0..row_count).map(|_| random.random_range(0..100)));
            layout.segments.push(create_segment(row_count as u64));
            log.append_batch(&hasher, &create_batch(ages.clone()));
            if day < backup_day { backup = log.clone() } else { file.extend(ages) }
        }
    }
    let ends = layout.list_ranges().into_iter().map(|rows| rows.end).collect();
    [Some(ends), None].map(|boundaries| {
        let (files, deadline) = (files.clone().map(create_batch), Instant::now() + TIMEOUT);
        let search = Search { hasher, files, logged_root: log.root(), boundaries, deadline };
        search.find_order(backup.clone(), [0, 0], 0)
    })
}

fn main() {
    // The search at every row recurses once for each row.
    std::thread::Builder::new().stack_size(1 << 30).spawn(print_results).unwrap().join().unwrap();
}

fn print_results() {
    println!("rows per load, lost days, cases of {CASE_COUNT} restored by [segments, every row]");
    for daily_row_counts in [50..150, 2_000..6_000] {
        for lost_day_count in [2, 7, 30] {
            let results = (0..CASE_COUNT)
                .map(|seed| run_case(seed, daily_row_counts.clone(), lost_day_count));
            let results = Vec::from_iter(results);
            let counts = [0, 1].map(|index| results.iter().filter(|result| result[index]).count());
            println!("{daily_row_counts:?}, {lost_day_count}, {counts:?}");
        }
    }
}
