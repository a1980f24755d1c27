//! Encodes result columns and rows.

use std::fmt::Write;

use bytes::{BufMut, BytesMut};
use pgwire::messages::PgWireBackendMessage as Reply;
use pgwire::messages::data::{DataRow, FieldDescription, NoData, RowDescription};
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value::encode_date;
use vfq_plan::query::Term;
use vfq_plan::table::{Cell, CellType, ResultColumn};
use vfq_report::{Listing, escape_for_spreadsheet, escape_for_terminal};

use super::error::{PostgresError, SqlState};
use super::types::{EPOCH_DAYS, NUMERIC_NEGATIVE, ScalarType, WireFormat};

/// A sum of integers up to this magnitude is a `bigint`, which holds it over 9 × 10^12 rows.
const MAX_BIGINT_ADDEND: i64 = 1_000_000;
/// PostgreSQL's own limit.
const MAX_COLUMNS: usize = 1_664;
/// The declared precision of a `numeric` column: the digits of an `i128`.
pub(super) const NUMERIC_PRECISION: i32 = 38;

#[derive(Debug, Clone, PartialEq)]
pub(super) struct Column {
    name: String,
    pub cell_type: CellType,
    pub format: WireFormat,
    /// Whether a `numeric` is described without a scale, because parameters can change it.
    pub has_variable_scale: bool,
}

#[derive(Clone)]
pub(super) struct ResultSet {
    pub columns: Vec<Column>,
    pub rows: Vec<Vec<Cell>>,
}

impl Column {
    pub fn new(name: &str, cell_type: CellType) -> Self {
        Self {
            name: name.to_owned(),
            cell_type,
            format: WireFormat::Text,
            has_variable_scale: false,
        }
    }

    /// Returns whether values of `cell_type` conform to the column's description.
    pub fn accepts_type(&self, cell_type: CellType) -> bool {
        match (self.cell_type, cell_type) {
            (CellType::Decimal { .. }, CellType::Decimal { .. }) if self.has_variable_scale => true,
            (described, actual) => described == actual,
        }
    }

    fn encode_cell(&self, cell: &Cell, output: &mut BytesMut) -> Result<(), PostgresError> {
        match (self.format, cell) {
            (_, &Cell::Integer(integer)) if self.cell_type == CellType::Integer => {
                let integer = i64::try_from(integer).map_err(|_| {
                    let message = format!("{} {integer} is out of range for bigint", self.name);
                    PostgresError::new(SqlState::OutOfRange, message)
                })?;
                match self.format {
                    WireFormat::Text => append_text(cell, output),
                    WireFormat::Binary => output.put_i64(integer),
                }
            }
            (WireFormat::Text, &Cell::Boolean(flag)) => {
                output.put_u8(if flag { b't' } else { b'f' })
            }
            (WireFormat::Text, _) | (_, Cell::Text(_) | Cell::Null) => append_text(cell, output),
            (_, Cell::Integer(_) | Cell::Decimal { .. }) => {
                append_numeric(&cell.to_string(), output)
            }
            (_, &Cell::Float(number)) => output.put_f64(number),
            (_, &Cell::Date(date)) => output.put_i32((encode_date(date) - EPOCH_DAYS) as i32),
            (_, &Cell::Boolean(flag)) => output.put_u8(flag.into()),
        }
        Ok(())
    }
}

impl From<Listing> for ResultSet {
    fn from(Listing { columns, rows }: Listing) -> Self {
        let columns = columns.iter().map(|&(name, cell_type)| Column::new(name, cell_type));
        Self { columns: columns.collect(), rows }
    }
}

/// Converts the columns of a query. Their types depend on `schema` only, never on the values.
pub(super) fn convert_columns(
    columns: &[ResultColumn],
    schema: &[Attribute],
) -> Result<Vec<Column>, PostgresError> {
    if columns.len() > MAX_COLUMNS {
        let message =
            format!("the result has {} columns; the limit is {MAX_COLUMNS}", columns.len());
        return Err(PostgresError::new(SqlState::LimitExceeded, message));
    }
    let convert_column = |column: &ResultColumn| {
        if let Term::Sum(id) = column.term
            && let ValueType::Integer { min, max } = schema[id.index()].value_type
            && max.max(-min) > MAX_BIGINT_ADDEND
        {
            return Column::new(&column.name, CellType::Decimal { scale: 0 });
        }
        Column::new(&column.name, column.cell_type)
    };
    Ok(columns.iter().map(convert_column).collect())
}

