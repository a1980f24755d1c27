//! An in-memory owner that loads files as `vfq owner ingest` does.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::path::Path;

use futures::executor::block_on;
use tempfile::TempDir;
use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;
use vfq_ingest::repeats::{
    Declarations, EarlierLoad, FileLoad, FileProfile, History, LoadError, append_new_rows,
};
use vfq_ingest::{FileColumns, FingerprintKey, IngestError, IngestOptions, RowReader, SourceBatch};
use vfq_owner::{ContentHasher, LoadId};
use vfq_rows::RowBatch;

use crate::support::{list_attributes, parse_options};

pub struct MemoryOwner {
    pub key: FingerprintKey,
    pub loads: Vec<(EarlierLoad, LoadId)>,
    /// The index of each batch's first row, its rows and their hashes.
    pub batches: Vec<(u64, RowBatch, Vec<u64>)>,
    pub directory: TempDir,
    pub has_space: bool,
    /// The path of the next file.
    pub file_name: &'static str,
    pub is_action_saved: bool,
    pub has_load_id: bool,
    /// The number of stored loads and batches that have been read.
    pub read_count: usize,
}

struct Load<'a> {
    owner: &'a mut MemoryOwner,
    input: &'a [u8],
    options: IngestOptions,
    attributes: Vec<(AttributeId, Attribute)>,
    appended: Vec<(RowBatch, Vec<u64>)>,
}

impl MemoryOwner {
    pub fn new() -> Self {
        Self {
            key: FingerprintKey([7; _]),
            loads: Vec::new(),
            batches: Vec::new(),
            directory: TempDir::new().unwrap(),
            has_space: true,
            file_name: "export.csv",
            is_action_saved: false,
            has_load_id: false,
            read_count: 0,
        }
    }

    /// Returns an owner that has loaded `input`.
    #[track_caller]
    pub fn with_file(input: impl AsRef<[u8]>, flags: &str) -> Self {
        let mut owner = Self::new();
        owner.load_file(input, flags).unwrap();
        owner
    }

    /// Returns the number of added rows, or the error message.
    pub fn load_file(&mut self, input: impl AsRef<[u8]>, flags: &str) -> Result<u64, String> {
        let (input, options) = (input.as_ref(), &parse_options(flags));
        let Self { file_name: name, is_action_saved, key, .. } = *self;
        let declarations = Declarations {
            name,
            options,
            is_action_saved,
            key,
            has_load_id: self.has_load_id,
            max_added_row_count: usize::MAX,
        };
        let mut load = Load {
            owner: self,
            input,
            options: options.clone(),
            attributes: list_attributes(),
            appended: Vec::new(),
        };
        let summary = match block_on(append_new_rows(&mut load, &declarations)) {
            Ok(appended) => appended.profile.encode(),
            Err(LoadError::Access(error)) => return Err(error.to_string()),
            Err(LoadError::Refused(refusal)) => return Err(refusal.to_string()),
            Err(LoadError::DamagedIndex(error)) => panic!("{error}"),
        };
        let appended = load.appended;
        let (first_row, previous_digest) =
            self.loads.last().map_or((0, 0), |(load, _)| (load.rows.end, load.history_digest));
        let mut rows = first_row..first_row;
        for (batch, hashes) in appended {
            let start = rows.end;
            rows.end += batch.row_count as u64;
            self.batches.push((start, batch, hashes));
        }
        let row_count = rows.end - rows.start;
        if row_count > 0 {
            let mut hasher = DefaultHasher::new();
            (previous_digest, &summary).hash(&mut hasher);
            let profile = Some(FileProfile::decode(&summary).unwrap());
            let load = EarlierLoad {
                name: name.into(),
                rows,
                profile,
                history_digest: hasher.finish(),
                may_lack_rows: false,
            };
            self.loads.push((load, ContentHasher::new(input).finish().unwrap()));
        }
        Ok(row_count)
    }

    /// Returns `flags` with the code for `action` that the refusal of `input` prints.
    #[track_caller]
    pub fn add_code(&mut self, input: impl AsRef<[u8]>, flags: &str, action: &str) -> String {
        let message = self.load_file(input, flags).unwrap_err();
        let start = message.find(&format!("--uncertain-rows {action}-")).expect(&message);
        format!("{flags} {}", message[start..].split('.').next().unwrap())
    }

