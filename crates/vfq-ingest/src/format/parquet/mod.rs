//! Parquet: reads the columns in parallel.

mod arrow_schema;
mod column_type;
mod input;
mod key_text;
mod pages;
mod panics;
mod records;
mod values;
mod zeros;

use jiff::tz::TimeZone;
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::FileMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::ColumnDescriptor;
use rayon::prelude::*;

use self::arrow_schema::{ArrowZone, find_arrow_zone};
use self::column_type::ColumnType;
pub use self::input::ParquetInput;
use self::key_text::KeyEncoding;
use self::pages::PageDecoder;
use self::panics::catch_decoder_panic;
use self::records::RecordFilter;
use self::values::check_row_count;
use self::zeros::ZeroChecker;
use super::{FieldChunk, FieldSource};
use crate::columns::MappedColumn;
use crate::error::{IngestError, Position};
use crate::field::{FieldColumn, FieldDecoder};
use crate::mapping::Mapping;
use crate::record_key::{KeyReader, RowKey};
use crate::totals_labels::FieldRole;
use crate::{IngestOptions, Int96Zone, SentinelDates};

const MAX_CHUNK_ROW_COUNT: u64 = 1 << 15;

pub struct ParquetSource {
    file: SerializedFileReader<ParquetInput>,
    names: Vec<String>,
    /// The mapped columns, each with its index in `names`.
    columns: Vec<(usize, MappedColumn, ColumnType)>,
    /// The other named columns except lists, each with its index in `names`.
    unmapped_columns: Vec<(usize, ColumnType)>,
    key_reader: KeyReader,
    /// For each column of `key_reader` that the file has, its index in `names`.
    key_columns: Vec<Option<(usize, KeyEncoding)>>,
    /// The readers of `columns`, `unmapped_columns` and `key_columns` in the current row group.
    readers: Vec<PageDecoder>,
    filter: RecordFilter,
    next_group_index: usize,
    unread_group_row_count: u64,
    read_row_count: u64,
    /// The number of rows before the declared footer, until that is released.
    footer_start: Option<u64>,
}

impl ParquetSource {
    pub fn new(
        input: ParquetInput,
        mapping: &Mapping,
        options: &IngestOptions,
    ) -> Result<Self, IngestError> {
        let file = catch_decoder_panic(|| {
            input.check_single_file()?;
            SerializedFileReader::new(input)
        })?;
        let metadata = file.metadata().file_metadata();
        let descriptors = metadata.schema_descr().columns();
        // A list is named without the path to its elements, so that mapping it is an error.
        let names = Vec::from_iter(descriptors.iter().map(|column| match column.path().parts() {
            [name, ..] if column.max_rep_level() > 0 => name.clone(),
            parts => parts.join("."),
        }));
        let mut filter = RecordFilter::new(options, mapping.is_detected());
        let mut columns = Vec::new();
        for (index, column) in mapping.select_columns(&names)? {
            let column_type = find_mapped_type(metadata, index, &column.name, options)?;
            filter.add_column(&column.name, FieldRole::of_column(&column), &column_type);
            columns.push((index, column, column_type));
        }
        let unmapped_indexes = mapping.list_unmapped_indexes(&names).into_iter();
        let unmapped_columns = (unmapped_indexes
            .filter(|&index| descriptors[index].max_rep_level() == 0))
        .map(|index| (index, add_unmapped_column(&mut filter, &names[index], &descriptors[index])))
        .collect();
        let mut key_columns = Vec::new();
        for (key_index, index) in mapping.find_key_indexes(&names)?.into_iter().enumerate() {
            let is_key = key_index < mapping.keys.key_column_count;
            let encoding = index.map(|index| KeyEncoding::new(&descriptors[index], is_key));
            let encoding =
                encoding.transpose().map_err(|type_name| IngestError::UnsupportedKeyType {
                    column: mapping.keys.names[key_index].clone(),
                    type_name,
                })?;
            key_columns.push(index.zip(encoding));
        }
        let footer_start = (options.footer_lines.filter(|&count| count > 0))
            .map(|count| metadata.num_rows().cast_unsigned().saturating_sub(count.into()));
        Ok(Self {
            columns,
            unmapped_columns,
            key_reader: mapping.keys.clone(),
            key_columns,
            filter,
            file,
            names,
            readers: Vec::new(),
            next_group_index: 0,
            unread_group_row_count: 0,
            read_row_count: 0,
            footer_start,
        })
    }

    fn open_next_group(&mut self) -> Result<(), ParquetError> {
        let group = self.file.get_row_group(self.next_group_index)?;
        let metadata = self.file.metadata().file_metadata();
        let mapped = self.columns.iter().map(|(index, _, column_type)| {
            (
                *index,
                column_type.clone(),
                ZeroChecker::new(metadata, group.metadata().column(*index)),
            )
        });
        let keys = self.key_columns.iter().flatten();
        let others = (self.unmapped_columns.iter().cloned())
            .chain(keys.map(|(index, encoding)| (*index, encoding.get_column_type())))
            .map(|(index, column_type)| (index, column_type, ZeroChecker::default()));
        let readers = mapped.chain(others).map(|(index, column_type, zeros)| {
            let descriptor = group.metadata().column(index).column_descr_ptr();
            let pages = group.get_column_page_reader(index)?;
            Ok(PageDecoder::new(pages, descriptor, column_type, zeros))
        });
        self.readers = readers.collect::<Result<_, ParquetError>>()?;
        self.unread_group_row_count = group.metadata().num_rows().try_into()?;
        self.next_group_index += 1;
        Ok(())
    }

