//! The canonical text of a key's field, which is equal for all spellings of one value.
//!
//! Owners store hashes of these texts, so the functions must never change.

use std::borrow::Cow;

use chrono::{NaiveDate, NaiveTime, TimeDelta};

use crate::date::{ParsedDate, Precision, parse_date, parse_date_with_format};
use crate::error::ValueError;
use crate::notation::Notation;
use crate::time_zone::{
    SiteZone, UTC_NAMES, convert_timestamp, parse_format_fields, parse_offset_seconds, split_time,
};

const ISO_DATE_SIZE_BYTES: usize = "2024-12-31".len();
const UUID_GROUP_SIZES: [usize; 5] = [8, 4, 4, 4, 12];
const TIME_SUFFIXES: [&str; 4] = ["", ".000", "Z", ".000Z"];
/// Each time suffix and whole minutes with two separators, and two spellings of other texts.
pub(crate) const SPELLING_COUNT: usize = 2 * (TIME_SUFFIXES.len() + 1) + 2;
/// The date and the hour of a timestamp, each with and without leading zeros.
const ZERO_PADDING_COUNT: usize = 4;
/// The index of the row hash with the whitespace that its unmapped fields have in other file formats.
pub(crate) const WHITESPACE_INDEX: usize = ZERO_PADDING_COUNT;
/// The number of other hashes with which an identical row may be stored.
pub(crate) const PADDING_COUNT: usize = WHITESPACE_INDEX + 1;

/// Returns the canonical text of an unmapped `field`. Only UUIDs and ISO timestamps change.
#[inline]
pub(crate) fn canonicalize_text(field: &[u8]) -> Cow<'_, [u8]> {
    if is_uuid(field) {
        return field.to_ascii_lowercase().into();
    }
    canonicalize_timestamp(field).map_or(field.into(), |text| text.into_bytes().into())
}

/// Returns the form in which a fingerprint covers `field`. A UUID gives its 16 bytes, which Parquet
/// has with any annotation. A possible range of times is unchanged, even after a `T`.
#[inline]
pub(crate) fn canonicalize_content(field: &[u8]) -> Cow<'_, [u8]> {
    if is_uuid(field) {
        let digits = Vec::from_iter(field.iter().copied().filter(|&byte| byte != b'-'));
        return hex::decode(digits).expect("a UUID has 32 hexadecimal digits").into();
    }
    if may_be_time_range(field) { field.into() } else { canonicalize_text(field) }
}

/// Returns the shortest spelling of the number or boolean that `field` may be, unless it has that
/// spelling. As codes, `250.1` and `250.10` differ, so equal results do not prove equal fields.
#[inline]
pub(crate) fn simplify_literal(field: &[u8]) -> Option<Cow<'_, [u8]>> {
    let is_word = |word: &[u8]| field.len() == 1 || field.eq_ignore_ascii_case(word);
    match field.first()? {
        b't' | b'T' if is_word(b"true") => return Some(b"1".into()),
        b'f' | b'F' if is_word(b"false") => return Some(b"0".into()),
        b'-' | b'0'..=b'9' => {}
        _ => return None,
    }
    let integer_size = 1 + field[1..].iter().position(|byte| !byte.is_ascii_digit())?;
    let (integer, [separator @ (b'.' | b','), fraction @ ..]) = field.split_at(integer_size) else {
        return None;
    };
    if !fraction.iter().all(u8::is_ascii_digit) {
        return None;
    }
    match fraction.iter().rposition(|&digit| digit != b'0') {
        None => Some(integer.into()),
        Some(index) if *separator == b',' => {
            Some([integer, b".", &fraction[..=index]].concat().into())
        }
        Some(index) => {
            (index + 1 < fraction.len()).then(|| field[..integer_size + index + 2].into())
        }
    }
}

