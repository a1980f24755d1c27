//! Finds footers, trailers and header records by their shape, whatever words they use.
//!
//! Records resemble each other: some columns are filled in all of them, and some have a digit in all
//! of them. A row that breaks this pattern where such rows occur is an error, and is never dropped.

use crate::error::{IngestError, Position};
use crate::field_class::FieldClass;
use crate::format::FieldChunk;
use crate::row_shape::{FIRST_UNMAPPED_BIT, RowShape};
use crate::totals_labels::FieldRole;
use crate::trailer_tag::TrailerFinder;

/// After this many records with a date, a code or a category, a last row without one is doubtful.
const MIN_CONCLUSIVE_ROW_COUNT: u64 = 8;
/// The most possible headings that are compared with each row.
const MAX_HEADING_COUNT: usize = 256;

/// Checks the shapes of one file's rows.
pub(crate) struct ShapeChecker {
    /// The mapped dates, codes and categories.
    dimensions: u64,
    /// Whether the user has declared that the last rows are records.
    accepts_last_rows: bool,
    /// Those of `dimensions` that any record has, or `None` once a record has none.
    used_dimensions: Option<u64>,
    record_count: u64,
    first_row: Option<(Position, RowShape)>,
    last_row: Option<(Position, RowShape)>,
    /// What the records after `first_row` have in common.
    later_pattern: Option<RowShape>,
    /// The first of the latest rows that may be a footer, and what they have in common.
    footer: Option<(Position, RowShape)>,
    /// The rows without a mapped field that share none of `field_kinds`: the first of each shape.
    headings: Vec<(Position, RowShape)>,
    /// The union of [`RowShape::list_field_kinds`] over the rows with a mapped field.
    field_kinds: Option<[u64; 3]>,
    /// The number of rows without any of `dimensions`.
    sparse_row_count: u64,
    trailers: TrailerFinder,
}

impl ShapeChecker {
    /// `roles` has one entry for each mapped column.
    pub fn new(roles: impl Iterator<Item = FieldRole>, accepts_last_rows: bool) -> Self {
        let dimensions = (roles.enumerate().filter(|&(_, role)| role == FieldRole::Dimension))
            .map(|(index, role)| RowShape::get_column_bit(role, index))
            .sum();
        Self {
            dimensions,
            accepts_last_rows,
            used_dimensions: Some(0),
            record_count: 0,
            first_row: None,
            last_row: None,
            later_pattern: None,
            footer: None,
            headings: Vec::new(),
            field_kinds: None,
            sparse_row_count: 0,
            trailers: TrailerFinder::default(),
        }
    }

    /// Adds the rows of `chunk`. With `are_records`, the user has declared that of all rows.
    pub fn add_chunk(&mut self, chunk: &FieldChunk, are_records: bool) -> Result<(), IngestError> {
        let mut header_indexes = chunk.header_indexes.iter().peekable();
        for index in 0..=chunk.shapes.len() {
            while header_indexes.next_if_eq(&&index).is_some() {
                self.check_row_before_header()?;
                self.trailers = TrailerFinder::default();
            }
            if let Some(&code) = chunk.leading_codes.get(index).filter(|_| !are_records) {
                self.trailers.add_row(chunk.positions[index], code);
            }
            match chunk.shapes.get(index) {
                Some(&shape) if are_records => self.add_record(chunk.positions[index], shape),
                Some(&shape) => self.add_row(chunk.positions[index], shape)?,
                None => {}
            }
        }
        Ok(())
    }

    fn add_row(&mut self, position: Position, row: RowShape) -> Result<(), IngestError> {
        self.last_row = Some((position, row));
        self.sparse_row_count += u64::from(row.filled & self.dimensions == 0);
        if row.has_mapped_field() {
            let kinds = self.field_kinds.get_or_insert_default().iter_mut();
            kinds.zip(row.list_field_kinds()).for_each(|(columns, own)| *columns |= own);
        } else if row.filled != 0
            && self.headings.len() < MAX_HEADING_COUNT
            && self.headings.iter().all(|&(_, heading)| heading != row)
        {
            self.headings.push((position, row));
        }
        self.headings.retain(|(_, heading)| {
            let mut kinds = self.field_kinds.into_iter().flatten().zip(heading.list_field_kinds());
            kinds.all(|(columns, own)| columns & own == 0)
        });
        let Some((_, first_row)) = self.first_row else {
            self.first_row = Some((position, row));
            self.count_record(row);
            return Ok(());
        };
        let pattern = first_row.intersect(self.later_pattern);
        let footer = self.footer.take();
        if self.may_be_footer(row, pattern) {
            let (position, first) = footer.unwrap_or((position, row));
            let labels = first.labels | (row.labels * u64::from(self.lacks_dimensions(row)));
            self.footer = Some((position, RowShape { labels, ..row.intersect(Some(first)) }));
            return Ok(());
        }
        // A record follows, so the rows were no footer, unless two files have been concatenated.
        if let Some((position, rows)) = footer
            && rows.labels & pattern.with_digit != 0
            && self.lacks_dimensions(rows)
        {
            return Err(IngestError::UnlikeRecords { position });
        }
        footer.into_iter().for_each(|(_, rows)| self.count_record(rows));
        self.count_record(row);
        let rows = row.intersect(footer.map(|(_, rows)| rows));
        self.later_pattern = Some(rows.intersect(self.later_pattern));
        Ok(())
    }

    /// Adds a `row` that the user has declared to be a record, whatever its shape.
    fn add_record(&mut self, position: Position, row: RowShape) {
        match self.first_row {
            Some(_) => self.later_pattern = Some(row.intersect(self.later_pattern)),
            None => self.first_row = Some((position, RowShape { labels: 0, ..row })),
        }
        self.count_record(row);
    }

