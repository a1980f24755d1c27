//! Turns the fields of any file format into row batches.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;

use rayon::prelude::*;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value::Value;
use vfq_rows::RowBatch;

use crate::column::ColumnReader;
use crate::column_samples::ColumnSamples;
use crate::error::{IngestError, Position};
use crate::fingerprint::{
    FieldSums, FingerprintKey, KeyAttributes, KeyEncoding, SourceBatch, hash_names,
};
use crate::footer::{RowShape, ShapeChecker};
use crate::format::{FieldChunk, FieldSource, open_file, open_stream};
use crate::legacy_fingerprint::is_identifier_name;
use crate::mapping::{MappedColumn, Mapping, is_similar_name};
use crate::notation::Notation;
use crate::notice::{Notice, Notices};
use crate::options::TotalsRows;
use crate::reading::{Reading, ValueOptions};
use crate::row_hash::mix_bits;
use crate::time_spelling::TimeSpelling;
use crate::totals::{FieldRole, LabelKind, LabeledRow, TotalsChecker};
use crate::value::ValueParser;
use crate::{Delimiter, IngestOptions};

/// The number of rows that a batch approaches: the size of an owner's storage block.
const TARGET_BATCH_ROW_COUNT: usize = 1 << 16;

/// An iterator over the row batches of a data file. It ends after the first error.
///
/// It works on the current `rayon` thread pool. The batches do not depend on the thread count.
pub struct RowReader<'a> {
    source: Box<dyn FieldSource + 'a>,
    /// Read while the previous chunks were interned, since neither step keeps all threads busy.
    next_chunks: Option<Result<Vec<FieldChunk>, IngestError>>,
    mapping: Mapping,
    value_options: ValueOptions,
    keeps_totals_rows: bool,
    /// With `--map`, only unmapped columns that are named like these attributes are reported.
    reported_names: Option<Vec<String>>,
    columns: Vec<MappedColumn>,
    column_readers: Vec<ColumnReader>,
    key: FingerprintKey,
    /// The mapped part of the key, if one is declared.
    key_attributes: Option<KeyAttributes>,
    has_noncanonical_key: bool,
    spelling_indexes: BTreeSet<usize>,
    shift_indexes: BTreeSet<usize>,
    filled_attributes: BTreeSet<AttributeId>,
    /// The least and the greatest sum of a row's unmapped fields, and the number of rows.
    unmapped_sums: (u64, u64, usize),
    samples: ColumnSamples,
    shapes: ShapeChecker,
    totals: TotalsChecker,
    /// Until a declared footer has been checked, whether it may have a valid record.
    allows_record_as_footer: Option<bool>,
    has_record_as_footer: bool,
    notices: Notices,
    has_failed: bool,
}

/// The columns of the rows that a [`RowReader`] has read.
#[derive(Clone, Debug, Default)]
pub struct FileColumns {
    /// The attributes that have a column.
    pub(crate) mapped_attributes: BTreeSet<AttributeId>,
    /// The attributes for which the file states a value or NULL. In JSON, a missing key is NULL.
    pub(crate) stated_attributes: BTreeSet<AttributeId>,
    /// The attributes whose column has a value, valid or not.
    pub(crate) filled_attributes: BTreeSet<AttributeId>,
    pub(crate) unmapped_names_hash: u64,
    /// Whether an unmapped column is an unnamed index of pandas, which can hold row numbers.
    pub(crate) has_pandas_index: bool,
    /// Whether there are unmapped columns that are not known to be equal in all rows.
    pub(crate) has_varying_fields: bool,
    /// Covers the names of the columns that release 0.1.0 would infer to be identifiers.
    pub(crate) identifier_names_hash: u64,
    /// See [`Notices::has_replaced_fields`].
    pub(crate) has_replaced_fields: bool,
    pub(crate) key: Option<KeyColumns>,
    pub(crate) reading: Reading,
    /// The mapped dates that identify records and have a written midnight.
    pub(crate) midnight_columns: BTreeSet<TimeSpelling>,
}

