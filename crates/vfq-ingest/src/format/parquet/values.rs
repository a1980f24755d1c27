//! Turns the values that the library decodes into fields.

use std::ops::Range;

use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::ParquetError;

use super::column_type::ColumnType;
use crate::field::{EncodedFields, MAX_FIELD_SIZE_BYTES};

/// The next values to read from one column.
#[derive(Clone, Copy)]
pub struct ValueRequest {
    pub row_count: usize,
    /// The definition level of a value that is not NULL.
    pub max_level: i16,
}

impl ValueRequest {
    pub fn read_fields(
        self,
        reader: &mut ColumnReader,
        column_type: &ColumnType,
    ) -> Result<EncodedFields, ParquetError> {
        // A key covers the whole of a text.
        let max_size_bytes = match column_type {
            ColumnType::Text => usize::MAX,
            _ => MAX_FIELD_SIZE_BYTES + 1,
        };
        let append_bytes = |value: &[u8], output: &mut Vec<u8>| {
            output.extend_from_slice(&value[..value.len().min(max_size_bytes)]);
        };
        match reader {
            ColumnReader::BoolColumnReader(reader) => self.read_values(reader, |&value, output| {
                output.extend_from_slice(if value { b"true" } else { b"false" });
            }),
            ColumnReader::Int32ColumnReader(reader) => self
                .read_values(reader, |&value, output| {
                    output.extend(column_type.encode_int32(value))
                }),
            ColumnReader::Int64ColumnReader(reader) => self
                .read_values(reader, |&value, output| {
                    output.extend(column_type.encode_int64(value))
                }),
            ColumnReader::Int96ColumnReader(reader) => self.read_values(reader, |value, output| {
                output.extend(column_type.encode_int64(value.to_millis()));
                let nanosecond = i64::from(value.data()[1]) << 32 | i64::from(value.data()[0]);
                if matches!(column_type, ColumnType::Text) && nanosecond % 1_000_000 != 0 {
                    output.extend((nanosecond % 1_000_000).to_le_bytes());
                }
            }),
            ColumnReader::FloatColumnReader(reader) => {
                self.read_values(reader, |value, output| output.extend(value.to_le_bytes()))
            }
            ColumnReader::DoubleColumnReader(reader) => {
                self.read_values(reader, |value, output| output.extend(value.to_le_bytes()))
            }
            ColumnReader::ByteArrayColumnReader(reader) => {
                self.read_values(reader, |value, output| append_bytes(value.data(), output))
            }
            ColumnReader::FixedLenByteArrayColumnReader(reader) => {
                self.read_values(reader, |value, output| append_bytes(value.data(), output))
            }
        }
    }

    /// Applies `map_value` to the value of each row, which is `None` for NULL.
    pub fn map_values<T: DataType, U>(
        self,
        reader: &mut ColumnReaderImpl<T>,
        mut map_value: impl FnMut(Option<&T::T>) -> U,
    ) -> Result<Vec<U>, ParquetError> {
        let Self { row_count, max_level } = self;
        let (mut levels, mut values) =
            (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        let (read_count, ..) =
            reader.read_records(row_count, Some(&mut levels), None, &mut values)?;
        check_row_count(read_count, row_count)?;
        // A required column has no levels.
        levels.resize(row_count, max_level);
        let mut next_index = 0;
        Ok(Vec::from_iter(levels.iter().map(|&level| {
            let value = values.get(next_index).filter(|_| level == max_level);
            next_index += usize::from(level == max_level);
            map_value(value)
        })))
    }

    fn read_values<T: DataType>(
        self,
        reader: &mut ColumnReaderImpl<T>,
        append_field: impl Fn(&T::T, &mut Vec<u8>),
    ) -> Result<EncodedFields, ParquetError> {
        let mut bytes = Vec::with_capacity(8 * self.row_count);
        let spans = self.map_values(reader, |value| {
            let start = bytes.len() as u32;
            value.into_iter().for_each(|value| append_field(value, &mut bytes));
            start..bytes.len() as u32
        })?;
        build_fields(bytes, spans)
    }
}

/// Fails if the offsets in `spans` have overflowed.
fn build_fields(bytes: Vec<u8>, spans: Vec<Range<u32>>) -> Result<EncodedFields, ParquetError> {
    match u32::try_from(bytes.len()) {
        Ok(_) => Ok(EncodedFields { bytes: bytes.into(), spans }),
        Err(_) => Err(ParquetError::General(format!(
            "{} consecutive values of a column exceed 4 GiB; write smaller row groups",
            spans.len()
        ))),
    }
}

pub fn check_row_count(actual: usize, expected: usize) -> Result<(), ParquetError> {
    if actual == expected {
        return Ok(());
    }
    Err(ParquetError::General(format!("found {actual} rows where the file declares {expected}")))
}
