//! Rosters: CSV files with one party in each row, from `vfq party` or from a spreadsheet.

#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use csv::{ReaderBuilder, StringRecord, Trim};
use encoding_rs::{UTF_8, WINDOWS_1252};
use vfq_core::schema::MAX_ROW_COUNT;
use vfq_files::FileError;

use crate::{AdminError, Party, PartyRole, Problem, Problems};

const MAX_ROSTER_BYTES: u64 = 64 << 20;
const DELIMITERS: [u8; 4] = *b",;\t|";
const DIGIT_GROUP_SEPARATORS: [char; 7] = [',', '.', ' ', '_', '\'', '\u{a0}', '\u{202f}'];
/// A header has at least the first three of [`Party::COLUMNS`].
const REQUIRED_COLUMN_COUNT: usize = 3;
/// `vfq steward list` adds this column, and lists revoked parties too.
const STATUS_COLUMN: &str = "status";

/// The parties in some roster files.
#[derive(Debug, Default)]
pub struct Roster {
    /// The rows, in order.
    pub rows: Vec<RosterRow>,
    /// What the reader ignored or assumed.
    pub notices: Vec<String>,
}

/// A party, and where it is described.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RosterRow {
    /// Names the row in errors.
    pub location: String,
    /// The party.
    pub party: Party,
}

struct Header {
    /// The field index of each of [`Party::COLUMNS`].
    field_indexes: [Option<usize>; 8],
    status_index: Option<usize>,
    field_count: usize,
}

impl From<Party> for RosterRow {
    fn from(party: Party) -> Self {
        Self { location: party.name.clone(), party }
    }
}

impl Roster {
    /// Reads `paths`, and reports every row that cannot be parsed.
    pub fn read(paths: &[impl AsRef<Path>]) -> Result<Self, AdminError> {
        let (mut roster, mut problems) = (Self::default(), Problems::default());
        for path in paths.iter().map(AsRef::as_ref) {
            let mut bytes = Vec::new();
            File::open(path)
                .and_then(|file| file.take(MAX_ROSTER_BYTES + 1).read_to_end(&mut bytes))
                .map_err(FileError::with_path(path))?;
            if bytes.len() as u64 > MAX_ROSTER_BYTES {
                let reason = format!("a roster has at most {MAX_ROSTER_BYTES} bytes");
                return Err(FileError::invalid(path, reason).into());
            }
            roster.add_file(&path.display().to_string(), &bytes, &mut problems);
        }
        Ok(problems.into_result(roster)?)
    }

    fn add_file(&mut self, file_name: &str, bytes: &[u8], problems: &mut Problems) {
        let text = self.decode_text(file_name, bytes);
        let has_header = |&delimiter: &u8| {
            read_records(&text, delimiter)
                .any(|(_, record)| record.is_ok_and(|record| is_header(&record)))
        };
        let Some(delimiter) = DELIMITERS.into_iter().find(has_header) else {
            return problems.0.push((file_name.to_owned(), Problem::MissingHeader));
        };
        let mut header = None;
        for (line, record) in read_records(&text, delimiter) {
            let location = format!("{file_name} line {line}");
            let result = record.and_then(|record| self.add_record(&location, &record, &mut header));
            problems.record(&location, result);
        }
    }

    /// Returns the text with `\n` as its only line break, and without byte order marks.
    fn decode_text(&mut self, file_name: &str, bytes: &[u8]) -> String {
        let (mut text, _, is_malformed) = UTF_8.decode(bytes);
        if is_malformed {
            self.notices.push(format!("{file_name} is not UTF-8, and was read as Windows-1252"));
            text = WINDOWS_1252.decode_without_bom_handling(bytes).0;
        }
        text.replace("\r\n", "\n").replace('\r', "\n").replace('\u{feff}', "")
    }

    /// A header applies until the next one, so files can be concatenated.
    fn add_record(
        &mut self,
        location: &str,
        record: &StringRecord,
        header: &mut Option<Header>,
    ) -> Result<(), Problem> {
        match header {
            _ if is_header(record) => {
                let is_ignored = |name: &&str| {
                    !name.is_empty() && find_column(name).is_none() && !is_status_column(name)
                };
                let ignored: Vec<_> = record.iter().filter(is_ignored).collect();
                if !ignored.is_empty() {
                    self.notices.push(format!("{location}: ignored the columns {ignored:?}"));
                }
                *header = Some(Header::parse(record)?);
            }
            Some(header) if header.is_revoked(record)? => {
                self.notices.push(format!("{location}: ignored a party whose status is revoked"));
            }
            Some(header) => {
                let party = header.parse_party(record)?;
                self.rows.push(RosterRow { location: location.to_owned(), party });
            }
            None if record.iter().any(|field| parse_public_key(field).is_ok()) => {
                return Err(Problem::MissingHeader);
            }
            None => self.notices.push(format!("{location}: ignored a title row")),
        }
        Ok(())
    }
}

/// Returns a roster with a header and the row of `party`.
pub fn format_roster(party: &Party) -> Vec<u8> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    let written = writer.write_record(Party::COLUMNS).and(writer.write_record(party.to_fields()));
    written.ok().and(writer.into_inner().ok()).expect("a vector accepts rows of equal length")
}