/// Returns the time of day of the date `text`, which has any strftime `format`: in UTC if it has an
/// offset, and with the number of days since its stored date. The written date is `shift_days` after
/// that one. A written midnight of the stored date gives an empty text, since it is how many programs
/// write a date.
pub(crate) fn canonicalize_time(text: &str, format: Option<&str>, shift_days: i64) -> String {
    let fields = parse_format_fields(text, format);
    let (time, zone) = split_time(text).unwrap_or_default();
    if let Some(instant) = fields.timestamp().and_then(chrono::DateTime::from_timestamp_secs) {
        return canonicalize_time(&instant.time().to_string(), None, shift_days);
    }
    let time = fields.to_naive_time().unwrap_or(time);
    let is_range = format.is_none() && is_unformatted_range(text.as_bytes());
    if time == NaiveTime::MIN && shift_days == 0 && !is_range {
        return String::new();
    }
    let zone = zone.to_ascii_uppercase();
    let zone = UTC_NAMES.iter().find_map(|name| zone.strip_prefix(name)).unwrap_or(&zone).trim();
    let offset_seconds =
        fields.offset().or_else(|| parse_offset_seconds(zone)).filter(|_| !is_range);
    let zone = if offset_seconds.is_some() { "" } else { zone };
    let (time, carry_seconds) =
        time.overflowing_add_signed(-TimeDelta::seconds(offset_seconds.unwrap_or(0).into()));
    // On a day of 25 hours, a time in UTC occurs twice.
    match shift_days + TimeDelta::seconds(carry_seconds).num_days() {
        0 => format!("{time}{zone}"),
        day_count => format!("{time}{zone}{day_count:+}d"),
    }
}

/// Whether the date `text`, which has any strftime `format`, has a time of day with a zone.
pub(crate) fn has_zone(text: &str, format: Option<&str>) -> bool {
    let fields = parse_format_fields(text, format);
    fields.timestamp().is_some()
        || fields.offset().is_some()
        || split_time(text).is_some_and(|(_, zone)| !zone.is_empty())
}

/// Returns the number of days by which the written date of the timestamp `text` follows its date in
/// `site_zone`, or `None` if that depends on an unknown `notation`.
pub(crate) fn count_shift_days(
    text: &str,
    format: Option<&str>,
    notation: Option<Notation>,
    site_zone: &SiteZone,
) -> Option<i64> {
    let written = match format {
        Some(format) => parse_date_with_format(text, format),
        None => parse_date(text, notation),
    };
    if notation.is_none() && matches!(written, Err(ValueError::AmbiguousDate)) {
        let [american, european] = [Notation::American, Notation::European]
            .map(|notation| count_shift_days(text, format, Some(notation), site_zone));
        return american.filter(|_| american == european);
    }
    let count_days = |written: ParsedDate| {
        let stored = convert_timestamp(text, written, format, site_zone).ok()?;
        Some((written.date - stored.date).num_days())
    };
    let written = written.ok().filter(|written| written.precision == Precision::Time);
    Some(written.and_then(count_days).unwrap_or(0))
}

/// Returns `bytes` if they are plain text with any padding after it, and otherwise a UUID or hexadecimal digits.
pub(crate) fn format_binary_key(bytes: &[u8]) -> Cow<'_, [u8]> {
    let is_plain = |text: &str| !text.contains(char::is_control) && !text.starts_with(' ');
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

/// Passes other common spellings of a key's `field` to `visit`, each with an index below
/// [`SPELLING_COUNT`]. Profiles of version 5 hashed keys as they were written.
///
/// `date_format` is `Some` for a mapped date, and holds its strftime format if one is declared.
pub(crate) fn visit_spellings(
    field: &[u8],
    date_format: Option<Option<&str>>,
    mut visit: impl FnMut(usize, &[u8]),
) {
    let Ok(text) = str::from_utf8(field) else { return };
    let date = match date_format {
        Some(Some(format)) => parse_date_with_format(text, format).ok().map(|parsed| parsed.date),
        Some(None) => parse_date(text, None).ok().map(|parsed| parsed.date),
        None => parse_iso_date(text),
    };
    if let Some(date) = date {
        let mut spelling =
            format!("{date} {}", split_time(text).unwrap_or_default().0).into_bytes();
        let size = spelling.len();
        let minutes = spelling.ends_with(b":00").then_some((size - ":00".len(), ""));
        let endings = TIME_SUFFIXES.map(|suffix| (size, suffix)).into_iter().chain(minutes);
        for (index, (size, suffix)) in endings.enumerate() {
            spelling.truncate(size);
            spelling.extend(suffix.bytes());
            for (offset, separator) in [b' ', b'T'].into_iter().enumerate() {
                spelling[ISO_DATE_SIZE_BYTES] = separator;
                visit(2 * index + offset, &spelling);
            }
        }
    } else if is_uuid(field) {
        visit(SPELLING_COUNT - 1, &field.to_ascii_uppercase());
    } else if !text.is_ascii() || text.contains('/') {
        let escape_unit = |unit: u16| match u8::try_from(unit) {
            Ok(byte @ ..0x80) => char::from(byte).to_string(),
            _ => format!("\\u{unit:04x}"),
        };
        let escaped = String::from_iter(text.encode_utf16().map(escape_unit));
        visit(SPELLING_COUNT - 2, escaped.as_bytes());
        visit(SPELLING_COUNT - 1, escaped.replace('/', "\\/").as_bytes());
    }
}

