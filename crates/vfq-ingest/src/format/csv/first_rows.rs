//! Checks that the rows around the detected header cannot be read in another way.

use crate::IngestOptions;
use crate::error::{IngestError, ValueError};
use crate::field::Field;
use crate::mapping::Mapping;
use crate::value::ValueParser;

/// Checks `rows`, the first non-blank ones of a file with their lines, against `header_line`.
pub fn check_first_rows(
    rows: &[(u64, Vec<String>)],
    header_line: u64,
    mapping: &Mapping,
    options: &IngestOptions,
) -> Result<(), IngestError> {
    let header_index = rows.partition_point(|&(line, _)| line < header_line);
    let header = &rows[header_index].1;
    for (index, (line, fields)) in rows[..header_index].iter().enumerate() {
        let mut headers = rows[..index].iter().map(|(_, names)| names).chain([header]);
        if headers.any(|names| could_be_record(names, fields, mapping, options)) {
            return Err(IngestError::RecordAboveHeader { line: *line, header_line });
        }
    }
    // R and pandas can write a row number without a name for its column.
    let could_be_numbered = |(_, fields): &(u64, Vec<String>)| {
        fields[0].parse::<u64>().is_ok()
            && count_values(header, &fields[1..], mapping, options) > Some(0)
    };
    let later_rows = &rows[header_index + 1..];
    let row_count = later_rows.iter().take_while(|row| row.1.len() == header.len() + 1).count();
    let later_rows = &later_rows[..row_count];
    let is_shift_valid = later_rows
        .iter()
        .all(|(_, fields)| count_values(header, &fields[1..], mapping, options).is_some());
    match later_rows.iter().find(|row| is_shift_valid && could_be_numbered(row)) {
        Some(&(line, ref fields)) if fields[header.len()].is_empty() => {
            Err(IngestError::PossibleRowNames { line })
        }
        _ => Ok(()),
    }
}

/// Whether `fields` are valid under the header `names`, and hold more than a title could.
fn could_be_record(
    names: &[String],
    fields: &[String],
    mapping: &Mapping,
    options: &IngestOptions,
) -> bool {
    let is_title = || {
        fields.iter().filter(|field| !field.is_empty()).count() == 1
            && (fields.len() > 1 || fields[0].contains(' '))
    };
    names.len() == fields.len()
        && !is_title()
        && count_values(names, fields, mapping, options).is_some_and(|count| count > 0)
}

/// Counts the mapped `fields` that are not NULL, unless one of them is invalid.
fn count_values(
    names: &[String],
    fields: &[String],
    mapping: &Mapping,
    options: &IngestOptions,
) -> Option<usize> {
    use ValueError::{AmbiguousDate, AmbiguousNumber, SentinelDate};
    let results = mapping.columns.iter().filter_map(|column| {
        let field = Field::Text(fields[column.find_index(names).ok()??].as_str().into());
        Some(ValueParser::new(column, options, None, None).parse_field(&field))
    });
    let counts = results.map(|result| match result {
        Ok((value, _)) => Some(usize::from(!value.is_null())),
        Err(AmbiguousDate | AmbiguousNumber | SentinelDate) => Some(1),
        Err(_) => None,
    });
    counts.sum()
}
