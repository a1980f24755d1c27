//! Turns the fields of any file format into row batches.

mod findings;

use std::io::Read;
use std::mem::take;

use rayon::prelude::*;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value::Value;
use vfq_rows::{Column, RowBatch};
use vfq_store::{LoadBatch, PatientSpelling};

use crate::IngestOptions;
use crate::column::ColumnReader;
use crate::column_samples::ColumnSamples;
use crate::columns::{MappedColumn, is_similar_name};
use crate::error::redaction::REDACTED_TEXT;
use crate::error::{IngestError, Position};
use crate::field::Field;
use crate::file_patterns::PatternChecker;
use crate::footer::ShapeChecker;
use crate::format::{Deletions, FieldChunk, FieldSource, open_stream};
use crate::key_secret::KeySecret;
use crate::mapping::Mapping;
use crate::notice::{Notice, Notices};
use crate::options::TotalsRows;
use crate::partition::Partition;
use crate::record_key::RecordKeys;
use crate::row_shape::RowShape;
use crate::totals::TotalsChecker;
use crate::totals_labels::{FieldRole, LabelKind, LabeledRow};
use crate::value::ValueParser;

/// The number of rows that a batch approaches: the size of an owner's storage block.
const TARGET_BATCH_ROW_COUNT: usize = 1 << 16;

/// What to read from an input, and how.
#[derive(Clone)]
pub struct ReadSettings {
    /// The attributes that the owner holds.
    pub attributes: Vec<(AttributeId, Attribute)>,
    /// The flags and the mapping.
    pub options: IngestOptions,
    /// Hashes the keys.
    pub key_secret: KeySecret,
    /// Whether the source has loads of an earlier release. Its job may then drop a date column, and
    /// store the written date of a time in UTC, so that its new rows agree with the stored ones.
    pub is_released_source: bool,
    /// Whether a recovery repeats a load of format 4, so that paths, keys, patient identifiers and
    /// `--delete-if` must be read as they were then.
    pub has_legacy_rules: bool,
}

/// Records of a data file, or deletions, in their order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceBatch {
    /// The values, keys and versions.
    pub records: LoadBatch,
    /// The position of each record in the file.
    pub positions: Vec<Position>,
}

/// What the rows of one batch have besides their values.
#[derive(Default)]
struct RowDetails {
    positions: Vec<Position>,
    shapes: Vec<RowShape>,
    keys: RecordKeys,
    key_error: Option<(Position, IngestError)>,
}

/// An iterator over the row batches of a data file. It ends after the first error.
///
/// It works on the current `rayon` thread pool. The batches do not depend on the thread count.
pub struct RowReader<'a> {
    source: Box<dyn FieldSource + 'a>,
    /// Read while the previous chunks were interned, since neither step keeps all threads busy.
    next_chunks: Option<Result<Vec<FieldChunk>, IngestError>>,
    mapping: Mapping,
    options: IngestOptions,
    /// With `--map`, only unmapped columns that are named like these attributes are reported.
    reported_names: Option<Vec<String>>,
    columns: Vec<MappedColumn>,
    column_readers: Vec<ColumnReader>,
    /// The deletions among the rows of the latest batch, which follow it as a batch of their own.
    deletions: Deletions,
    record_count: u64,
    deletion_count: u64,
    /// Whether another file of the load may have a JSON key that this one lacks.
    pub(crate) is_part: bool,
    samples: ColumnSamples,
    shapes: ShapeChecker,
    totals: TotalsChecker,
    patterns: PatternChecker,
    /// Until a declared footer has been checked, whether it may have a valid record.
    allows_record_as_footer: Option<bool>,
    has_record_as_footer: bool,
    /// Replaces `footer_lines` in a saved mapping, if only its text tells the footer from a record.
    footer_pattern: Option<String>,
    notices: Notices,
    is_at_end: bool,
}

impl ReadSettings {
    /// Returns `error` without patient identifiers, if the input can have any.
    pub(crate) fn redact_patients(&self, mut error: IngestError) -> IngestError {
        let columns =
            self.create_mapping(Partition::default()).into_iter().flat_map(|it| it.columns);
        for column in columns.filter(|column| column.attribute.value_type == ValueType::PatientKey)
        {
            error.redact_patients(&column.name);
        }
        error
    }

