//! Temporary storage that moves to an unnamed file when it outgrows its memory.

use std::borrow::Cow;
use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rayon::prelude::*;
use vfq_files::FileError;

use crate::format::key_entry::{KeyEntry, get_prefix};

/// The memory of one [`Scratch`].
const MAX_MEMORY_BYTES: usize = if cfg!(test) { 4 << 10 } else { 16 << 20 };
const PARTITION_BITS: u32 = if cfg!(test) { 3 } else { 10 };
/// With 50 million rows on each side of a join, a partition takes 8 MB of memory.
pub const PARTITION_COUNT: usize = 1 << PARTITION_BITS;
/// The most values in the partitions that are read at once. A key entry takes 96 bytes.
const MAX_PARALLEL_VALUES: u64 = 1 << 21;
/// The size at which a partition's buffer becomes a chunk.
const CHUNK_BYTES: usize = if cfg!(test) { 256 } else { 32 << 10 };

/// Holds byte strings until it is dropped.
pub struct Scratch {
    directory: PathBuf,
    state: Mutex<ScratchState>,
}

#[derive(Default)]
struct ScratchState {
    memory_bytes: usize,
    file: Option<Arc<File>>,
    file_length: u64,
}

pub enum Chunk {
    Memory(Vec<u8>),
    File { file: Arc<File>, offset: u64, length: usize },
}

/// A value that a [`Spill`] partitions by a uniformly distributed hash.
pub trait Spillable: Sized + Ord {
    /// Returns the high bits of the hash, by which values also sort first.
    fn get_prefix(&self) -> u32;
    fn encode_to(&self, output: &mut Vec<u8>);
    fn decode_from(input: &mut &[u8]) -> Option<Self>;
}

/// Values that threads add concurrently, and that are then read one partition at a time.
pub struct Spill<T> {
    scratch: Scratch,
    /// The chunks and the buffer of each partition.
    partitions: Vec<Mutex<(Vec<Chunk>, Vec<u8>)>>,
    value_count: AtomicU64,
    value_type: PhantomData<T>,
}

/// Iterates over the partitions of spills with `value_count` values in all, with few enough threads
/// that memory does not grow with the cores.
pub fn iterate_partitions(value_count: u64) -> impl ParallelIterator<Item = usize> {
    let min_task_length = value_count.div_ceil(MAX_PARALLEL_VALUES) as usize;
    (0..PARTITION_COUNT).into_par_iter().with_min_len(min_task_length)
}

impl Scratch {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), state: Mutex::default() }
    }

    pub fn store_bytes(&self, bytes: Vec<u8>) -> Result<Chunk, FileError> {
        let store = || -> io::Result<Chunk> {
            let mut state = self.state.lock();
            if state.memory_bytes + bytes.len() <= MAX_MEMORY_BYTES {
                state.memory_bytes += bytes.len();
                return Ok(Chunk::Memory(bytes));
            }
            let file = match &state.file {
                Some(file) => file.clone(),
                None => state.file.insert(tempfile::tempfile_in(&self.directory)?.into()).clone(),
            };
            let offset = state.file_length;
            state.file_length += bytes.len() as u64;
            drop(state);
            file.write_all_at(&bytes, offset)?;
            Ok(Chunk::File { file, offset, length: bytes.len() })
        };
        store().map_err(FileError::with_path(&self.directory))
    }

    pub fn read_chunk<'a>(&self, chunk: &'a Chunk) -> Result<Cow<'a, [u8]>, FileError> {
        match chunk {
            Chunk::Memory(bytes) => Ok(bytes.into()),
            Chunk::File { file, offset, length } => {
                let mut bytes = vec![0; *length];
                let result = file.read_exact_at(&mut bytes, *offset);
                result.map(|()| bytes.into()).map_err(FileError::with_path(&self.directory))
            }
        }
    }

    pub fn get_file_length(&self) -> u64 {
        self.state.lock().file_length
    }

    pub fn report_damage(&self) -> FileError {
        FileError::with_path(&self.directory)(io::Error::other("a temporary file is damaged"))
    }
}

