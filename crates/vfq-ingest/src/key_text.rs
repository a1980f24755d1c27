//! The canonical text of a key's field, which is equal for all spellings of one value.
//!
//! Owners store hashes of these texts, so the functions must never change.

use std::borrow::Cow;

use chrono::{NaiveTime, TimeDelta};

use crate::time_zone::{UTC_NAMES, parse_format_fields, parse_offset_seconds, split_time};

const ISO_DATE_SIZE_BYTES: usize = "2024-12-31".len();
const UUID_GROUP_SIZES: [usize; 5] = [8, 4, 4, 4, 12];

/// Returns the canonical text of an unmapped `field`. Only UUIDs and ISO timestamps change.
#[inline]
pub(crate) fn canonicalize_text(field: &[u8]) -> Cow<'_, [u8]> {
    let is_uuid = field.len() == 36
        && field.split(|&byte| byte == b'-').map(<[u8]>::len).eq(UUID_GROUP_SIZES)
        && field.iter().all(|&byte| byte == b'-' || byte.is_ascii_hexdigit());
    if is_uuid {
        return field.to_ascii_lowercase().into();
    }
    canonicalize_timestamp(field).map_or(field.into(), |text| text.into_bytes().into())
}

/// Returns the time of day of the date `text`, which has any strftime `format`: in UTC if it has an
/// offset. A written midnight gives an empty text, since it is how many programs write a date.
pub(crate) fn canonicalize_time(text: &str, format: Option<&str>) -> String {
    let fields = parse_format_fields(text, format);
    let (time, zone) = split_time(text).unwrap_or_default();
    let time = fields.to_naive_time().unwrap_or(time);
    if time == NaiveTime::MIN && fields.timestamp().is_none() {
        return String::new();
    }
    if let Some(instant) = fields.timestamp().and_then(chrono::DateTime::from_timestamp_secs) {
        return canonicalize_time(&instant.time().to_string(), None);
    }
    let zone = zone.to_ascii_uppercase();
    let zone = UTC_NAMES.iter().find_map(|name| zone.strip_prefix(name)).unwrap_or(&zone).trim();
    match fields.offset().or_else(|| parse_offset_seconds(zone)) {
        Some(offset_seconds) => (time - TimeDelta::seconds(offset_seconds.into())).to_string(),
        None => format!("{time}{zone}"),
    }
}

/// Returns `bytes` if they are plain text, and otherwise a UUID or hexadecimal digits.
pub(crate) fn format_binary_key(bytes: &[u8]) -> Cow<'_, [u8]> {
    let is_plain = |text: &str| !text.contains(char::is_control) && text.trim_ascii() == text;
    if str::from_utf8(bytes).is_ok_and(is_plain) {
        return bytes.into();
    }
    let mut digits = hex::encode(bytes);
    let text = match bytes.len() {
        16 => UUID_GROUP_SIZES.map(|size| String::from_iter(digits.drain(..size))).join("-"),
        _ => format!("\\x{digits}"),
    };
    text.into_bytes().into()
}

fn canonicalize_timestamp(field: &[u8]) -> Option<String> {
    let [_, _, _, _, b'-', _, _, b'-', _, _, b' ' | b'T', time @ ..] = field else { return None };
    let ([b'0'..=b'9', b':', ..] | [b'0'..=b'2', b'0'..=b'9', b':', ..]) = time else {
        return None;
    };
    let text = str::from_utf8(field).ok()?;
    let (_, suffix) = split_time(text)?;
    // Any other suffix, such as `-0001`, may be a sequence number.
    let is_offset = matches!(suffix.as_bytes(), [b'+', _, _] | [b'+' | b'-', _, _, b':', _, _]);
    (suffix.is_empty() || is_offset || UTC_NAMES.contains(&suffix))
        .then(|| [&text[..ISO_DATE_SIZE_BYTES], &canonicalize_time(text, None)].concat())
}
