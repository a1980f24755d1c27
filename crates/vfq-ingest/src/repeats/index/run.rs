//! A run: the sorted index entries of a range of rows, in one immutable file.
//!
//! The file holds pages of little-endian entries, a [`Footer`], and the footer's size as a `u64`.
//! It is not synced, since checksums reveal any loss and the rows can replace it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use vfq_files::FileFormat;

use crate::reading::ValueOptions;
use crate::repeats::profile::{FileProfile, Layout};
use crate::time_spelling::TimeSpelling;

pub const FILE_NAME_PREFIX: &str = "history-index-";
/// An entry's low bits are the offset of a segment in the run's rows. The others are a token's.
pub const OFFSET_MASK: u64 = (1 << 22) - 1;

const FORMAT: FileFormat = FileFormat { magic: b"vfq-history-index", version: 2 };
const PAGE_ENTRY_COUNT: usize = 512;
const ENTRY_SIZE_BYTES: usize = size_of::<u64>();

pub struct Run {
    pub footer: Footer,
    storage: Storage,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Footer {
    pub rows: Range<u64>,
    /// The history digest of the load that holds the last of `rows`.
    pub history_digest: u64,
    pub layouts: BTreeSet<Layout>,
    /// The source and the options of each load. Earlier releases recorded no options.
    pub value_options: BTreeSet<(String, Option<ValueOptions>)>,
    /// The source of each load, each of its spellings, and whether it declared a local zone. Only the
    /// format needs the last field.
    pub time_spellings: BTreeSet<(String, TimeSpelling, bool)>,
    pub entry_count: usize,
    /// The last entry and the CRC-32 of each page.
    pages: Vec<(u64, u32)>,
}

enum Storage {
    File(File),
    /// The pages of a run that has not been written.
    Memory(Vec<u8>),
}

/// Collects the entries of a run.
pub struct RunBuilder {
    pub footer: Footer,
    entries: Vec<u64>,
}

impl RunBuilder {
    pub fn new(first_row: u64) -> Self {
        let footer = Footer { rows: first_row..first_row, ..Footer::default() };
        Self { footer, entries: Vec::new() }
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Adds the `tokens` of the segment that starts at `first_row`.
    pub fn add_tokens(&mut self, first_row: u64, tokens: impl IntoIterator<Item = u64>) {
        let offset = first_row - self.footer.rows.start;
        assert!(offset <= OFFSET_MASK, "segment offset {offset} exceeds {OFFSET_MASK}");
        self.entries.extend(tokens.into_iter().map(|token| token & !OFFSET_MASK | offset));
    }

    /// Adds how the file of `profile` was read.
    pub fn add_reading(&mut self, FileProfile { layout, reading, .. }: &FileProfile) {
        let options = reading.as_ref().map(|reading| reading.options.clone());
        let has_local_zone = options.as_ref().is_some_and(ValueOptions::has_local_zone);
        self.footer.value_options.insert((layout.source.clone(), options));
        for &spelling in reading.iter().flat_map(|reading| &reading.time_spellings) {
            self.footer.time_spellings.insert((layout.source.clone(), spelling, has_local_zone));
        }
    }

    /// Adds the entries of the `previous` run. The rows of both must fit [`OFFSET_MASK`].
    pub fn prepend_run(&mut self, mut previous: Run) -> io::Result<()> {
        let offset = self.footer.rows.start - previous.footer.rows.start;
        self.entries.iter_mut().for_each(|entry| *entry += offset);
        for page_index in 0..previous.footer.pages.len() {
            self.entries.extend(previous.read_page(page_index)?);
        }
        self.footer.rows.start = previous.footer.rows.start;
        self.footer.layouts.append(&mut previous.footer.layouts);
        self.footer.value_options.append(&mut previous.footer.value_options);
        self.footer.time_spellings.append(&mut previous.footer.time_spellings);
        Ok(())
    }

    pub fn build(self) -> Run {
        let Self { mut footer, mut entries } = self;
        entries.par_sort_unstable();
        entries.dedup();
        let bytes = Vec::from_iter(entries.iter().flat_map(|entry| entry.to_le_bytes()));
        let checksums = bytes.chunks(PAGE_ENTRY_COUNT * ENTRY_SIZE_BYTES).map(crc32fast::hash);
        let last_entries = entries.chunks(PAGE_ENTRY_COUNT).map(|page| page[page.len() - 1]);
        (footer.entry_count, footer.pages) = (entries.len(), last_entries.zip(checksums).collect());
        Run { footer, storage: Storage::Memory(bytes) }
    }
}

impl Run {
    /// Returns `None` if the file at `path` cannot be read, or has no valid footer.
    pub fn open(path: &Path) -> Option<Self> {
        let file = File::open(path).ok()?;
        let mut size_field = [0; size_of::<u64>()];
        let footer_end = file.metadata().ok()?.len().checked_sub(size_field.len() as u64)?;
        file.read_exact_at(&mut size_field, footer_end).ok()?;
        let footer_start = footer_end.checked_sub(u64::from_le_bytes(size_field))?;
        let storage = Storage::File(file);
        let bytes = storage.read_bytes(footer_start as usize..footer_end as usize).ok()?;
        Some(Self { footer: FORMAT.decode(&bytes).ok()?, storage })
    }

