//! Rows of words, compressed one chunk at a time. A sorted witness table takes about a byte a word.

use vfq_core::encoding::{decode, encode};

use crate::generators::CHUNK_ROW_COUNT;

pub struct PackedRows {
    width: usize,
    /// The difference of each word from the one in the previous row, as variable-length integers.
    chunks: Vec<Box<[u8]>>,
    /// The words of the incomplete last chunk.
    pending_words: Vec<u64>,
}

impl PackedRows {
    pub fn new(width: usize) -> Self {
        Self { width, chunks: Vec::new(), pending_words: Vec::new() }
    }

    pub fn count_rows(&self) -> usize {
        self.chunks.len() * CHUNK_ROW_COUNT + self.pending_words.len() / self.width
    }

    /// `row` must have `width` words.
    pub fn push_row(&mut self, row: impl IntoIterator<Item = u64>) {
        self.pending_words.extend(row);
        if self.pending_words.len() == CHUNK_ROW_COUNT * self.width {
            let words = &self.pending_words;
            let previous_words = std::iter::repeat_n(&0, self.width).chain(words);
            let differences = (words.iter().zip(previous_words))
                .map(|(word, &previous)| word.wrapping_sub(previous).cast_signed());
            self.chunks.push(encode(&Vec::from_iter(differences)).as_slice().into());
            self.pending_words.clear();
        }
    }

    /// Returns the words of a complete chunk, by row.
    pub fn unpack_chunk(&self, index: usize) -> Vec<u64> {
        unpack_words(&self.chunks[index], self.width)
    }

    /// Iterates over the words of each chunk, and frees it.
    pub fn into_chunks(self) -> impl Iterator<Item = Vec<u64>> {
        let Self { width, chunks, pending_words } = self;
        chunks.into_iter().map(move |bytes| unpack_words(&bytes, width)).chain([pending_words])
    }
}

fn unpack_words(bytes: &[u8], width: usize) -> Vec<u64> {
    let differences: Vec<i64> = decode(bytes).expect("push_row has encoded the bytes");
    let mut words = Vec::from_iter(differences.into_iter().map(i64::cast_unsigned));
    for index in width..words.len() {
        words[index] = words[index].wrapping_add(words[index - width]);
    }
    words
}
