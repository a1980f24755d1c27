//! Parquet: reads the mapped columns in parallel, and no page of any other column.

mod column_type;
mod input;
mod panics;

use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};
use rayon::prelude::*;

use self::column_type::ColumnType;
pub use self::input::ParquetInput;
use self::panics::catch_decoder_panic;
pub use self::panics::set_decoder_panic_handler;
use super::{FieldChunk, FieldSource};
use crate::IngestOptions;
use crate::error::{IngestError, Position};
use crate::field::{EncodedFields, FieldDecoder, MAX_FIELD_SIZE_BYTES};
use crate::mapping::{MappedColumn, Mapping};

const MAX_CHUNK_ROW_COUNT: u64 = 1 << 15;

pub struct ParquetSource {
    file: SerializedFileReader<ParquetInput>,
    names: Vec<String>,
    /// The mapped columns, each with its index in `names`.
    columns: Vec<(usize, MappedColumn, ColumnType)>,
    /// The readers of `columns` in the current row group.
    readers: Vec<ColumnReader>,
    next_group_index: usize,
    unread_group_row_count: u64,
    read_row_count: u64,
}

/// The next values to read from one column.
#[derive(Clone, Copy)]
struct ValueRequest {
    row_count: usize,
    /// The definition level of a value that is not NULL.
    max_level: i16,
}

impl ParquetSource {
    pub fn new(
        input: ParquetInput,
        mapping: &Mapping,
        options: &IngestOptions,
    ) -> Result<Self, IngestError> {
        let zone = options.find_time_zone()?;
        let file = catch_decoder_panic(|| SerializedFileReader::new(input))?;
        let descriptors = file.metadata().file_metadata().schema_descr().columns();
        // A list is named without the path to its elements, so that mapping it is an error.
        let names = Vec::from_iter(descriptors.iter().map(|column| match column.path().parts() {
            [name, ..] if column.max_rep_level() > 0 => name.clone(),
            parts => parts.join("."),
        }));
        let add_type = |(index, column): (usize, MappedColumn)| match ColumnType::new(
            &descriptors[index],
            zone.as_ref(),
        ) {
            Ok(column_type) => Ok((index, column, column_type)),
            Err(type_name) => Err(IngestError::UnsupportedType { column: column.name, type_name }),
        };
        let columns = mapping.select_columns(&names)?.into_iter().map(add_type);
        Ok(Self {
            columns: columns.collect::<Result<_, _>>()?,
            file,
            names,
            readers: Vec::new(),
            next_group_index: 0,
            unread_group_row_count: 0,
            read_row_count: 0,
        })
    }

    fn open_next_group(&mut self) -> Result<(), ParquetError> {
        let group = self.file.get_row_group(self.next_group_index)?;
        let readers = self.columns.iter().map(|&(index, ..)| group.get_column_reader(index));
        self.readers = readers.collect::<Result<_, _>>()?;
        self.unread_group_row_count = group.metadata().num_rows().try_into()?;
        self.next_group_index += 1;
        Ok(())
    }
}

impl FieldSource for ParquetSource {
    fn list_columns(&self) -> Vec<(MappedColumn, FieldDecoder)> {
        let create_decoder = |column_type: ColumnType| -> FieldDecoder {
            Box::new(move |bytes| column_type.decode_field(bytes))
        };
        let columns = self.columns.iter().cloned();
        columns.map(|(_, column, column_type)| (column, create_decoder(column_type))).collect()
    }

    fn column_names(&self) -> &[String] {
        &self.names
    }

    fn read_chunks(&mut self) -> Result<Vec<FieldChunk>, IngestError> {
        while self.unread_group_row_count == 0 && self.next_group_index < self.file.num_row_groups()
        {
            catch_decoder_panic(|| self.open_next_group())?;
        }
        let metadata = self.file.metadata().file_metadata();
        let row_count = self.unread_group_row_count.min(MAX_CHUNK_ROW_COUNT);
        if row_count == 0 {
            check_row_count(self.read_row_count as usize, metadata.num_rows() as usize)?;
            return Ok(Vec::new());
        }
        let columns = (self.readers.par_iter_mut().zip(&self.columns))
            .map(|(reader, (index, _, column_type))| {
                let max_level = metadata.schema_descr().column(*index).max_def_level();
                let request = ValueRequest { row_count: row_count as usize, max_level };
                catch_decoder_panic(|| request.read_fields(reader, column_type))
            })
            .collect::<Result<_, _>>()?;
        let positions = (0..row_count).map(|index| Position::Row(self.read_row_count + index + 1));
        let chunk = FieldChunk { positions: positions.collect(), columns, ..FieldChunk::default() };
        self.unread_group_row_count -= row_count;
        self.read_row_count += row_count;
        Ok(vec![chunk])
    }
}

impl ValueRequest {
    fn read_fields(
        self,
        reader: &mut ColumnReader,
        column_type: &ColumnType,
    ) -> Result<EncodedFields, ParquetError> {
        let append_bytes = |value: &[u8], output: &mut Vec<u8>| {
            output.extend_from_slice(&value[..value.len().min(MAX_FIELD_SIZE_BYTES + 1)]);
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

    fn read_values<T: DataType>(
        self,
        reader: &mut ColumnReaderImpl<T>,
        append_field: impl Fn(&T::T, &mut Vec<u8>),
    ) -> Result<EncodedFields, ParquetError> {
        let Self { row_count, max_level } = self;
        let (mut levels, mut values) =
            (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        let (read_count, ..) =
            reader.read_records(row_count, Some(&mut levels), None, &mut values)?;
        check_row_count(read_count, row_count)?;
        // A required column has no levels.
        levels.resize(row_count, max_level);
        let (mut bytes, mut values) = (Vec::with_capacity(8 * row_count), values.iter());
        let spans = Vec::from_iter(levels.into_iter().map(|level| {
            let start = bytes.len() as u32;
            if level == max_level
                && let Some(value) = values.next()
            {
                append_field(value, &mut bytes);
            }
            start..bytes.len() as u32
        }));
        Ok(EncodedFields { bytes: bytes.into(), spans })
    }
}

impl From<ParquetError> for IngestError {
    fn from(error: ParquetError) -> Self {
        Self::InvalidParquet(match error {
            ParquetError::General(reason) => reason,
            error => error.to_string(),
        })
    }
}

fn check_row_count(actual: usize, expected: usize) -> Result<(), ParquetError> {
    if actual == expected {
        return Ok(());
    }
    Err(ParquetError::General(format!("found {actual} rows where the footer declares {expected}")))
}