    pub fn format_file_name(&self) -> String {
        format!("{FILE_NAME_PREFIX}{}-{}", self.footer.rows.start, self.footer.rows.end)
    }

    /// Moves the run from memory to `directory`, unless `has_space_for` its size is false or the
    /// write fails.
    pub fn save(&mut self, directory: &Path, has_space_for: impl Fn(u64) -> bool) {
        let Storage::Memory(pages) = &self.storage else { return };
        let footer = FORMAT.encode(&self.footer);
        let parts: [&[u8]; _] = [pages, &footer, &(footer.len() as u64).to_le_bytes()];
        if !has_space_for(parts.iter().map(|part| part.len() as u64).sum()) {
            return;
        }
        let path = directory.join(self.format_file_name());
        let file = File::options().read(true).write(true).create_new(true).mode(0o600).open(&path);
        let write_parts =
            |mut file: File| parts.iter().try_for_each(|part| file.write_all(part)).map(|()| file);
        match file.and_then(write_parts) {
            Ok(file) => self.storage = Storage::File(file),
            Err(_) => _ = fs::remove_file(path),
        }
    }

    /// Calls `visit` with an index into the sorted `tokens` and the first row of each segment that
    /// may have that token. No page is read twice, unless tokens share their high bits.
    pub fn find_tokens(&self, tokens: &[u64], mut visit: impl FnMut(usize, u64)) -> io::Result<()> {
        let Footer { rows, pages, .. } = &self.footer;
        let (mut first_page_index, mut loaded_page_index, mut page) = (0, None, Vec::new());
        for (token_index, token) in tokens.iter().enumerate() {
            let (min_entry, max_entry) = (token & !OFFSET_MASK, token | OFFSET_MASK);
            while pages.get(first_page_index).is_some_and(|&(last, _)| last < min_entry) {
                first_page_index += 1;
            }
            for (page_index, &(last_entry, _)) in pages.iter().enumerate().skip(first_page_index) {
                if loaded_page_index.replace(page_index) != Some(page_index) {
                    page = self.read_page(page_index)?;
                }
                let entries = &page[page.partition_point(|&entry| entry < min_entry)..];
                for entry in entries.iter().take_while(|&&entry| entry <= max_entry) {
                    visit(token_index, rows.start + (entry & OFFSET_MASK));
                }
                if last_entry > max_entry {
                    break;
                }
            }
        }
        Ok(())
    }

    fn read_page(&self, page_index: usize) -> io::Result<Vec<u64>> {
        let [start, end] = [page_index, page_index + 1].map(|index| {
            (index * PAGE_ENTRY_COUNT).min(self.footer.entry_count) * ENTRY_SIZE_BYTES
        });
        let bytes = self.storage.read_bytes(start..end)?;
        if crc32fast::hash(&bytes) != self.footer.pages[page_index].1 {
            let name = self.format_file_name();
            return Err(io::Error::other(format!("page {page_index} of {name} is damaged")));
        }
        Ok(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }
}

impl Storage {
    fn read_bytes(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        match self {
            Self::Memory(bytes) => Ok(bytes[range].to_vec()),
            Self::File(file) => {
                let mut bytes = vec![0; range.len()];
                file.read_exact_at(&mut bytes, range.start as u64).map(|()| bytes)
            }
        }
    }
}
