//! Parquet: reads the columns in parallel.

mod column_type;
mod hashing;
mod input;
mod lists;
mod pages;
mod panics;
mod records;
mod values;
mod zeros;

use jiff::tz::TimeZone;
use parquet::basic::{LogicalType, Type};
use parquet::column::reader::ColumnReader;
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};
use rayon::prelude::*;

use self::column_type::ColumnType;
use self::hashing::{RawEncoding, hash_field, plan_hashing};
pub use self::input::ParquetInput;
use self::lists::{ListLeaf, hash_value};
use self::pages::PageDecoder;
use self::panics::catch_decoder_panic;
pub use self::panics::set_decoder_panic_handler;
use self::records::RecordFilter;
use self::values::{ValueRequest, check_row_count};
use self::zeros::ZeroChecker;
use super::{FieldChunk, FieldSource};
use crate::error::{IngestError, Position};
use crate::field::{FieldColumn, FieldDecoder};
use crate::fingerprint::{FieldHasher, FieldSums};
use crate::mapping::{MappedColumn, Mapping};
use crate::time_zone::SiteZone;
use crate::totals::FieldRole;
use crate::{IngestOptions, Int96Zone, SentinelDates};

const MAX_CHUNK_ROW_COUNT: u64 = 1 << 15;

pub struct ParquetSource {
    file: SerializedFileReader<ParquetInput>,
    names: Vec<String>,
    /// The mapped columns, each with its index in `names`.
    columns: Vec<(usize, MappedColumn, ColumnType)>,
    /// The fingerprinted columns other than lists, the unmapped ones first, each with its index in
    /// `names`.
    hashed_columns: Vec<(usize, FieldHasher, ColumnType)>,
    /// The readers of `columns` and then of `hashed_columns` in the current row group.
    readers: Vec<PageDecoder>,
    /// The fingerprinted leaf columns of lists and maps, each with its index in `names`.
    list_columns: Vec<(usize, FieldHasher, ListLeaf)>,
    /// The readers of `list_columns` in the current row group.
    list_readers: Vec<ColumnReader>,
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
        let site_zone = options.find_time_zone()?.map(|site| site.zone);
        let file = catch_decoder_panic(|| {
            input.check_single_file()?;
            SerializedFileReader::new(input)
        })?;
        let descriptors = file.metadata().file_metadata().schema_descr().columns();
        // A list is named without the path to its elements, so that mapping it is an error.
        let names = Vec::from_iter(descriptors.iter().map(|column| match column.path().parts() {
            [name, ..] if column.max_rep_level() > 0 => name.clone(),
            parts => parts.join("."),
        }));
        let mut entries =
            file.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        let is_from_spark = entries.any(|entry| entry.key.starts_with("org.apache.spark."));
        let int96_zone = options.int96_zone.or(is_from_spark.then_some(Int96Zone::Utc));
        let add_type = |(index, column): (usize, MappedColumn)| {
            let mut column_type =
                ColumnType::new(&descriptors[index], site_zone.as_ref()).map_err(|type_name| {
                    IngestError::UnsupportedType { column: column.name.clone(), type_name }
                })?;
            if let ColumnType::Timestamp { zone, converts_sentinels, .. } = &mut column_type {
                *converts_sentinels = options.sentinel_dates == Some(SentinelDates::Keep);
                match (descriptors[index].physical_type(), int96_zone) {
                    _ if options.assumes_utc => zone.clone_from(&site_zone),
                    (Type::INT96, Some(Int96Zone::Local)) => *zone = Some(TimeZone::UTC),
                    (Type::INT96, None)
                        if zone.as_ref().is_some_and(|zone| zone.iana_name() != Some("UTC")) =>
                    {
                        return Err(IngestError::AmbiguousInt96 { column: column.name });
                    }
                    _ => {}
                }
            }
            Ok((index, column, column_type))
        };
        let columns = mapping.select_columns(&names)?.into_iter().map(add_type);
        let hashers = mapping.create_hashers(&names);
        for (index, hasher) in &hashers {
            if hasher.key_column.is_some() && descriptors[*index].max_rep_level() > 0 {
                return Err(IngestError::ListKey { column: names[*index].clone() });
            }
        }
        let schema = file.metadata().file_metadata().schema_descr();
        let list_columns = (hashers.iter())
            .filter(|(index, _)| descriptors[*index].max_rep_level() > 0)
            .map(|(index, hasher)| (*index, hasher.clone(), ListLeaf::new(schema, *index)))
            .collect();
        let columns: Vec<_> = columns.collect::<Result<_, _>>()?;
        let hashed_columns = hashers.into_iter().filter_map(|(index, mut hasher)| {
            // A typed timestamp is hashed as an ISO text, and a local one is not converted.
            if let Some((.., ColumnType::Timestamp { zone, .. })) =
                columns.iter().find(|column| column.0 == index)
            {
                hasher.zone = zone.clone().map(|zone| SiteZone { zone, assumes_utc: false });
                if let Some(key_column) = &mut hasher.key_column {
                    key_column.date_format = None;
                }
            }
            let is_int96 = descriptors[index].physical_type() == Type::INT96;
            hasher.spelling_recorder.take_if(|_| is_int96 && int96_zone.is_none());
            if let Some(recorder) = &mut hasher.spelling_recorder {
                recorder.has_local_type = is_int96 && int96_zone == Some(Int96Zone::Local)
                    || matches!(
                        ColumnType::new(&descriptors[index], None),
                        Ok(ColumnType::Timestamp { zone: Some(_), .. })
                    );
            }
            let (hasher, column_type) = plan_hashing(&descriptors[index], hasher)?;
            Some((index, hasher, column_type))
        });
        let mut hashed_columns = Vec::from_iter(hashed_columns);
        let mut filter = RecordFilter::new(options);
        let row_count = file.metadata().file_metadata().num_rows().cast_unsigned();
        let footer_start = (options.footer_lines.filter(|&count| count > 0))
            .map(|count| row_count.saturating_sub(count.into()));
        for (_, column, column_type) in &columns {
            filter.add_column(&column.name, FieldRole::of_column(column), column_type);
        }
        let is_mapped = |index: usize| columns.iter().any(|column| column.0 == index);
        hashed_columns.sort_by_key(|&(index, ..)| is_mapped(index));
        for (index, _, column_type) in hashed_columns.iter().filter(|column| !is_mapped(column.0)) {
            let (name, column) = (&names[*index], &descriptors[*index]);
            // The bytes of times and UUIDs are no text, so they cannot be a label.
            match RawEncoding::new(column) {
                RawEncoding::Timestamp { .. } | RawEncoding::TimeOfDay { .. } => {
                    filter.add_time_column(name);
                }
                _ if matches!(column.logical_type_ref(), Some(LogicalType::Uuid)) => {
                    filter.add_column(name, FieldRole::Unmapped, &ColumnType::Date);
                }
                _ => filter.add_column(name, FieldRole::Unmapped, column_type),
            }
        }
        Ok(Self {
            hashed_columns,
            columns,
            filter,
            file,
            names,
            readers: Vec::new(),
            list_columns,
            list_readers: Vec::new(),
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
            (index, column_type, ZeroChecker::new(metadata, group.metadata().column(*index)))
        });
        let hashed = (self.hashed_columns.iter())
            .map(|(index, _, column_type)| (index, column_type, ZeroChecker::default()));
        let readers = mapped.chain(hashed).map(|(index, column_type, zeros)| {
            let descriptor = group.metadata().column(*index).column_descr_ptr();
            group
                .get_column_page_reader(*index)
                .map(|pages| PageDecoder::new(pages, descriptor, column_type.clone(), zeros))
        });
        self.readers = readers.collect::<Result<_, _>>()?;
        let readers = self.list_columns.iter().map(|&(index, ..)| group.get_column_reader(index));
        self.list_readers = readers.collect::<Result<_, _>>()?;
        self.unread_group_row_count = group.metadata().num_rows().try_into()?;
        self.next_group_index += 1;
        Ok(())
    }

    /// Adds the lists of the next rows to their `sums`.
    fn hash_lists(&mut self, sums: &mut [FieldSums]) -> Result<(), IngestError> {
        let schema = self.file.metadata().file_metadata().schema_descr();
        let readers = self.list_readers.par_iter_mut().zip(&self.list_columns);
        let columns = readers.map(|(reader, (index, _, leaf))| {
            let max_level = schema.column(*index).max_def_level();
            let request = ValueRequest { row_count: sums.len(), max_level, list_leaf: Some(leaf) };
            catch_decoder_panic(|| request.read_fields(reader, &leaf.column_type))
        });
        let columns: Vec<_> = columns.collect::<Result<_, _>>()?;
        let mut columns = columns.into_iter().map(FieldColumn::Plain);
        // The leaves of one list have the same name.
        for leaves in
            self.list_columns.chunk_by(|left, right| self.names[left.0] == self.names[right.0])
        {
            let (fields, hasher) =
                (Vec::from_iter(columns.by_ref().take(leaves.len())), &leaves[0].1);
            sums.par_iter_mut().enumerate().for_each(|(row_index, sums)| {
                let elements = (leaves.iter().zip(&fields))
                    .map(|((.., leaf), fields)| (leaf, fields.get_field(row_index).as_chunks().0));
                let hash = hash_value(&Vec::from_iter(elements), 0);
                if hash != 0 {
                    hasher.add_field(sums, &[], &[], &hash.to_le_bytes(), || []);
                }
            });
        }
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
        let hashed_fields = columns.split_off(self.columns.len());
        let mut sums = vec![FieldSums::default(); row_count as usize];
        for (fields, (index, hasher, column_type)) in hashed_fields.iter().zip(&self.hashed_columns)
        {
            let encoding = RawEncoding::new(&metadata.schema_descr().column(*index));
            sums.par_iter_mut().enumerate().for_each(|(row_index, sums)| {
                hash_field(fields.get_field(row_index), column_type, encoding, hasher, sums);
            });
        }
        self.hash_lists(&mut sums)?;
        let positions = (0..row_count).map(|index| Position::Row(self.read_row_count + index + 1));
        let mut chunk =
            FieldChunk { positions: positions.collect(), columns, sums, ..FieldChunk::default() };
        self.filter.filter_rows(&mut chunk, &hashed_fields);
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
