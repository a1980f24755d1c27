//! Finds the time zone of a column in the Arrow schema, which pandas, Polars and R store in the
//! file's metadata. Parquet itself only records that a timestamp is an instant.
//!
//! The schema is a FlatBuffers message, defined by Arrow's `Message.fbs` and `Schema.fbs`. The Arrow
//! library would add six crates to read one string.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use jiff::tz::{Offset, TimeZone};
use parquet::file::metadata::FileMetaData;

use crate::error::IngestError;
use crate::time_zone::parse_offset_seconds;

const METADATA_KEY: &str = "ARROW:schema";
/// Precedes the message's size since Arrow 0.15.
const CONTINUATION_MARKER: [u8; 4] = [0xff; 4];
const MESSAGE_HEADER_SLOT: usize = 2;
const SCHEMA_FIELDS_SLOT: usize = 1;
const FIELD_NAME_SLOT: usize = 0;
const FIELD_TYPE_TAG_SLOT: usize = 2;
const FIELD_TYPE_SLOT: usize = 3;
const FIELD_CHILDREN_SLOT: usize = 5;
const TIMESTAMP_TYPE_TAG: u8 = 10;
const TIMESTAMP_ZONE_SLOT: usize = 1;
const UTC_ZONE_NAMES: [&str; 7] = ["UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "+00:00", "+0000"];

/// An offset into a FlatBuffers message. Every access is checked.
#[derive(Clone, Copy)]
struct Pointer<'a> {
    bytes: &'a [u8],
    offset: usize,
}

/// The zone that the Arrow schema states for a column.
pub enum ArrowZone {
    /// There is no Arrow schema, or it states no zone.
    Absent,
    /// UTC, which says nothing about the site's zone.
    Utc,
    Local(TimeZone),
}

/// Returns the zone of the timestamp column at `path`.
pub fn find_arrow_zone(metadata: &FileMetaData, path: &[String]) -> Result<ArrowZone, IngestError> {
    let mut entries = metadata.key_value_metadata().into_iter().flatten();
    let text =
        entries.find(|entry| entry.key == METADATA_KEY).and_then(|entry| entry.value.as_ref());
    let bytes = text.and_then(|text| STANDARD.decode(text).ok()).unwrap_or_default();
    let Some(name) = find_zone_name(&bytes, path).filter(|name| !name.is_empty()) else {
        return Ok(ArrowZone::Absent);
    };
    if UTC_ZONE_NAMES.iter().any(|utc_name| name.eq_ignore_ascii_case(utc_name)) {
        return Ok(ArrowZone::Utc);
    }
    let zone = match name.starts_with(['+', '-']) {
        true => parse_offset_seconds(name)
            .and_then(|seconds| Offset::from_seconds(seconds).ok())
            .map(TimeZone::fixed),
        false => TimeZone::get(name).ok(),
    };
    zone.map(ArrowZone::Local).ok_or_else(|| IngestError::UnknownTimeZone(name.into()))
}

fn find_zone_name<'a>(bytes: &'a [u8], path: &[String]) -> Option<&'a str> {
    let bytes =
        bytes.strip_prefix(&CONTINUATION_MARKER).unwrap_or(bytes).get(size_of::<u32>()..)?;
    let message = Pointer { bytes, offset: 0 }.follow_offset()?;
    let (mut field, mut slot) = (message.get_child(MESSAGE_HEADER_SLOT)?, SCHEMA_FIELDS_SLOT);
    for name in path {
        let has_name = |field: &Pointer<'a>| {
            field.get_child(FIELD_NAME_SLOT).and_then(Pointer::read_string) == Some(name)
        };
        field = field.get_child(slot)?.list_tables()?.find(has_name)?;
        slot = FIELD_CHILDREN_SLOT;
    }
    if field.find_slot(FIELD_TYPE_TAG_SLOT)?.read_array()? != [TIMESTAMP_TYPE_TAG] {
        return None;
    }
    field.get_child(FIELD_TYPE_SLOT)?.get_child(TIMESTAMP_ZONE_SLOT)?.read_string()
}

impl<'a> Pointer<'a> {
    fn add_offset(self, distance: i64) -> Option<Self> {
        let offset = self.offset.checked_add_signed(distance.try_into().ok()?)?;
        Some(Self { offset, ..self })
    }

    fn read_array<const SIZE: usize>(self) -> Option<[u8; SIZE]> {
        self.bytes.get(self.offset..)?.first_chunk().copied()
    }

    fn follow_offset(self) -> Option<Self> {
        self.add_offset(u32::from_le_bytes(self.read_array()?).into())
    }

    /// Returns the value in `slot` of this table, unless it is absent.
    fn find_slot(self, slot: usize) -> Option<Self> {
        let vtable = self.add_offset(-i64::from(i32::from_le_bytes(self.read_array()?)))?;
        let read_entry = |index: usize| {
            vtable.add_offset(2 * index as i64)?.read_array().map(u16::from_le_bytes)
        };
        // The first two entries are the sizes of the vtable and of the table.
        let is_listed = 2 * (slot + 2) < read_entry(0)?.into();
        let distance = read_entry(slot + 2).filter(|&distance| is_listed && distance > 0)?;
        self.add_offset(distance.into())
    }

    fn get_child(self, slot: usize) -> Option<Self> {
        self.find_slot(slot)?.follow_offset()
    }

    fn list_tables(self) -> Option<impl Iterator<Item = Self>> {
        let count = u32::from_le_bytes(self.read_array()?);
        Some(
            (1..=count)
                .map_while(move |number| self.add_offset(4 * i64::from(number))?.follow_offset()),
        )
    }

    fn read_string(self) -> Option<&'a str> {
        let size = u32::from_le_bytes(self.read_array()?) as usize;
        str::from_utf8(self.bytes.get(self.add_offset(4)?.offset..)?.get(..size)?).ok()
    }
}