/// Hashes of the columns of a declared key.
#[derive(Clone, Debug)]
pub(crate) struct KeyColumns {
    /// For each of [`KeyAttributes::list_subsets`], a hash of it and of the columns' names.
    subset_hashes: Vec<u64>,
    /// Covers their names.
    pub legacy_names_hash: u64,
    /// Whether any key hashes differently by value and by spelling.
    pub has_noncanonical_key: bool,
    /// The index of each other common spelling that any key has.
    pub spelling_indexes: BTreeSet<usize>,
    /// Each [`KeyEncoding::shift_index`] that changes any key.
    pub shift_indexes: BTreeSet<usize>,
}

impl KeyColumns {
    /// Returns the `names_hash` of a layout whose keys are stored in `encoding`.
    pub fn compute_names_hash(&self, encoding: KeyEncoding) -> u64 {
        let hash = self.subset_hashes[encoding.subset_index];
        if encoding.is_by_spelling { hash } else { mix_bits(hash) }
    }

    /// Returns the encoding of the keys of a layout with `names_hash`, if it has these columns.
    pub fn find_encoding(&self, names_hash: u64) -> Option<KeyEncoding> {
        let mut encodings = (0..self.subset_hashes.len()).flat_map(|subset_index| {
            [false, true].map(|is_by_spelling| KeyEncoding {
                is_by_spelling,
                subset_index,
                ..KeyEncoding::default()
            })
        });
        encodings.find(|&encoding| self.compute_names_hash(encoding) == names_hash)
    }
}

impl<'a> RowReader<'a> {
    /// Reads a regular `file`, from its start, for an owner that holds `attributes` and `key`.
    pub fn from_file(
        file: File,
        attributes: &[(AttributeId, Attribute)],
        options: &IngestOptions,
        key: FingerprintKey,
    ) -> Result<Self, IngestError> {
        let mapping = Mapping::new(attributes, options)?;
        Self::new(open_file(file, &mapping, options)?, mapping, attributes, options, key)
    }

    /// Reads `input` sequentially. Parquet needs random access, so it is first copied to memory.
    pub fn from_stream(
        input: impl Read + Send + 'a,
        attributes: &[(AttributeId, Attribute)],
        options: &IngestOptions,
        key: FingerprintKey,
    ) -> Result<Self, IngestError> {
        let mapping = Mapping::new(attributes, options)?;
        Self::new(open_stream(input, &mapping, options)?, mapping, attributes, options, key)
    }

    /// Describes the columns of the input so far, also after an error.
    pub fn describe_columns(&self) -> FileColumns {
        let key = self.key_attributes.as_ref().map(|attributes| {
            let legacy_names_hash = hash_names(&self.mapping.id_columns);
            let hash_subset = |subset: BTreeSet<AttributeId>| {
                let hashes = subset.iter().map(|id| mix_bits(u64::from(id.0) + 1));
                hashes.fold(legacy_names_hash, u64::wrapping_add)
            };
            KeyColumns {
                subset_hashes: attributes.list_subsets().map(hash_subset).collect(),
                legacy_names_hash,
                has_noncanonical_key: self.has_noncanonical_key,
                spelling_indexes: self.spelling_indexes.clone(),
                shift_indexes: self.shift_indexes.clone(),
            }
        });
        let unmapped_names = self.mapping.list_unmapped_names(self.source.column_names());
        let (min_sum, max_sum, row_count) = self.unmapped_sums;
        FileColumns {
            mapped_attributes: self
                .list_present_columns()
                .map(|column| column.attribute_id)
                .collect(),
            has_pandas_index: unmapped_names
                .iter()
                .any(|name| name.starts_with("__index_level_") || name.starts_with("Unnamed: 0")),
            stated_attributes: self.columns.iter().map(|column| column.attribute_id).collect(),
            filled_attributes: self.filled_attributes.clone(),
            has_varying_fields: !unmapped_names.is_empty() && (min_sum < max_sum || row_count == 1),
            has_replaced_fields: self.notices.has_replaced_fields(),
            identifier_names_hash: hash_names(
                unmapped_names.iter().filter(|name| is_identifier_name(name)),
            ),
            unmapped_names_hash: hash_names(unmapped_names),
            key,
            midnight_columns: self.mapping.time_spellings.list_midnight_columns(),
            reading: Reading {
                options: self
                    .value_options
                    .with_defaults(&ValueOptions::new(&self.infer_options())),
                time_spellings: self.mapping.time_spellings.list_spellings(),
                has_unterminated_line: self.source.has_unterminated_line(),
            },
        }
    }