    pub(crate) fn create_mapping(&self, partition: Partition) -> Result<Mapping, IngestError> {
        let Self { attributes, options, key_secret, is_released_source, has_legacy_rules } = self;
        let mut mapping =
            Mapping::new(attributes, options, partition, *key_secret, !is_released_source)?;
        mapping.keys.has_legacy_rules = *has_legacy_rules;
        Ok(mapping)
    }
}

impl<'a> RowReader<'a> {
    /// Reads the uncompressed `input`. Parquet needs random access, so it is first copied to memory.
    pub fn from_stream(
        input: impl Read + Send + 'a,
        settings: &ReadSettings,
    ) -> Result<Self, IngestError> {
        let mapping = settings.create_mapping(Partition::default())?;
        Self::new(open_stream(input, &mapping, &settings.options)?, mapping, settings)
    }

    pub(crate) fn new(
        source: Box<dyn FieldSource + 'a>,
        mapping: Mapping,
        ReadSettings { attributes, options, .. }: &ReadSettings,
    ) -> Result<Self, IngestError> {
        let zone = options.find_time_zone()?;
        let create_reader = |(column, decoder): (MappedColumn, _)| {
            let parser = ValueParser::new(&column, options, zone.clone(), source.get_delimiter())
                .with_zone_requirement(mapping.is_strict)
                .with_placeholder_check(!mapping.keys.has_legacy_rules)
                .with_key_secret(mapping.keys.secret, options.ignore_patient_case);
            (column.clone(), ColumnReader::new(column, decoder, parser))
        };
        let (columns, column_readers): (Vec<_>, _) =
            source.list_columns().into_iter().map(create_reader).unzip();
        let unmapped_names = (attributes.iter())
            .filter(|(id, _)| mapping.columns.iter().all(|column| column.attribute_id != *id))
            .map(|(_, attribute)| attribute.name.clone());
        let mut notices = Notices::default();
        notices.add_rows(Notice::FooterLine, options.footer_lines.unwrap_or(0).into());
        let mut samples = ColumnSamples::default();
        for name in source.list_unread_names() {
            samples.add_unread_column(name, Position::Row(1));
        }
        for (name, value) in mapping.partition.names.iter().zip(&mapping.partition.values) {
            if mapping.columns.iter().all(|column| !is_similar_name(name, &column.name)) {
                samples.add_field(name, Position::Row(1), value.as_bytes());
            }
        }
        Ok(Self {
            deletions: Deletions::default(),
            record_count: 0,
            deletion_count: 0,
            is_part: false,
            samples,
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
            patterns: PatternChecker::new(&columns, options.totals_rows == Some(TotalsRows::Keep)),
            allows_record_as_footer: (options.footer_lines.unwrap_or(0) > 0)
                .then_some(!options.is_footer_saved || options.allow_record_as_footer),
            has_record_as_footer: false,
            footer_pattern: None,
            source,
            next_chunks: None,
            mapping,
            options: options.clone(),
            columns,
            column_readers,
            notices,
            is_at_end: false,
        })
    }

    /// Returns the next records. There can be none, if there are deletions or the file has ended.
    fn read_batch(&mut self) -> Result<SourceBatch, IngestError> {
        let mut details = RowDetails::default();
        let outcome = self.read_rows(&mut details);
        let RowDetails { positions, shapes, keys, key_error } = details;
        let results: Vec<_> =
            self.column_readers.par_iter_mut().map(ColumnReader::take_column).collect();
        let (mut rows, mut errors) = (RowBatch::default(), Vec::new());
        for (column, result) in self.columns.iter().zip(results) {
            match result {
                Ok((values, notices)) => {
                    rows.columns.insert(column.attribute_id, values);
                    self.notices.merge(notices);
                }
                Err(error) => errors.push((error.position, IngestError::InvalidValue(error))),
            }
        }
        // Invalid values precede the malformed row, if any, that ended the batch.
        if let Some((position, error)) = errors.into_iter().min_by_key(|error| error.0) {
            return Err(self.attribute_to_footer(position, error));
        }
        outcome?;
        rows.row_count = positions.len();
        self.record_count += rows.row_count as u64;
        let mut spellings =
            Vec::from_iter(self.column_readers.iter_mut().flat_map(ColumnReader::take_spellings));
        if rows.row_count > 0 {
            self.totals.add_batch(&self.columns, &rows, &positions, &shapes)?;
            self.patterns.add_batch(&rows, &positions);
            self.add_partition_columns(&mut rows, &mut spellings)?;
        } else if self.deletions.positions.is_empty() {
            self.is_at_end = true;
            self.check_complete_file()?;
        }
        if let Some((position, error)) = key_error {
            return Err(self.attribute_to_footer(position, error));
        }
        let mut batch = SourceBatch::new(rows, keys, positions, false);
        batch.records.spellings = spellings;
        Ok(batch)
    }