    /// Returns the keys of `row_count` rows, or none if no column is declared.
    fn read_keys(&self, fields: &[FieldColumn], row_count: usize) -> Vec<RowKey> {
        let (mut fields, key_reader) = (fields.iter(), &self.key_reader);
        let columns =
            self.key_columns.iter().map(|column| Some((column.as_ref()?, fields.next()?)));
        let columns = Vec::from_iter(columns);
        let rows = (0..if columns.is_empty() { 0 } else { row_count }).into_par_iter();
        let read_row = |row_index| {
            key_reader.read_row(|index| {
                let ((_, encoding), fields) = columns[index]?;
                Some(encoding.format_field(fields.get_field(row_index)))
            })
        };
        rows.map(read_row).collect()
    }
}

/// Returns the type of the mapped column `name`, which has `index` in the schema.
fn find_mapped_type(
    metadata: &FileMetaData,
    index: usize,
    name: &str,
    options: &IngestOptions,
) -> Result<ColumnType, IngestError> {
    let descriptor = metadata.schema_descr().column(index);
    let mut column_type = ColumnType::new(&descriptor, options.find_time_zone()?.as_ref())
        .map_err(|type_name| IngestError::UnsupportedType { column: name.into(), type_name })?;
    let ColumnType::Timestamp { zone, converts_sentinels, .. } = &mut column_type else {
        return Ok(column_type);
    };
    *converts_sentinels = options.sentinel_dates == Some(SentinelDates::Keep);
    let arrow_zone = find_arrow_zone(metadata, descriptor.path().parts())?;
    let mut entries = metadata.key_value_metadata().into_iter().flatten();
    let is_utc = !matches!(arrow_zone, ArrowZone::Absent)
        || entries.any(|entry| entry.key.starts_with("org.apache.spark."));
    match (descriptor.physical_type(), options.int96_zone.or(is_utc.then_some(Int96Zone::Utc))) {
        (Type::INT96, Some(Int96Zone::Local)) => *zone = Some(TimeZone::UTC),
        (Type::INT96, None)
            if zone.as_ref().is_some_and(|zone| zone.iana_name() != Some("UTC")) =>
        {
            return Err(IngestError::AmbiguousInt96 { column: name.into() });
        }
        // Like an offset in a text, the column's own zone gives its written date.
        _ if let ArrowZone::Local(own_zone) = arrow_zone => _ = zone.get_or_insert(own_zone),
        _ => {}
    }
    Ok(column_type)
}

/// Adds the unmapped column `name` to `filter`, and returns the type in which to read it.
fn add_unmapped_column(
    filter: &mut RecordFilter,
    name: &str,
    column: &ColumnDescriptor,
) -> ColumnType {
    let is_time = matches!(column.logical_type_ref(), Some(LogicalType::Time(_)))
        || matches!(
            column.converted_type(),
            ConvertedType::TIME_MILLIS | ConvertedType::TIME_MICROS
        );
    let column_type = match ColumnType::new(column, None) {
        Ok(ColumnType::Timestamp { units_per_second, .. }) => {
            ColumnType::Timestamp { units_per_second, zone: None, converts_sentinels: false }
        }
        // The bytes of a UUID are no text, so they cannot be a label.
        Ok(ColumnType::Uuid) => ColumnType::Date,
        Ok(column_type) => column_type,
        Err(_) if is_time => ColumnType::Unsigned,
        Err(_) => ColumnType::Text,
    };
    match is_time || matches!(column_type, ColumnType::Timestamp { .. }) {
        true => filter.add_time_column(name, &column_type),
        false => filter.add_column(name, FieldRole::Unmapped, &column_type),
    }
    column_type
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

    fn list_unread_names(&self) -> Vec<&str> {
        let descriptors = self.file.metadata().file_metadata().schema_descr().columns();
        let lists =
            self.names.iter().zip(descriptors).filter(|(_, column)| column.max_rep_level() > 0);
        lists.map(|(name, _)| name.as_str()).collect()
    }

    fn read_chunks(&mut self) -> Result<Vec<FieldChunk>, IngestError> {
        let max_row_count = self.footer_start.map_or(u64::MAX, |start| start - self.read_row_count);
        if max_row_count == 0 {
            return Ok(Vec::new());
        }
        while self.unread_group_row_count == 0 && self.next_group_index < self.file.num_row_groups()
        {
            catch_decoder_panic(|| self.open_next_group())?;
        }
        let metadata = self.file.metadata().file_metadata();
        let row_count = self.unread_group_row_count.min(MAX_CHUNK_ROW_COUNT).min(max_row_count);
        if row_count == 0 {
            check_row_count(self.read_row_count as usize, metadata.num_rows() as usize)?;
            return Ok(Vec::new());
        }
        // A chunk ends with the first page that ends, since each page has its own encoding.
        let row_count = (self.readers.par_iter_mut())
            .map(|reader| catch_decoder_panic(|| reader.fill_page()).map(|count| count as u64))
            .try_reduce(|| row_count, |left, right| Ok(left.min(right)))?;
        let mut columns: Vec<_> = (self.readers.par_iter_mut())
            .map(|reader| catch_decoder_panic(|| reader.read_fields(row_count as usize)))
            .collect::<Result<_, _>>()?;
        let key_fields = columns.split_off(self.columns.len() + self.unmapped_columns.len());
        let unmapped_fields = columns.split_off(self.columns.len());
        let keys = self.read_keys(&key_fields, row_count as usize);
        let positions = (0..row_count).map(|index| Position::Row(self.read_row_count + index + 1));
        let mut chunk =
            FieldChunk { positions: positions.collect(), columns, ..FieldChunk::default() };
        self.filter.filter_rows(&mut chunk, &unmapped_fields, &keys, &self.key_reader);
        self.unread_group_row_count -= row_count;
        self.read_row_count += row_count;
        Ok(vec![chunk])
    }

    fn release_footer(&mut self) {
        self.footer_start = None;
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
