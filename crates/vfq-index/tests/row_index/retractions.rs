//! Compares the index after seeded appends and retractions with a scan of the live rows.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

use rand::seq::IteratorRandom;
use vfq_index::BatchVisitor;

use super::*;

/// A fixture whose `batches` are the live rows of `rows`.
pub struct History {
    pub fixture: Fixture,
    /// One batch for each appended row.
    rows: Vec<RowBatch>,
    live_rows: BTreeSet<u64>,
}

impl History {
    pub fn new(seed: u64) -> Self {
        Self { fixture: Fixture::new(seed), rows: Vec::new(), live_rows: BTreeSet::new() }
    }

    /// Appends rows, and retracts random ones from `first_row` on, which can be among the appended.
    /// Returns the number of earlier rows that were indexed again.
    pub fn apply_update(
        &mut self,
        appended_count: usize,
        first_row: u64,
        retracted_count: usize,
    ) -> u64 {
        let (generator, old_end) = (&mut self.fixture.generator, self.rows.len() as u64);
        let batch = generator.generate_rows(appended_count);
        self.rows.extend((0..appended_count).map(|index| batch.slice(index..index + 1)));
        self.live_rows.extend(old_end..self.rows.len() as u64);
        let candidates = self.live_rows.range(first_row..).copied();
        let mut retracted = candidates.choose_multiple(&mut generator.rng, retracted_count);
        retracted.sort_unstable();
        retracted.iter().for_each(|row| _ = self.live_rows.remove(row));

        let rebuilt_count = Cell::new(0);
        let read_rows = |rows: &[u64], visit: BatchVisitor| {
            rows.iter().for_each(|&row| visit(&self.rows[row as usize]));
            Ok::<_, Infallible>(())
        };
        let read_live_rows = |rows: Range<u64>, visit: BatchVisitor| {
            rebuilt_count.update(|count| count + old_end.min(rows.end).saturating_sub(rows.start));
            read_rows(&Vec::from_iter(self.live_rows.range(rows).copied()), visit)
        };
        let Ok(index) = self.fixture.index.retract(&retracted, read_rows, read_live_rows);
        let Ok(index) =
            index.extend(&self.fixture.generator.schema, self.rows.len() as u64, read_live_rows);
        assert_eq!(index.row_count(), self.live_rows.len() as u64);
        self.fixture.index = index;
        self.fixture.batches =
            self.live_rows.iter().map(|&row| self.rows[row as usize].clone()).collect();
        rebuilt_count.get()
    }
}

#[test]
fn random_scans_match_after_each_retraction() {
    let mut nonempty_count = 0;
    for mut history in list_seeds(12).map(History::new) {
        for appended_counts in [[30, 700, 9_000], [0, 1, 250], [0, 5, 250], [0, 64, 3_000]] {
            let (generator, end_row) = (&mut history.fixture.generator, history.rows.len() as u64);
            let appended_count = generator.choose(&appended_counts);
            let first_row = generator.choose(&[0, 0, end_row.saturating_sub(100)]);
            let retracted_count = generator.choose(&[0, 1, 12, 300, 2_500]);
            history.apply_update(appended_count, first_row, retracted_count);
            nonempty_count += history.fixture.check_random_scans(12);
        }
    }
    assert!(nonempty_count > 150, "{nonempty_count}");
}

#[test]
fn rebuilds_only_the_segment_with_4096_retractions() {
    let mut history = History::new(3);
    history.apply_update(20_000, 0, 0);
    assert_eq!(history.apply_update(0, 0, 4_095), 0);
    assert_eq!(history.apply_update(100, 20_000, 0) + history.apply_update(0, 20_000, 10), 0);
    assert!(history.fixture.check_random_scans(10) > 0);
    assert_eq!(history.apply_update(0, 0, 20), 20_000);
    assert!(history.fixture.check_random_scans(10) > 0);
}

#[test]
fn rebuilds_a_large_segment_only_once_a_64th_is_retracted() {
    let read_rows = |row_count: u64, visit: BatchVisitor| {
        visit(&RowBatch { row_count: row_count as usize, ..RowBatch::default() });
        Ok(())
    };
    let index =
        RowIndex::default().extend(&[], 640_000, |rows, visit| read_rows(rows.end, visit)).unwrap();
    let retract = |count| {
        let read_retracted =
            |rows: &[u64], visit: BatchVisitor| read_rows(rows.len() as u64, visit);
        index
            .retract(&Vec::from_iter(0..count), read_retracted, |rows, _| Err(rows))
            .map(|index| index.row_count())
    };
    assert_eq!([9_999, 10_000].map(retract), [Ok(630_001), Err(0..640_000)]);
}

#[test]
fn emptied_groups_vanish_and_do_not_count_toward_the_limit() {
    for row_count in [300, 5_000] {
        let mut history = History::new(1);
        history.fixture.generator.set_values(
            DISPENSE_AMOUNT,
            0.0,
            (0..9_000).map(|index| index * 9_973),
        );
        let scan = RowScan { measures: vec![AGE], ..group_by(DISPENSE_AMOUNT, Level::Exact) };
        history.apply_update(300, 0, 0);
        history.apply_update(0, 0, 299);
        assert_eq!(history.fixture.check_scan(&scan), 1);
        history.apply_update(row_count, 0, 0);
        history.apply_update(0, 0, row_count + 1);
        assert_eq!(history.fixture.check_scan(&scan), 0);
        history.apply_update(1, 0, 0);
        assert_eq!(history.fixture.check_scan(&scan), 1);
    }
}
