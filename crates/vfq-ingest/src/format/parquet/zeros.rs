//! Finds a zeroed disk sector in a page. The library verifies a page's checksum, but most writers
//! omit it, and zero bytes are valid values and dictionary indexes.

use parquet::basic::Encoding;
use parquet::column::page::Page;
use parquet::file::metadata::{ColumnChunkMetaData, FileMetaData};
use parquet::file::statistics::Statistics;

/// Any 512 consecutive bytes of a page include one aligned block of this size.
const BLOCK_SIZE_BYTES: usize = 256;
/// These encode 16 or more equal indexes or levels as a run. Others can bit-pack all of them.
const RUN_ENCODING_WRITERS: [&str; 3] = ["parquet-cpp", "parquet-mr", "parquet-rs"];

/// The pages of a column chunk in which a block of zero bytes can only be damage.
#[derive(Clone, Copy, Default)]
pub struct ZeroChecker {
    checks_dictionary: bool,
    checks_indexes: bool,
    checks_plain_values: bool,
}

impl ZeroChecker {
    /// `column` must be mapped, since any other can hold a binary value with many zero bytes.
    pub fn new(file: &FileMetaData, column: &ColumnChunkMetaData) -> Self {
        let writer = file.created_by().unwrap_or_default();
        let encodes_runs = RUN_ENCODING_WRITERS.iter().any(|name| writer.starts_with(name));
        // The levels of NULLs are zeros too.
        let excludes_zeros = |statistics: &Statistics| {
            has_positive_minimum(statistics)
                && (encodes_runs || statistics.null_count_opt() == Some(0))
        };
        Self {
            checks_dictionary: true,
            checks_indexes: encodes_runs,
            checks_plain_values: column.statistics().is_some_and(excludes_zeros),
        }
    }

    pub fn is_damaged(self, page: &Page) -> bool {
        let is_checked = match page.encoding() {
            _ if page.is_dictionary_page() => self.checks_dictionary,
            Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY => self.checks_indexes,
            Encoding::PLAIN => self.checks_plain_values,
            _ => false,
        };
        is_checked && page.buffer().as_chunks().0.contains(&[0; BLOCK_SIZE_BYTES])
    }
}

fn has_positive_minimum(statistics: &Statistics) -> bool {
    match statistics {
        Statistics::Int32(values) => values.min_opt() > Some(&0),
        Statistics::Int64(values) => values.min_opt() > Some(&0),
        Statistics::Float(values) => values.min_opt() > Some(&0.0),
        Statistics::Double(values) => values.min_opt() > Some(&0.0),
        _ => false,
    }
}