/// Passes the timestamp `field` to `visit` in each combination of leading zeros, with an index below
/// [`ZERO_PADDING_COUNT`]. Only numbers of one or two digits before the first colon change.
pub(crate) fn visit_paddings(field: &[u8], mut visit: impl FnMut(usize, &[u8])) {
    let Some(hour_end) = memchr::memchr(b':', field) else { return };
    let (start, suffix) = field.split_at(hour_end);
    let mut spelling = Vec::with_capacity(2 * field.len());
    for index in 0..ZERO_PADDING_COUNT {
        let mut parts = start
            .chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit())
            .peekable();
        spelling.clear();
        while let Some(part) = parts.next() {
            let is_hour = parts.peek().is_none();
            let is_padded = index >> usize::from(is_hour) & 1 == 1;
            match *part {
                [digit @ b'0'..=b'9'] if is_padded => spelling.extend([b'0', digit]),
                [b'0', digit] if !is_padded => spelling.push(digit),
                _ => spelling.extend(part),
            }
        }
        spelling.extend(suffix);
        visit(index, &spelling);
    }
}

fn is_uuid(field: &[u8]) -> bool {
    field.len() == 36
        && field.split(|&byte| byte == b'-').map(<[u8]>::len).eq(UUID_GROUP_SIZES)
        && field.iter().all(|&byte| byte == b'-' || byte.is_ascii_hexdigit())
}

/// Whether `field` ends like `08:00-10:00`. If the end were read as an offset, all ranges with one
/// midpoint would be equal.
pub(crate) fn may_be_time_range(field: &[u8]) -> bool {
    matches!(field, [start @ .., b'-', _, _, b':', _, _] if memchr::memchr_iter(b':', start).count() == 1)
}

/// Whether the mapped date `field` may be a range of times, unless `--date-format` decides.
pub(crate) fn is_unformatted_range(field: &[u8]) -> bool {
    may_be_time_range(field) && !field.contains(&b'T')
}

/// Parses the `YYYY-MM-DD` with which `text` starts, if nothing or a time follows.
fn parse_iso_date(text: &str) -> Option<NaiveDate> {
    let [_, _, _, _, b'-', _, _, b'-', _, _, suffix @ ..] = text.as_bytes() else { return None };
    let ([]
    | [b' ' | b'T', b'0'..=b'9', b':', ..]
    | [b' ' | b'T', b'0'..=b'2', b'0'..=b'9', b':', ..]) = suffix
    else {
        return None;
    };
    text[..ISO_DATE_SIZE_BYTES].parse().ok()
}

/// Returns the instant of an ISO timestamp in UTC, whose midnight is the bare date.
fn canonicalize_timestamp(field: &[u8]) -> Option<String> {
    let text = str::from_utf8(field).ok()?;
    let (date, (time, suffix)) = (parse_iso_date(text)?, split_time(text)?);
    let offset_seconds = match suffix.as_bytes() {
        _ if field[ISO_DATE_SIZE_BYTES] != b'T' && may_be_time_range(field) => return None,
        [b'+', _, _] | [b'+' | b'-', _, _, b':', _, _] => parse_offset_seconds(suffix)?,
        _ if suffix.is_empty() || UTC_NAMES.contains(&suffix) => 0,
        // Any other suffix, such as `-0001`, may be a sequence number.
        _ => return None,
    };
    let instant = date.and_time(time) - TimeDelta::seconds(offset_seconds.into());
    Some(if instant.time() == NaiveTime::MIN {
        instant.date().to_string()
    } else {
        instant.to_string()
    })
}
