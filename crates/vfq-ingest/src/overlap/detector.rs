//! Compares a file, in one pass, with the sketches of all earlier files.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use vfq_core::ids::AttributeId;
use vfq_core::rows::RowBatch;

use super::row_hash::{RunHasher, hash_rows};
use super::sketch::{FileSketch, Run, SketchBuilder};

/// In an independent file, a sampled row occurs exactly as often with a probability of about 1/e
/// at most, however few distinct rows there are. A sample scores 1 for each row that does and -2 for
/// each other row, and reaches this score by chance with a probability below 10^-6.
const MIN_CONCLUSIVE_SCORE: usize = 16;

/// The reason to believe that a file repeats an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// There is none.
    None,
    /// The file holds the earlier rows and others, but they have so few distinct values that this
    /// is often a coincidence.
    PossibleContainment,
    /// The file holds the earlier rows and others, but they are few and are not its first rows.
    ProbableContainment,
    /// The files have the same rows, but those have few distinct values.
    ProbableEquality,
    /// The files share more rows than chance explains.
    Conclusive,
}

/// Counts the rows and runs of a file that earlier sketches name.
pub struct OverlapDetector<'a> {
    earlier_sketches: Vec<&'a FileSketch>,
    builder: SketchBuilder,
    /// Rows are compared in the attributes of the earlier file, so that an export is still
    /// recognized after it has gained a column.
    counts_by_attributes: BTreeMap<&'a BTreeSet<AttributeId>, OccurrenceCounts>,
}

#[derive(Default)]
struct OccurrenceCounts {
    rows: FxHashMap<u64, u64>,
    runs: FxHashMap<u64, u64>,
    run_hasher: RunHasher,
}

impl<'a> OverlapDetector<'a> {
    /// Prepares the comparison with `earlier_sketches`.
    pub fn new(earlier_sketches: Vec<&'a FileSketch>) -> Self {
        let mut counts_by_attributes = BTreeMap::<_, OccurrenceCounts>::new();
        for sketch in &earlier_sketches {
            let counts = counts_by_attributes.entry(&sketch.attributes).or_default();
            counts.rows.extend(sketch.sample.keys().map(|&hash| (hash, 0)));
            counts.runs.extend(sketch.runs.map(|run| (run.hash, 0)));
        }
        Self { earlier_sketches, builder: SketchBuilder::default(), counts_by_attributes }
    }

    /// Adds the next rows of the file.
    pub fn add_batch(&mut self, batch: &RowBatch) {
        self.builder.add_batch(batch);
        for (attributes, counts) in &mut self.counts_by_attributes {
            for hash in hash_rows(batch, attributes) {
                counts.run_hasher.push_row(hash);
                let matches =
                    [counts.rows.get_mut(&hash), counts.runs.get_mut(&counts.run_hasher.hash)];
                matches.into_iter().flatten().for_each(|count| *count += 1);
            }
        }
    }

    /// Returns the file's sketch, and the evidence for each earlier sketch.
    pub fn finish(self) -> (FileSketch, Vec<Evidence>) {
        let sketch = self.builder.finish();
        let evidence = Vec::from_iter(self.earlier_sketches.iter().map(|earlier| {
            self.counts_by_attributes[&earlier.attributes].evaluate_evidence(earlier, &sketch)
        }));
        (sketch, evidence)
    }
}

impl OccurrenceCounts {
    fn evaluate_evidence(&self, earlier: &FileSketch, current: &FileSketch) -> Evidence {
        let contains_run = |run: &Run| self.runs[&run.hash] > 0;
        let equal_count =
            earlier.sample.iter().filter(|&(hash, count)| self.rows[hash] == *count).count();
        let unequal_count = earlier.sample.len() - equal_count;
        let is_subset =
            current.sample.iter().all(|(hash, count)| earlier.sample.get(hash) == Some(count));
        if equal_count >= MIN_CONCLUSIVE_SCORE + 2 * unequal_count
            || earlier.runs.iter().any(|run| run.is_distinctive && contains_run(run))
            || is_subset && current.is_distinctive()
        {
            Evidence::Conclusive
        } else if is_subset && current.row_count == earlier.row_count {
            Evidence::ProbableEquality
        } else if unequal_count == 0 && earlier.is_distinctive() {
            Evidence::ProbableContainment
        } else if unequal_count == 0 || earlier.runs.iter().all(contains_run) {
            Evidence::PossibleContainment
        } else {
            Evidence::None
        }
    }
}