    /// Rejects the latest row, which a repeated header follows, if it may be that header's title, or a trailer.
    fn check_row_before_header(&self) -> Result<(), IngestError> {
        let Some(((position, row), (_, first_row))) = self.last_row.zip(self.first_row) else {
            return Ok(());
        };
        let is_unmapped = row.filled != 0 && !row.has_mapped_field();
        if row.has_one_field(first_row) || is_unmapped || self.trailers.trailer_position.is_some() {
            Err(IngestError::UnlikeRecords { position })
        } else {
            Ok(())
        }
    }

    /// Whether `row`, which follows the last record, has the shape of another one.
    pub fn has_record_shape(&self, row: RowShape) -> bool {
        let may_be_footer = match self.first_row {
            Some((_, first_row)) => {
                self.may_be_footer(row, first_row.intersect(self.later_pattern))
            }
            None => self.dimensions != 0 && self.lacks_dimensions(row),
        };
        row.has_mapped_field() && !may_be_footer
    }

    /// Whether `row` has a date, a code or a category.
    pub fn has_dimension(&self, row: RowShape) -> bool {
        row.filled & self.dimensions != 0
    }

    /// Whether `row` has a single field unlike the first record, as a line of text has.
    pub fn is_single_field(&self, row: RowShape) -> bool {
        self.first_row.is_some_and(|(_, first_row)| row.has_one_field(first_row))
    }

    /// Whether `row` lacks a column that every record has.
    pub fn lacks_common_column(&self, row: RowShape) -> bool {
        (self.first_row)
            .is_some_and(|(_, first)| first.intersect(self.later_pattern).filled & !row.filled != 0)
    }

    /// Returns the position from which the rows so far may be a footer.
    pub fn get_footer_position(&self) -> Option<Position> {
        let trailer = self.trailers.trailer_position;
        self.footer.map(|(position, _)| position).or(trailer).filter(|_| !self.accepts_last_rows)
    }

    /// Checks the first and the last rows of the complete file.
    pub fn check_outer_rows(&self) -> Result<(), IngestError> {
        if let Some(position) = self.get_footer_position() {
            return Err(IngestError::PossibleFooter { position });
        }
        let header =
            self.first_row.filter(|&(_, row)| self.may_be_header(row) || self.may_be_heading(row));
        let heading = self.headings.first().copied().filter(|_| self.field_kinds.is_some());
        header
            .or(heading)
            .map_or(Ok(()), |(position, _)| Err(IngestError::UnlikeRecords { position }))
    }

    /// Whether `first_row` has a label, or is the only one of many rows without a date or a code
    /// and lacks another of their columns. A row with an identifier and a mapped field is a record.
    fn may_be_header(&self, first_row: RowShape) -> bool {
        self.later_pattern.is_some_and(|pattern| {
            self.has_label(first_row, pattern)
                || first_row.filled & self.dimensions == 0
                    && self.sparse_row_count == 1
                    && self.record_count > MIN_CONCLUSIVE_ROW_COUNT
                    && pattern.filled & !first_row.filled & !self.dimensions != 0
                    && !(first_row.has_mapped_field() && first_row.has_identifier(pattern))
        })
    }

    /// Whether `first_row` has only an unmapped label or phrase, although records have several mapped
    /// fields. A report that is grouped by a column starts so, and its records can repeat that text.
    fn may_be_heading(&self, first_row: RowShape) -> bool {
        let filled = self.field_kinds.into_iter().flatten().fold(0, |union, kind| union | kind);
        first_row.filled.count_ones() == 1
            && first_row.labels | first_row.phrases >= FIRST_UNMAPPED_BIT
            && (filled & (FIRST_UNMAPPED_BIT - 1)).count_ones() > 1
    }

    fn count_record(&mut self, row: RowShape) {
        let dimensions = row.filled & self.dimensions;
        self.used_dimensions =
            self.used_dimensions.filter(|_| dimensions != 0).map(|used| used | dimensions);
        self.record_count += 1;
    }

    fn may_be_footer(&self, row: RowShape, pattern: RowShape) -> bool {
        let missing = (pattern.filled | self.used_dimensions.unwrap_or(0)) & !row.filled;
        let is_sparse = missing.count_ones() >= 2
            || self.record_count >= MIN_CONCLUSIVE_ROW_COUNT && !row.has_identifier(pattern);
        self.has_label(row, pattern)
            || self.lacks_dimensions(row) && is_sparse
            || row.filled & self.dimensions == 0
                && missing & FIRST_UNMAPPED_BIT != 0
                && row.filled & !pattern.filled == 0
    }

    /// Whether `row` has text such as `TRL` where the records have a number or an identifier.
    fn has_label(&self, row: RowShape, pattern: RowShape) -> bool {
        let (labels, has_dimension) =
            (row.labels & pattern.with_digit, row.filled & self.dimensions != 0);
        // In a row with a date or a code, text in a later unmapped column is a remark.
        let label_columns = if has_dimension { 2 * FIRST_UNMAPPED_BIT - 1 } else { u64::MAX };
        labels & label_columns != 0 && pattern.filled & !row.filled != 0
            || labels & FIRST_UNMAPPED_BIT != 0 && !has_dimension
    }

    /// Whether `row` is the first without any date, code or category.
    fn lacks_dimensions(&self, row: RowShape) -> bool {
        row.filled & self.dimensions == 0 && self.used_dimensions.is_some()
    }
}

/// Whether `field` is text without a digit, and so neither a number, a date nor NULL.
pub(crate) fn is_label(field: &[u8]) -> bool {
    FieldClass::new(field, FieldRole::Measure).is_label()
}