impl Header {
    fn parse(record: &StringRecord) -> Result<Self, Problem> {
        let mut header =
            Self { field_indexes: [None; _], status_index: None, field_count: record.len() };
        for (field_index, name) in record.iter().enumerate() {
            if let Some(column) = find_column(name)
                && header.field_indexes[column].replace(field_index).is_some()
            {
                return Err(Problem::DuplicateColumn(Party::COLUMNS[column]));
            }
            if is_status_column(name) && header.status_index.replace(field_index).is_some() {
                return Err(Problem::DuplicateColumn(STATUS_COLUMN));
            }
        }
        Ok(header)
    }

    /// An unknown status is an error, because it may also mean that the party has left.
    fn is_revoked(&self, record: &StringRecord) -> Result<bool, Problem> {
        let status = self.status_index.and_then(|index| record.get(index)).unwrap_or_default();
        match &*normalize_word(status) {
            "" | "enrolled" | "active" | "learner" => Ok(false),
            "revoked" => Ok(true),
            _ => Err(Problem::UnknownStatus(status.to_owned())),
        }
    }

    fn parse_party(&self, record: &StringRecord) -> Result<Party, Problem> {
        if record.iter().skip(self.field_count).any(|field| !field.is_empty()) {
            return Err(Problem::FieldCount { expected: self.field_count, actual: record.len() });
        }
        let get_field = |index: Option<usize>| record.get(index?).filter(|field| !field.is_empty());
        let [role, name, public_key, address, peer_address, kind, region, max_rows] =
            self.field_indexes.map(get_field);
        let [name, address, kind, region] =
            [name, address, kind, region].map(|field| field.unwrap_or_default().to_owned());
        let role = role.ok_or(Problem::MissingValue("role"))?;
        let role = match &*normalize_word(role) {
            "registry" | "registrynode" => PartyRole::new_registry(&address, peer_address)?,
            "coordinator" => PartyRole::Coordinator { address },
            "certifier" => PartyRole::Certifier { address },
            "owner" | "dataowner" => PartyRole::Owner {
                kind,
                region,
                max_rows: max_rows.map(parse_row_count).transpose()?,
            },
            "analyst" => PartyRole::Analyst,
            "auditor" => PartyRole::Auditor,
            _ => return Err(Problem::UnknownRole(role.to_owned())),
        };
        let public_key = parse_public_key(public_key.ok_or(Problem::MissingValue("public_key"))?)?;
        let party = Party { name, public_key, role };
        party.validate().map(|()| party)
    }
}

/// Iterates over the records that are not blank, each with the line on which it starts.
fn read_records(
    text: &str,
    delimiter: u8,
) -> impl Iterator<Item = (u64, Result<StringRecord, Problem>)> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    let mut reader = builder.from_reader(text.as_bytes());
    let records = std::iter::from_fn(move || {
        let (start, mut record) = (reader.position().clone(), StringRecord::new());
        reader.read_record(&mut record).expect("the text is UTF-8 and in memory").then_some(())?;
        let source = &text.as_bytes()[start.byte() as usize..reader.position().byte() as usize];
        // A record's position precedes the empty lines above it.
        let line = start.line() + source.iter().take_while(|&&byte| byte == b'\n').count() as u64;
        // The reader takes everything after an unterminated quote as one field.
        let is_unterminated = record.as_slice().contains('\n')
            && source.iter().filter(|&&byte| byte == b'"').count() % 2 == 1;
        Some((line, if is_unterminated { Err(Problem::UnterminatedQuote) } else { Ok(record) }))
    });
    records.filter(|(_, record)| !record.as_ref().is_ok_and(|record| record.as_slice().is_empty()))
}

fn is_header(record: &StringRecord) -> bool {
    (0..REQUIRED_COLUMN_COUNT)
        .all(|column| record.iter().any(|name| find_column(name) == Some(column)))
}

fn find_column(name: &str) -> Option<usize> {
    let name = normalize_word(name);
    Party::COLUMNS.iter().position(|column| column.chars().filter(|&c| c != '_').eq(name.chars()))
}

fn is_status_column(name: &str) -> bool {
    normalize_word(name) == STATUS_COLUMN
}

/// Maps `Public Key`, `public-key` and `public_key` to the same text.
fn normalize_word(text: &str) -> String {
    text.to_lowercase().replace([' ', '_', '-'], "")
}

fn parse_public_key(text: &str) -> Result<vfq_core::keys::PublicKey, Problem> {
    text.parse().map_err(|_| Problem::InvalidPublicKey(text.chars().count()))
}

/// Parses a whole number whose digits may be grouped in threes.
fn parse_row_count(text: &str) -> Result<u64, Problem> {
    let is_grouped = text.split(DIGIT_GROUP_SEPARATORS).skip(1).all(|group| group.len() == 3);
    let count = text.replace(DIGIT_GROUP_SEPARATORS, "").parse().ok().filter(|_| is_grouped);
    count.ok_or_else(|| Problem::InvalidMaxRows { value: text.to_owned(), max: MAX_ROW_COUNT })
}