/// Describes `columns`, which are empty for a statement that returns no rows.
///
/// JDBC uses a type's size only to estimate a result's. If that is unbounded or large, it sends a
/// `Sync` between the queries of a prepared string, which would then not share their owners.
pub(super) fn describe_columns(columns: &[Column], is_jdbc: bool) -> Reply {
    if columns.is_empty() {
        return Reply::NoData(NoData::new());
    }
    let fields = columns.iter().map(|Column { name, cell_type, format, has_variable_scale }| {
        let (size, modifier) = match *cell_type {
            CellType::Integer | CellType::Float => (8, -1),
            CellType::Decimal { .. } if *has_variable_scale => (-1, -1),
            CellType::Decimal { scale } => (-1, encode_numeric_modifier(scale)),
            CellType::Text => (-1, -1),
            CellType::Date => (4, -1),
            CellType::Boolean => (1, -1),
        };
        let size = if is_jdbc { 1 } else { size };
        let oid = ScalarType::from(*cell_type) as u32;
        FieldDescription::new(name.clone(), 0, 0, oid, size, modifier, *format as i16)
    });
    Reply::RowDescription(RowDescription::new(fields.collect()))
}

pub(super) fn encode_numeric_modifier(scale: u8) -> i32 {
    (NUMERIC_PRECISION << 16 | i32::from(scale)) + 4
}

pub(super) fn encode_row(
    columns: &[Column],
    row: Vec<Cell>,
    escapes_text: bool,
) -> Result<DataRow, PostgresError> {
    let mut output = BytesMut::with_capacity(24 * columns.len());
    for (column, cell) in columns.iter().zip(row) {
        output.put_i32(-1);
        let cell = match cell {
            Cell::Null => continue,
            Cell::Text(text) if escapes_text => {
                Cell::text(escape_for_spreadsheet(&escape_for_terminal(&text)))
            }
            other => other,
        };
        let start = output.len();
        column.encode_cell(&cell, &mut output)?;
        let length = (output.len() - start) as i32;
        output[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(DataRow::new(output, columns.len() as i16))
}

fn append_text(cell: &Cell, output: &mut BytesMut) {
    write!(output, "{cell}").expect("the buffer grows");
}

/// Appends the decimal `text` as a binary `numeric`, whose digits have base 10,000.
fn append_numeric(text: &str, output: &mut BytesMut) {
    let magnitude = text.trim_start_matches('-');
    let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let [whole_width, fraction_width] =
        [whole, fraction].map(|part| part.len().next_multiple_of(4));
    let padded = format!("{whole:0>whole_width$}{fraction:0<fraction_width$}");
    let parse_digit =
        |chunk: &[u8]| chunk.iter().fold(0, |digit, byte| digit * 10 + u16::from(byte - b'0'));
    let digits: Vec<_> = padded.as_bytes().chunks(4).map(parse_digit).collect();
    let start = digits.iter().position(|&digit| digit != 0).unwrap_or(0);
    let end = digits.iter().rposition(|&digit| digit != 0).map_or(0, |index| index + 1);
    output.put_u16((end - start) as u16);
    output.put_i16((whole_width / 4) as i16 - 1 - start as i16);
    output.put_u16(if text.starts_with('-') { NUMERIC_NEGATIVE } else { 0 });
    output.put_u16(fraction.len() as u16);
    digits[start..end].iter().for_each(|&digit| output.put_u16(digit));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodes_binary_numerics() {
        for (text, expected) in [
            ("0.00", &[0, 0, 0, 2][..]),
            ("10000", &[1, 1, 0, 0, 1]),
            ("-12345.60", &[3, 1, 0x4000, 2, 1, 2345, 6000]),
            ("0.000012", &[1, -2, 0, 6, 1200]),
        ] {
            let mut output = BytesMut::new();
            append_numeric(text, &mut output);
            let expected: Vec<_> =
                expected.iter().flat_map(|word: &i16| word.to_be_bytes()).collect();
            assert_eq!(output, expected, "{text}");
        }
    }

    #[test]
    fn refuses_to_truncate_an_integer() {
        let columns = [Column::new("total", CellType::Integer)];
        let error = encode_row(&columns, vec![Cell::Integer(1 << 63)], false).unwrap_err();
        assert_eq!(error.state, SqlState::OutOfRange);
    }
}
