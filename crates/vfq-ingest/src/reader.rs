//! Turns CSV records into row batches.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use vfq_core::ids::AttributeId;
use vfq_core::rows::RowBatch;
use vfq_core::schema::Attribute;

use crate::IngestOptions;
use crate::column::ColumnReader;
use crate::error::IngestError;
use crate::header::{Header, MappedField};
use crate::notice::{Notice, Notices};
use crate::records::{Record, RecordReader, SampledInput, detect_delimiter, sample_input};
use crate::value::ValueParser;

/// The maximum number of rows in one batch.
const MAX_BATCH_ROW_COUNT: usize = 1 << 16;

/// Opens the CSV file at `path` for an owner that holds `attributes`.
pub fn read_file(
    path: &Path,
    attributes: &[(AttributeId, &Attribute)],
    options: &IngestOptions,
) -> Result<CsvReader<File>, IngestError> {
    let file =
        File::open(path).map_err(|source| IngestError::Open { path: path.into(), source })?;
    CsvReader::new(file, attributes, options)
}

/// An iterator over the row batches of a CSV stream. It ends after the first error.
pub struct CsvReader<R> {
    records: RecordReader<SampledInput<R>>,
    header: Header,
    columns: Vec<ColumnReader>,
    /// The field count of the first data row, which every later row must have too.
    field_count: Option<usize>,
    notices: Notices,
    has_failed: bool,
}

impl<R: Read> CsvReader<R> {
    /// Detects the delimiter of `input`, finds its header and maps its columns to `attributes`.
    pub fn new(
        input: R,
        attributes: &[(AttributeId, &Attribute)],
        options: &IngestOptions,
    ) -> Result<Self, IngestError> {
        let (sample, input) = sample_input(input)?;
        let delimiter =
            options.delimiter.map_or_else(|| detect_delimiter(&sample), |given| given.0);
        let header = Header::find(&sample, delimiter, attributes, &options.mappings)?;
        let create_column = |field: &MappedField| {
            let parser = ValueParser::new(&field.attribute.value_type, options, delimiter);
            ColumnReader::new(field.clone(), parser)
        };
        let columns = header.mapped_fields.iter().map(create_column).collect();
        let notices = Notices::new(header.list_skipped_columns(attributes, &options.mappings));
        Ok(Self {
            records: RecordReader::new(input, delimiter),
            header,
            columns,
            field_count: None,
            notices,
            has_failed: false,
        })
    }

    /// Returns one message for each kind of input so far that was skipped or not stored literally.
    pub fn format_notices(&self) -> Vec<String> {
        self.notices.format_messages()
    }

    fn read_batch(&mut self) -> Result<Option<RowBatch>, IngestError> {
        let outcome = self.read_rows();
        let (mut columns, mut errors) = (Vec::new(), Vec::new());
        for column in &mut self.columns {
            match column.take_column(&mut self.notices) {
                Ok(values) => columns.push(values),
                Err(error) => errors.push(error),
            }
        }
        // Invalid values precede the malformed row, if any, that ended the batch.
        if let Some(error) = errors.into_iter().min_by_key(|error| error.line) {
            return Err(IngestError::InvalidValue(error));
        }
        let row_count = outcome?;
        Ok((row_count > 0).then(|| RowBatch { row_count, columns: columns.into_iter().collect() }))
    }

    /// Passes up to [`MAX_BATCH_ROW_COUNT`] data rows to the columns and returns their number.
    fn read_rows(&mut self) -> Result<usize, IngestError> {
        let mut row_count = 0;
        while row_count < MAX_BATCH_ROW_COUNT {
            let Some(record) = self.records.read_record()? else { break };
            if record.is_blank() {
                self.notices.add_rows(Notice::BlankRow, 1);
            } else if record.line <= self.header.line {
                self.notices.add_rows(Notice::TitleRow, u64::from(record.line < self.header.line));
            } else if self.header.is_repeated_by(record) {
                self.notices.add_rows(Notice::RepeatedHeader, 1);
            } else {
                let expected = *self.field_count.get_or_insert(record.field_count());
                check_field_count(record, &self.header, expected)?;
                self.columns.iter_mut().for_each(|column| column.push_field(record));
                row_count += 1;
            }
        }
        self.notices.add_rows(Notice::BlankRow, self.records.take_empty_line_count());
        Ok(row_count)
    }
}

impl<R: Read> Iterator for CsvReader<R> {
    type Item = Result<RowBatch, IngestError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.has_failed {
            return None;
        }
        self.read_batch().inspect_err(|_| self.has_failed = true).transpose()
    }
}

/// Rejects a row whose fields may have shifted. Surplus fields must be empty, and present in every
/// row: otherwise a trailing delimiter could not be told from an unquoted one inside a value.
fn check_field_count(
    record: Record<'_>,
    header: &Header,
    expected: usize,
) -> Result<(), IngestError> {
    let (line, actual) = (record.line, record.field_count());
    let has_surplus_value =
        (header.names.len()..actual).any(|index| !record.get_field(index).is_empty());
    if has_surplus_value || actual < header.named_field_count() {
        return Err(IngestError::FieldCount { line, expected: header.named_field_count(), actual });
    }
    if actual != expected {
        return Err(IngestError::FieldCount { line, expected, actual });
    }
    Ok(())
}