    /// Returns the options that the input so far has determined, so that a saved mapping can apply
    /// them to a file in which they are ambiguous.
    pub fn infer_options(&self) -> IngestOptions {
        let find_common_notation = |has_type: fn(&ValueType) -> bool| {
            let mut notations = (self.column_readers.iter().map(ColumnReader::parser))
                .filter(|parser| has_type(parser.value_type()))
                .filter_map(ValueParser::notation);
            notations.next().filter(|&first| notations.all(|notation| notation == first))
        };
        let decimal_separator =
            find_common_notation(|value_type| value_type.numeric_scale().is_some())
                .map(Notation::to_decimal_separator);
        let detected_columns =
            self.list_present_columns().filter(|_| self.reported_names.is_none());
        IngestOptions {
            date_order: find_common_notation(|value_type| *value_type == ValueType::Date)
                .map(Notation::to_date_order),
            decimal_separator,
            delimiter: (self.source.get_delimiter().map(Delimiter)).filter(|&delimiter| {
                decimal_separator.is_some_and(|separator| separator.is_unusual_with(delimiter))
            }),
            required_attributes: detected_columns
                .map(|column| column.attribute.name.clone())
                .collect(),
            allow_record_as_footer: self.has_record_as_footer,
            ..IngestOptions::default()
        }
    }

    /// Returns one message for each kind of input so far that was skipped or not stored literally.
    pub fn format_notices(&self) -> Vec<String> {
        let mut names = self.mapping.list_unmapped_names(self.source.column_names());
        if let Some(reported_names) = &self.reported_names {
            names.retain(|name| reported_names.iter().any(|other| is_similar_name(name, other)));
        }
        let skipped = (!names.is_empty())
            .then(|| format!("columns not mapped to an attribute, and not stored: {names:?}"));
        skipped.into_iter().chain(self.notices.format_messages()).collect()
    }

    fn new(
        source: Box<dyn FieldSource + 'a>,
        mapping: Mapping,
        attributes: &[(AttributeId, Attribute)],
        options: &IngestOptions,
        key: FingerprintKey,
    ) -> Result<Self, IngestError> {
        let zone = options.find_time_zone()?;
        let create_reader = |(column, decoder): (MappedColumn, _)| {
            let parser = ValueParser::new(&column, options, zone.clone(), source.get_delimiter());
            (column.clone(), ColumnReader::new(column, decoder, parser))
        };
        let (columns, column_readers): (Vec<_>, _) =
            source.list_columns().into_iter().map(create_reader).unzip();
        let unmapped_names = (attributes.iter())
            .filter(|(id, _)| columns.iter().all(|column| column.attribute_id != *id))
            .map(|(_, attribute)| attribute.name.clone());
        let mut notices = Notices::default();
        notices.add_rows(Notice::FooterLine, options.footer_lines.unwrap_or(0).into());
        Ok(Self {
            key_attributes: (!options.id_columns.is_empty())
                .then(|| mapping.list_key_attributes(source.column_names())),
            has_noncanonical_key: false,
            spelling_indexes: BTreeSet::new(),
            shift_indexes: BTreeSet::new(),
            filled_attributes: BTreeSet::new(),
            unmapped_sums: (u64::MAX, 0, 0),
            samples: ColumnSamples::default(),
            shapes: ShapeChecker::new(
                columns.iter().map(FieldRole::of_column),
                options.footer_lines == Some(0),
            ),
            reported_names: (!options.mappings.is_empty()).then(|| unmapped_names.collect()),
            totals: TotalsChecker::new(
                options.totals_rows,
                &columns,
                options.id_columns.len() == 1,
            ),
            allows_record_as_footer: (options.footer_lines.unwrap_or(0) > 0)
                .then_some(!options.is_footer_saved || options.allow_record_as_footer),
            has_record_as_footer: false,
            key,
            source,
            next_chunks: None,
            mapping,
            value_options: ValueOptions::new(options),
            keeps_totals_rows: options.totals_rows == Some(TotalsRows::Keep),
            columns,
            column_readers,
            notices,
            has_failed: false,
        })
    }

