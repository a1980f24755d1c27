//! Turns the fields of any file format into row batches.

use std::fs::File;
use std::io::Read;

use rayon::prelude::*;
use vfq_core::ids::AttributeId;
use vfq_core::rows::RowBatch;
use vfq_core::schema::Attribute;

use crate::IngestOptions;
use crate::column::ColumnReader;
use crate::error::IngestError;
use crate::fingerprint::{FieldSums, FingerprintKey, SourceBatch, hash_name};
use crate::format::{FieldChunk, FieldSource, open_file, open_stream};
use crate::identifiers::{IdentifierChecker, IdentifierLayout, Identifiers};
use crate::mapping::{MappedColumn, Mapping, is_similar_name};
use crate::notice::Notices;
use crate::row_hash::mix_bits;
use crate::totals::TotalsChecker;
use crate::value::ValueParser;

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
    /// With `--map`, only unmapped columns that are named like these attributes are reported.
    reported_names: Option<Vec<String>>,
    columns: Vec<MappedColumn>,
    column_readers: Vec<ColumnReader>,
    key: FingerprintKey,
    identifiers: IdentifierChecker,
    totals: TotalsChecker,
    notices: Notices,
    has_failed: bool,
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

    /// Describes the identifier columns of the input so far, if it has any.
    pub fn describe_identifiers(&self) -> Option<Identifiers> {
        let column_names = self.source.column_names();
        let names = self.mapping.list_identifier_names(column_names);
        let names = Vec::from_iter(names.into_iter().map(str::to_owned));
        let attribute_hashes = (self.columns.iter())
            .filter(|column| column_names.contains(&column.name))
            .map(|column| mix_bits(u64::from(column.attribute_id.0) + 1));
        let layout = IdentifierLayout {
            names_hash: names.iter().map(|name| hash_name(name)).fold(0, u64::wrapping_add),
            attributes_hash: attribute_hashes.fold(0, u64::wrapping_add),
        };
        let is_declared = !self.mapping.id_columns.is_empty();
        let reliability = self.identifiers.get_reliability(&names, is_declared);
        (!names.is_empty()).then_some(Identifiers { names, layout, reliability, key: self.key })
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
            let value_type = &column.attribute.value_type;
            let parser =
                ValueParser::new(value_type, options, zone.clone(), source.is_comma_delimited());
            (column.clone(), ColumnReader::new(column, decoder, parser))
        };
        let (columns, column_readers): (Vec<_>, _) =
            source.list_columns().into_iter().map(create_reader).unzip();
        let unmapped_names = (attributes.iter())
            .filter(|(id, _)| columns.iter().all(|column| column.attribute_id != *id))
            .map(|(_, attribute)| attribute.name.clone());
        Ok(Self {
            reported_names: (!options.mappings.is_empty()).then(|| unmapped_names.collect()),
            totals: TotalsChecker::new(options.totals_rows, columns.len()),
            key,
            identifiers: IdentifierChecker::default(),
            source,
            next_chunks: None,
            mapping,
            columns,
            column_readers,
            notices: Notices::default(),
            has_failed: false,
        })
    }

    fn read_batch(&mut self) -> Result<Option<SourceBatch>, IngestError> {
        let outcome = self.read_rows();
        let results: Vec<_> =
            self.column_readers.par_iter_mut().map(ColumnReader::take_column).collect();
        let (mut batch, mut errors) = (RowBatch::default(), Vec::new());
        for (column, result) in self.columns.iter().zip(results) {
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
            return Err(IngestError::InvalidValue(error));
        }
        let sums = outcome?;
        batch.row_count = sums.len();
        if batch.row_count == 0 {
            self.totals.check_last_row(&self.columns)?;
            return Ok(None);
        }
        self.totals.add_batch(&self.columns, &batch);
        self.identifiers.add_rows(&sums);
        Ok(Some(self.key.fingerprint_rows(batch, &sums)))
    }

    /// Passes the fields of one batch to the columns, and returns the sums of each row.
    fn read_rows(&mut self) -> Result<Vec<FieldSums>, IngestError> {
        let (mut sums, mut step_row_count) = (Vec::new(), 0);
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
            step_row_count = chunks.iter().map(|chunk| chunk.positions.len()).sum();
            for chunk in chunks {
                sums.extend(chunk.sums);
                self.notices.merge(chunk.notices);
                self.totals.check_labels(chunk.labeled_rows, chunk.positions.last().copied())?;
                chunk.error.map_or(Ok(()), Err)?;
            }
        }
        Ok(sums)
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
