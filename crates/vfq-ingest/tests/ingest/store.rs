//! An in-memory owner that loads files as `vfq owner ingest` does.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;

use futures::executor::block_on;
use vfq_core::ids::AttributeId;
use vfq_ingest::overlap::{AmbiguityCause, EarlierFile, ProfileBuilder, RowScanner, find_overlap};
use vfq_ingest::{Identifiers, SourceBatch};

use crate::support::{open_reader, parse_options};

#[derive(Default)]
pub struct MemoryStore {
    pub files: Vec<EarlierFile>,
    /// Each batch with the index of its first row.
    pub batches: Vec<(u64, SourceBatch)>,
    row_count: u64,
}

struct Scanner<'a> {
    store: &'a MemoryStore,
    batches: Vec<SourceBatch>,
    identifiers: Option<Identifiers>,
}

impl MemoryStore {
    /// Returns the number of added rows.
    pub fn load_file(
        &mut self,
        input: impl AsRef<[u8]>,
        flags: &str,
    ) -> Result<usize, AmbiguityCause> {
        let options = parse_options(flags);
        let mut reader = open_reader(input.as_ref(), &options).unwrap();
        let batches = reader.by_ref().map(Result::unwrap).collect();
        let mut scanner =
            Scanner { store: self, batches, identifiers: reader.describe_identifiers() };
        let Ok(mut overlap) = block_on(find_overlap(&mut scanner, &self.files));
        let Scanner { batches, identifiers, .. } = scanner;
        let ambiguity = overlap.repetition.as_mut().and_then(|rows| rows.ambiguity.take());
        if let (Some(ambiguity), None) = (ambiguity, options.repeated_rows) {
            return Err(ambiguity.cause);
        }
        let (first_row, mut profile) = (self.row_count, ProfileBuilder::default());
        for mut batch in batches {
            profile.add_batch(&batch);
            overlap.repetition.iter_mut().for_each(|rows| rows.remove_rows(&mut batch));
            let start = self.row_count;
            self.row_count += batch.rows.row_count as u64;
            batch.identifier_hashes.clear();
            self.batches.push((start, batch));
        }
        if self.row_count > first_row {
            self.files.push(EarlierFile {
                name: String::new(),
                is_replaced: false,
                stored_rows: first_row..self.row_count,
                profile: profile.build(identifiers.as_ref()),
            });
        }
        Ok((self.row_count - first_row) as usize)
    }
}

/// Loads `earlier`, and returns the number of rows that `input` then adds.
pub fn load_after(
    earlier: impl AsRef<[u8]>,
    input: impl AsRef<[u8]>,
    flags: &str,
) -> Result<usize, AmbiguityCause> {
    let mut store = MemoryStore::default();
    store.load_file(earlier, flags).unwrap();
    store.load_file(input, flags)
}

impl RowScanner for Scanner<'_> {
    type Error = Infallible;

    async fn scan_file(
        &mut self,
        visit: impl FnMut(&SourceBatch),
    ) -> Result<Option<Identifiers>, Infallible> {
        self.batches.iter().for_each(visit);
        Ok(self.identifiers.clone())
    }

    async fn scan_stored_rows(
        &mut self,
        rows: Range<u64>,
        _attributes: &BTreeSet<AttributeId>,
        visit: impl FnMut(&SourceBatch),
    ) -> Result<(), Infallible> {
        let batches = self.store.batches.iter().filter(|(start, _)| rows.contains(start));
        batches.map(|(_, batch)| batch).for_each(visit);
        Ok(())
    }
}