    fn check_complete_file(&mut self) -> Result<(), IngestError> {
        let names = self.source.column_names();
        if self.has_unchecked_columns() {
            if !self.is_part {
                self.mapping.check_presence(names, true)?;
            }
            self.mapping.check_any_column(names)?;
        }
        self.totals.check_last_row(&self.columns)?;
        self.shapes.check_outer_rows()?;
        self.patterns.check_file()?;
        if self.record_count > 0 {
            self.samples.check_columns(&self.mapping, names)?;
        }
        self.check_declared_footer()
    }

    /// Adds the columns that only the file's directories supply. In JSON, they replace each NULL.
    fn add_partition_columns(
        &mut self,
        rows: &mut RowBatch,
        spellings: &mut Vec<PatientSpelling>,
    ) -> Result<(), IngestError> {
        for column @ MappedColumn { attribute_id, attribute, name } in &self.mapping.columns {
            let Some(text) = self.mapping.partition.find_value(name) else { continue };
            let get_value = |row_index| rows.get_value(*attribute_id, row_index);
            let null_count =
                (0..rows.row_count).filter(|&index| get_value(index).is_null()).count();
            if null_count == 0
                || rows.columns.contains_key(attribute_id) && !self.source.has_row_keys()
            {
                continue;
            }
            let mut parser =
                ValueParser::new(column, &self.options, self.options.find_time_zone()?, None)
                    .with_zone_requirement(self.mapping.is_strict)
                    .with_placeholder_check(!self.mapping.keys.has_legacy_rules)
                    .with_key_secret(self.mapping.keys.secret, false);
            parser.infer_notation([text].into_iter());
            let field = Field::Text(text.into());
            let result = parser.parse_field(&field);
            let result =
                result.and_then(|parsed| parser.check_spelling(&field, &parsed).and(Ok(parsed)));
            spellings.extend(parser.take_spellings());
            let (default, conversion) = result.map_err(|cause| {
                let is_key = attribute.value_type == ValueType::PatientKey;
                let text = if is_key { REDACTED_TEXT } else { text };
                let (directory, attribute) = (format!("{name}={text}"), attribute.name.clone());
                IngestError::InvalidPartition { directory, attribute, cause }
            })?;
            if let Some(conversion) = conversion {
                let notice = Notice::Converted { column: name.clone(), conversion };
                self.notices.add_rows(notice, null_count as u64);
            }
            let values = (0..rows.row_count).map(get_value);
            let values = values.map(|value| if value.is_null() { default.clone() } else { value });
            let values = Column::from_values(&attribute.value_type, values);
            rows.columns.insert(*attribute_id, values);
        }
        Ok(())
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
        if is_text || chunk.labeled_rows.iter().any(is_label) {
            return Ok(());
        }
        if let Some(row) = shape.filter(|&row| !self.shapes.has_record_shape(row)) {
            if values.contains(&None) || !self.shapes.has_dimension(row) {
                return Ok(());
            }
            // `TRL,2026-03-05,,12` has the shape of a record whose identifier lacks a digit.
            self.footer_pattern = self.source.get_footer_pattern();
            return if is_allowed { Ok(()) } else { Err(IngestError::RecordAsFooter { position }) };
        }
        // The saved permission ends this check for all later files, so it needs a valid record.
        // With `--totals-rows keep`, no label shows whether the footer is one.
        self.has_record_as_footer = self.options.totals_rows != Some(TotalsRows::Keep)
            && !values.contains(&None)
            && chunk.labeled_rows.iter().all(|row| row.position > position)
            && shape.is_some_and(|row| !self.shapes.is_single_field(row));
        if is_allowed { Ok(()) } else { Err(IngestError::RecordAsFooter { position }) }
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

    /// Passes the fields of one batch to the columns, and the rest of its rows to `details`.
    fn read_rows(&mut self, details: &mut RowDetails) -> Result<(), IngestError> {
        let keeps_totals_rows = self.options.totals_rows == Some(TotalsRows::Keep);
        let mut step_row_count = 0;
        while details.positions.len().max(self.deletions.positions.len()) + step_row_count
            <= TARGET_BATCH_ROW_COUNT
        {
            let mut chunks =
                self.next_chunks.take().unwrap_or_else(|| self.source.read_chunks())?;
            if chunks.is_empty() {
                break;
            }
            if let Some(index) = chunks.iter().position(|chunk| chunk.error.is_some()) {
                chunks.truncate(index + 1);
            }
            let keys = Vec::from_iter(chunks.iter_mut().map(|chunk| take(&mut chunk.keys)));
            let push_fields = |(index, reader): (usize, &mut ColumnReader)| {
                for chunk in &chunks {
                    reader.push_fields(&chunk.columns[index], &chunk.positions);
                }
            };
            let mut check_shapes = || {
                chunks
                    .iter()
                    .map(|chunk| self.shapes.add_chunk(chunk, keeps_totals_rows))
                    .enumerate()
                    .find_map(|(index, result)| Some((index, result.err()?)))
            };
            let readers = self.column_readers.par_iter_mut().with_max_len(1).enumerate();
            let mut shape_error = None;
            rayon::scope(|scope| {
                scope.spawn(|_| readers.for_each(push_fields));
                scope.spawn(|_| shape_error = check_shapes());
                scope.spawn(|_| details.append_chunks(&chunks, keys));
                self.next_chunks = Some(self.source.read_chunks());
            });
            // The first batch is never short, since it holds the evidence for each column's notation.
            if self.record_count > 0 {
                step_row_count = chunks.iter().map(|chunk| chunk.positions.len()).sum();
            }
            for (chunk_index, chunk) in chunks.into_iter().enumerate() {
                details.key_error = details.key_error.take().or(chunk.key_error);
                self.deletions.positions.extend(chunk.deletions.positions);
                self.deletions.keys.append_keys(chunk.deletions.keys);
                self.notices.merge(chunk.notices);
                self.samples.merge(&chunk.samples);
                self.totals.check_labels(chunk.labeled_rows, chunk.positions.last().copied())?;
                if let Some((_, error)) = shape_error.take_if(|(index, _)| *index == chunk_index) {
                    return Err(error);
                }
                chunk.error.map_or(Ok(()), Err)?;
            }
        }
        Ok(())
    }
}

impl RowDetails {
    /// Appends the positions and shapes of `chunks`, and the `keys` that were taken from them.
    fn append_chunks(&mut self, chunks: &[FieldChunk], keys: Vec<RecordKeys>) {
        for (chunk, keys) in chunks.iter().zip(keys) {
            self.keys.append_keys(keys);
            self.positions.extend_from_slice(&chunk.positions);
            self.shapes.extend_from_slice(&chunk.shapes);
            self.shapes.resize(self.positions.len(), RowShape::default());
        }
    }
}

impl SourceBatch {
    fn new(rows: RowBatch, keys: RecordKeys, positions: Vec<Position>, is_deleted: bool) -> Self {
        let RecordKeys { hashes: keys, aliases: key_aliases, versions } = keys;
        let is_deleted = if is_deleted { vec![true; rows.row_count] } else { Vec::new() };
        Self {
            records: LoadBatch {
                rows,
                keys,
                key_aliases,
                versions,
                is_deleted,
                spellings: Vec::new(),
            },
            positions,
        }
    }
}

impl Iterator for RowReader<'_> {
    type Item = Result<SourceBatch, IngestError>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.is_at_end {
            let Deletions { positions, keys } = take(&mut self.deletions);
            if !positions.is_empty() {
                self.deletion_count += positions.len() as u64;
                let rows = RowBatch { row_count: positions.len(), ..RowBatch::default() };
                return Some(Ok(SourceBatch::new(rows, keys, positions, true)));
            }
            // Inside the pool, this thread takes part in each parallel step instead of sleeping.
            match rayon::scope(|_| self.read_batch()).inspect_err(|_| self.is_at_end = true) {
                Ok(batch) if batch.positions.is_empty() => {}
                result => return Some(result),
            }
        }
        None
    }
}