impl<T: Spillable> Spill<T> {
    pub fn new(directory: &Path) -> Self {
        Self {
            scratch: Scratch::new(directory),
            partitions: (0..PARTITION_COUNT).map(|_| Mutex::default()).collect(),
            value_count: AtomicU64::new(0),
            value_type: PhantomData,
        }
    }

    /// Adds `values`, locking each partition once.
    pub fn add_values(&self, values: &[T]) -> Result<(), FileError> {
        let get_partition =
            |value: &T| (value.get_prefix() >> (u32::BITS - PARTITION_BITS)) as usize;
        if values.is_empty() {
            return Ok(());
        }
        self.value_count.fetch_add(values.len() as u64, Ordering::Relaxed);
        let mut ends = vec![0; PARTITION_COUNT + 1];
        values.iter().for_each(|value| ends[get_partition(value) + 1] += 1);
        (1..PARTITION_COUNT).for_each(|partition| ends[partition + 1] += ends[partition]);
        let mut order = vec![0u32; values.len()];
        for (index, value) in (0..).zip(values) {
            let end = &mut ends[get_partition(value)];
            order[*end] = index;
            *end += 1;
        }
        let mut start = 0;
        for (partition, &end) in self.partitions.iter().zip(&ends) {
            let indexes = &order[std::mem::replace(&mut start, end)..end];
            if indexes.is_empty() {
                continue;
            }
            let (chunks, buffer) = &mut *partition.lock();
            for &index in indexes {
                values[index as usize].encode_to(buffer);
                // The margin keeps the buffer from doubling its capacity.
                if buffer.len() + 128 >= CHUNK_BYTES {
                    let bytes = std::mem::replace(buffer, Vec::with_capacity(CHUNK_BYTES));
                    chunks.push(self.scratch.store_bytes(bytes)?);
                }
            }
        }
        Ok(())
    }

    /// Returns the values of one partition, in no order.
    pub fn read_partition(&self, partition: usize) -> Result<Vec<T>, FileError> {
        let (chunks, buffer) = &*self.partitions[partition].lock();
        // Partitions are nearly equal, so this spares most of them a doubling.
        let mut values =
            Vec::with_capacity(self.count_values() as usize / PARTITION_COUNT * 33 / 32);
        for bytes in
            chunks.iter().map(|chunk| self.scratch.read_chunk(chunk)).chain([Ok(buffer.into())])
        {
            let bytes = bytes?;
            let mut input = &bytes[..];
            while !input.is_empty() {
                values
                    .push(T::decode_from(&mut input).ok_or_else(|| self.scratch.report_damage())?);
            }
        }
        Ok(values)
    }

    pub fn count_values(&self) -> u64 {
        self.value_count.load(Ordering::Relaxed)
    }

    pub fn read_sorted(&self, partition: usize) -> Result<Vec<T>, FileError> {
        let mut values = self.read_partition(partition)?;
        values.sort_unstable();
        Ok(values)
    }

    pub fn get_file_length(&self) -> u64 {
        self.scratch.get_file_length()
    }
}

impl Spillable for KeyEntry {
    fn get_prefix(&self) -> u32 {
        get_prefix(self.key)
    }

    fn encode_to(&self, output: &mut Vec<u8>) {
        KeyEntry::encode_to(self, output);
    }

    fn decode_from(input: &mut &[u8]) -> Option<Self> {
        KeyEntry::decode_from(input)
    }
}

impl Spillable for u128 {
    fn get_prefix(&self) -> u32 {
        get_prefix(*self)
    }

    fn encode_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.to_le_bytes());
    }

    fn decode_from(input: &mut &[u8]) -> Option<Self> {
        let (bytes, remainder) = input.split_first_chunk()?;
        *input = remainder;
        Some(Self::from_le_bytes(*bytes))
    }
}