    fn list_present_columns(&self) -> impl Iterator<Item = &MappedColumn> {
        self.columns.iter().filter(|column| self.source.column_names().contains(&column.name))
    }

    fn read_batch(&mut self) -> Result<Option<SourceBatch>, IngestError> {
        let mut shapes = Vec::new();
        let outcome = self.read_rows(&mut shapes);
        let results: Vec<_> =
            self.column_readers.par_iter_mut().map(ColumnReader::take_column).collect();
        let (mut batch, mut errors) = (RowBatch::default(), Vec::new());
        for (column, result) in self.columns.iter().zip(results) {
            let is_filled = result.as_ref().map_or(true, |(values, _)| {
                (0..values.row_count()).any(|index| !values.get_value(index).is_null())
            });
            self.filled_attributes.extend(is_filled.then_some(column.attribute_id));
            match result {
                Ok((values, notices)) => {
                    batch.columns.insert(column.attribute_id, values);
                    self.notices.merge(notices);
                }
                Err(error) => errors.push(error),
            }
        }
        // Invalid values precede the malformed row, if any, that ended the batch.
        if let Some(error) = errors.into_iter().min_by_key(|error| error.position) {
            return Err(self.attribute_to_footer(error.position, IngestError::InvalidValue(error)));
        }
        let (sums, positions) = outcome?;
        batch.row_count = sums.len();
        if batch.row_count == 0 {
            self.totals.check_last_row(&self.columns)?;
            self.shapes.check_outer_rows()?;
            self.samples.check_columns(&self.mapping, self.source.column_names())?;
            self.check_declared_footer()?;
            return Ok(None);
        }
        self.totals.add_batch(&self.columns, &batch, &positions, &shapes)?;
        self.unmapped_sums = sums.iter().fold(self.unmapped_sums, |(min, max, row_count), sums| {
            (min.min(sums.unmapped), max.max(sums.unmapped), row_count + 1)
        });
        self.check_keys(&sums, &positions)?;
        let batch =
            self.key.fingerprint_rows(batch, positions, &sums, self.key_attributes.as_ref());
        self.has_noncanonical_key |= batch.has_noncanonical_key();
        self.spelling_indexes.extend(batch.respelled_key_hashes.keys());
        self.shift_indexes.extend(batch.shifted_key_hashes.keys());
        Ok(Some(batch))
    }

    /// Rejects a saved footer in a file that lacks it, where it would remove records.
    fn check_declared_footer(&mut self) -> Result<(), IngestError> {
        let Some(is_allowed) = self.allows_record_as_footer.take() else { return Ok(()) };
        self.source.release_footer();
        let chunks = self.source.read_chunks().unwrap_or_default();
        self.next_chunks = Some(Ok(Vec::new()));
        let Some(chunk) = chunks.first() else { return Ok(()) };
        let Some(&position) = chunk.positions.first() else { return Ok(()) };
        let shape = chunk.shapes.first().copied();
        let is_label =
            |row: &LabeledRow| row.position <= position && row.kind != LabelKind::PossibleSum;
        let fields = self.column_readers.iter().zip(&chunk.columns);
        let values =
            Vec::from_iter(fields.map(|(reader, column)| reader.parse_field(column.get_field(0))));
        // An invalid value alone does not tell a footer from a record that has a mistake.
        let is_text = values.contains(&None)
            && values.iter().flatten().all(Value::is_null)
            && shape.is_some_and(|row| self.shapes.lacks_common_column(row));
        if is_text
            || shape.is_some_and(|row| !self.shapes.has_record_shape(row))
            || chunk.labeled_rows.iter().any(is_label)
        {
            return Ok(());
        }
        // The saved permission ends this check for all later files, so it needs a valid record.
        // With `--totals-rows keep`, no label shows whether the footer is one.
        self.has_record_as_footer = !self.keeps_totals_rows
            && !values.contains(&None)
            && chunk.labeled_rows.iter().all(|row| row.position > position)
            && shape.is_some_and(|row| !self.shapes.is_single_field(row));
        if is_allowed { Ok(()) } else { Err(IngestError::RecordAsFooter { position }) }
    }