    #[track_caller]
    pub fn assert_refusal(
        &mut self,
        input: impl AsRef<[u8]>,
        flags: &str,
        expected_parts: &[&str],
    ) {
        let message = self.load_file(input, flags).unwrap_err();
        assert!(expected_parts.iter().all(|part| message.contains(part)), "{message}");
    }
}

impl Load<'_> {
    fn read_file(&self) -> Result<(Vec<SourceBatch>, FileColumns), IngestError> {
        let mut reader =
            RowReader::from_stream(self.input, &self.attributes, &self.options, self.owner.key)?;
        Ok((reader.by_ref().collect::<Result<_, _>>()?, reader.describe_columns()))
    }

    fn get_loads_from(&self, row_index: u64) -> &[(EarlierLoad, LoadId)] {
        &self.owner.loads
            [self.owner.loads.partition_point(|(load, _)| load.rows.end <= row_index)..]
    }
}

impl History for Load<'_> {
    type Error = IngestError;

    fn attributes(&self) -> &[(AttributeId, Attribute)] {
        &self.attributes
    }

    fn index_directory(&self) -> &Path {
        self.owner.directory.path()
    }

    fn has_space_for(&self, _size_bytes: u64) -> bool {
        self.owner.has_space
    }

    async fn list_loads(&mut self, row_index: u64) -> Result<Vec<EarlierLoad>, IngestError> {
        self.owner.read_count += self.get_loads_from(row_index).len();
        Ok(self.get_loads_from(row_index).iter().map(|(load, _)| load.clone()).collect())
    }

    async fn describe_loads(
        &mut self,
        row_indexes: &[u64],
    ) -> Result<Vec<Option<EarlierLoad>>, IngestError> {
        self.owner.read_count += row_indexes.len();
        let loads = row_indexes.iter().map(|&row_index| self.get_loads_from(row_index).first());
        Ok(loads.map(|entry| entry.map(|(load, _)| load.clone())).collect())
    }

    async fn scan_rows(
        &mut self,
        rows: Range<u64>,
        attributes: &BTreeSet<AttributeId>,
        mut visit: impl FnMut(RowBatch, Vec<u64>),
    ) -> Result<(), IngestError> {
        for (first_row, batch, hashes) in &self.owner.batches {
            let [start, end] = [rows.start, rows.end]
                .map(|index| (index.saturating_sub(*first_row) as usize).min(batch.row_count));
            if start < end {
                self.owner.read_count += 1;
                let mut batch = batch.slice(start..end);
                batch.columns.retain(|id, _| attributes.contains(id));
                visit(batch, hashes[start..end].into());
            }
        }
        Ok(())
    }
}

impl FileLoad for Load<'_> {
    async fn scan_file(
        &mut self,
        visit: impl FnMut(&SourceBatch),
    ) -> Result<FileColumns, IngestError> {
        let (batches, columns) = self.read_file()?;
        batches.iter().for_each(visit);
        Ok(columns)
    }

    async fn try_scan_file(
        &mut self,
        visit: impl FnMut(&SourceBatch),
    ) -> Result<bool, IngestError> {
        Ok(self.scan_file(visit).await.is_ok())
    }

    fn set_options(&mut self, options: IngestOptions) {
        self.options = options;
    }

    async fn append_file(
        &mut self,
        select: impl FnMut(SourceBatch) -> (RowBatch, Vec<u64>),
    ) -> Result<FileColumns, IngestError> {
        let (batches, columns) = self.read_file()?;
        self.appended.extend(batches.into_iter().map(select));
        Ok(columns)
    }

    async fn starts_with_file(
        &mut self,
        earlier: &EarlierLoad,
        line_counts: Range<u64>,
    ) -> Result<bool, IngestError> {
        let content_id = self.get_loads_from(earlier.rows.start)[0].1;
        Ok(ContentHasher::new(self.input).has_prefix(content_id, line_counts)?)
    }
}