    fn check_keys(&self, sums: &[FieldSums], positions: &[Position]) -> Result<(), IngestError> {
        let mut rows = sums.iter().zip(positions).take_while(|_| self.key_attributes.is_some());
        let Some((sums, &position)) =
            rows.find(|(sums, _)| !sums.has_key || sums.has_rounded_key || sums.has_ambiguous_key)
        else {
            return Ok(());
        };
        let id_columns = self.mapping.id_columns.clone();
        let error = match sums.has_key {
            true if sums.has_ambiguous_key => IngestError::AmbiguousKey { position, id_columns },
            true => IngestError::RoundedKey { position, id_columns },
            false => IngestError::MissingKey { position, id_columns },
        };
        Err(self.attribute_to_footer(position, error))
    }

    /// Returns the `error` of the row at `position`, unless that row may belong to a footer.
    fn attribute_to_footer(&self, position: Position, error: IngestError) -> IngestError {
        let is_at_end =
            self.next_chunks.as_ref().is_none_or(|chunks| chunks.as_ref().is_ok_and(Vec::is_empty));
        match self.shapes.get_footer_position() {
            Some(start) if is_at_end && start <= position => {
                IngestError::PossibleFooter { position: start }
            }
            _ => error,
        }
    }

    /// Passes the fields of one batch to the columns, and returns the sums and the position of each row.
    /// Adds their shapes to `shapes`.
    fn read_rows(
        &mut self,
        shapes: &mut Vec<RowShape>,
    ) -> Result<(Vec<FieldSums>, Vec<Position>), IngestError> {
        let (mut sums, mut positions, mut step_row_count) = (Vec::new(), Vec::new(), 0);
        while sums.len() + step_row_count <= TARGET_BATCH_ROW_COUNT {
            let mut chunks =
                self.next_chunks.take().unwrap_or_else(|| self.source.read_chunks())?;
            if chunks.is_empty() {
                break;
            }
            if let Some(index) = chunks.iter().position(|chunk| chunk.error.is_some()) {
                chunks.truncate(index + 1);
            }
            let push_fields = |(index, reader): (usize, &mut ColumnReader)| {
                for chunk in &chunks {
                    reader.push_fields(&chunk.columns[index], &chunk.positions);
                }
            };
            let (next_chunks, ()) = rayon::join(
                || self.source.read_chunks(),
                || self.column_readers.par_iter_mut().enumerate().for_each(push_fields),
            );
            self.next_chunks = Some(next_chunks);
            // The first batch is never short, since it holds the evidence for each column's notation.
            if self.unmapped_sums.2 > 0 {
                step_row_count = chunks.iter().map(|chunk| chunk.positions.len()).sum();
            }
            for chunk in chunks {
                sums.extend(chunk.sums);
                self.notices.merge(chunk.notices);
                self.samples.merge(&chunk.samples);
                self.totals.check_labels(chunk.labeled_rows, chunk.positions.last().copied())?;
                for index in 0..=chunk.shapes.len() {
                    if chunk.header_indexes.binary_search(&index).is_ok() {
                        self.shapes.check_row_before_header()?;
                    }
                    if let Some(&shape) = chunk.shapes.get(index) {
                        match self.keeps_totals_rows {
                            true => self.shapes.add_record(chunk.positions[index], shape),
                            false => self.shapes.add_row(chunk.positions[index], shape)?,
                        }
                    }
                }
                positions.extend(chunk.positions);
                shapes.extend(chunk.shapes);
                shapes.resize(positions.len(), RowShape::default());
                chunk.error.map_or(Ok(()), Err)?;
            }
        }
        Ok((sums, positions))
    }
}

impl Iterator for RowReader<'_> {
    type Item = Result<SourceBatch, IngestError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.has_failed {
            return None;
        }
        // Inside the pool, this thread takes part in each parallel step instead of sleeping.
        rayon::scope(|_| self.read_batch()).inspect_err(|_| self.has_failed = true).transpose()
    }
}
