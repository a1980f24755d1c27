//! Gives a timestamp that names its own zone the date of the site's zone.

use chrono::format::{Fixed, Item, Parsed, StrftimeItems};
use chrono::{NaiveDate, NaiveTime, Timelike};
use jiff::Timestamp;
use jiff::tz::{Offset, TimeZone};

use crate::date::{ParsedDate, Precision, TIME_FORMATS};
use crate::error::ValueError;

const UTC_NAMES: [&str; 3] = ["Z", "UTC", "GMT"];
const UTC_OFFSETS: [&str; 3] = ["+00:00", "+0000", "+00"];

/// Whether `field`, apart from closing quotes and brackets, ends with a name or the offset of UTC.
#[inline]
pub(crate) fn has_utc_suffix(field: &[u8]) -> bool {
    let size = field.iter().rposition(|byte| !b"\" )]".contains(byte)).map_or(0, |index| index + 1);
    UTC_NAMES.iter().chain(&UTC_OFFSETS).any(|suffix| {
        (size.checked_sub(suffix.len()))
            .is_some_and(|start| field[start..size].eq_ignore_ascii_case(suffix.as_bytes()))
    })
}

/// Whether the timestamp `text`, which has any strftime `format`, is in UTC.
pub(crate) fn is_utc_timestamp(text: &str, format: Option<&str>) -> bool {
    let fields = parse_format_fields(text, format);
    let has_utc_word = || text.split(' ').any(|word| UTC_NAMES.contains(&word));
    match fields.offset() {
        Some(offset_seconds) => offset_seconds == 0,
        None => {
            fields.timestamp().is_some()
                || has_utc_suffix(text.as_bytes())
                || format.is_some() && has_utc_word()
        }
    }
}

/// Whether `text`, which has any strftime `format`, states a time of day other than midnight.
pub(crate) fn has_time_after_midnight(text: &str, format: Option<&str>) -> bool {
    let fields = parse_format_fields(text, format);
    let instant = fields.timestamp().and_then(chrono::DateTime::from_timestamp_secs);
    let time = (instant.map(|instant| instant.time()).or(fields.to_naive_time().ok()))
        .or_else(|| split_time(text).map(|(time, _)| time));
    time.is_some_and(|time| time != NaiveTime::MIN) || format.is_none() && may_be_time_range(text)
}

/// Whether `text` ends like `08:00-10:00`, whose end can be an offset or another time.
pub(crate) fn may_be_time_range(text: &str) -> bool {
    !text.contains('T')
        && matches!(text.as_bytes(), [start @ .., b'-', _, _, b':', _, _]
            if memchr::memchr_iter(b':', start).count() == 1)
}

/// Returns the date of `instant` in `zone`.
pub(crate) fn get_local_date(instant: Timestamp, zone: &TimeZone) -> Option<ParsedDate> {
    let local = zone.to_datetime(instant);
    let date = NaiveDate::from_yo_opt(local.year().into(), local.day_of_year() as u32)?;
    Some(ParsedDate { date, precision: Precision::Time })
}

/// Returns the date in `site_zone` of the timestamp `text`, which has the `written` date and any
/// strftime `format`. A timestamp that names no zone is in local time.
pub(crate) fn convert_timestamp(
    text: &str,
    written: ParsedDate,
    format: Option<&str>,
    site_zone: &TimeZone,
) -> Result<ParsedDate, ValueError> {
    let fields = parse_format_fields(text, format);
    let (time, zone_text) = split_time(text).unzip();
    let time = fields.to_naive_time().ok().or(time).unwrap_or_default();
    let second = fields.timestamp().unwrap_or(written.date.and_time(time).and_utc().timestamp());
    let clock_time = Timestamp::from_second(second).map_err(|_| ValueError::InvalidDate)?;
    let convert_from =
        |zone: &TimeZone| zone.to_timestamp(Offset::UTC.to_datetime(clock_time)).ok();

    let last_text = text.rsplit(char::is_numeric).next().unwrap_or_default();
    let zone_text = (format.and_then(|format| find_zone_field(text, format)))
        .or(zone_text.filter(|suffix| {
            !(suffix.starts_with(char::is_numeric) && UTC_NAMES.contains(&last_text.trim()))
        }))
        .unwrap_or(last_text);
    let zone_text = zone_text.trim_start_matches([' ', ',', '(', '[']);
    let name_size = zone_text
        .find(|character: char| !character.is_alphabetic() && !matches!(character, '/' | '_'));
    let (name, suffix) = zone_text.split_at(name_size.unwrap_or(zone_text.len()));
    let is_utc = UTC_NAMES.iter().any(|utc_name| name.eq_ignore_ascii_case(utc_name));
    let has_offset = suffix.trim_start().starts_with(['+', '-', '\u{2212}']);
    let create_fixed_zone = |seconds| Offset::from_seconds(seconds).ok().map(TimeZone::fixed);
    let zone = match fields.timestamp().map(|_| 0).or(fields.offset()) {
        Some(offset_seconds) => create_fixed_zone(offset_seconds),
        None if name.contains('/') => {
            zone_text.split([' ', ')', ']']).next().and_then(|name| TimeZone::get(name).ok())
        }
        None if has_offset && (is_utc || name.is_empty()) => {
            parse_offset_seconds(suffix.trim_start()).and_then(create_fixed_zone)
        }
        None if is_utc => Some(TimeZone::UTC),
        None if name.is_empty() => return Ok(written),
        // An abbreviation such as `CST` names several zones, so only the site's own is accepted.
        None => {
            let instants = site_zone.to_ambiguous_timestamp(Offset::UTC.to_datetime(clock_time));
            let mut instants = [instants.earlier(), instants.later()].into_iter().flatten();
            instants
                .any(|instant| site_zone.to_offset_info(instant).abbreviation() == name)
                .then(|| site_zone.clone())
        }
    };
    let zone = zone.ok_or_else(|| ValueError::UnknownZone(zone_text.to_owned()))?;
    let date = convert_from(&zone).and_then(|instant| get_local_date(instant, site_zone));
    date.ok_or(ValueError::InvalidDate)
}

/// Returns the fields of the timestamp `text`, or none unless it has a strftime `format`.
fn parse_format_fields(text: &str, format: Option<&str>) -> Parsed {
    let mut fields = Parsed::new();
    if let Some(format) = format {
        chrono::format::parse(&mut fields, text, StrftimeItems::new(format)).ok();
        // This has no effect if the text has a minute.
        fields.set_minute(0).ok();
    }
    fields
}

/// Returns `text` from the field for `%Z` on, if the strftime `format` has one.
fn find_zone_field<'a>(text: &'a str, format: &str) -> Option<&'a str> {
    let items = StrftimeItems::new(format);
    let index = items.clone().position(|item| item == Item::Fixed(Fixed::TimezoneName))?;
    let field = chrono::format::parse_and_remainder(&mut Parsed::new(), text, items.take(index));
    field.ok().filter(|field| !field.is_empty())
}

/// Finds the first time of day such as `3:04:05 PM` in `text`, and returns it with what follows it.
fn split_time(text: &str) -> Option<(NaiveTime, &str)> {
    let (time, remainder) = text.match_indices(':').find_map(|(index, _)| {
        let start = text[..index].trim_end_matches(char::is_numeric).len();
        let mut formats = TIME_FORMATS.iter();
        formats.find_map(|format| NaiveTime::parse_and_remainder(&text[start..], format).ok())
    })?;
    let (time, remainder) = match remainder.strip_prefix([',', ':']) {
        Some(text) => {
            let suffix = text.trim_start_matches(char::is_numeric);
            let nanosecond =
                format!("{:0<9.9}", &text[..text.len() - suffix.len()]).parse().ok()?;
            (time.with_nanosecond(time.nanosecond().max(nanosecond))?, suffix.trim_start())
        }
        None => (time, remainder.trim_start()),
    };
    for (suffix, first_hour) in [("AM", 0), ("A.M.", 0), ("PM", 12), ("P.M.", 12)] {
        if let Some((start, end)) = remainder.split_at_checked(suffix.len())
            && start.eq_ignore_ascii_case(suffix)
            && !end.starts_with(char::is_alphabetic)
        {
            return Some((time.with_hour(first_hour + time.hour() % 12)?, end));
        }
    }
    Some((time, remainder))
}

/// Parses the start of `text` as `+5`, `+05`, `-0530` or `-05:30`.
pub(crate) fn parse_offset_seconds(text: &str) -> Option<i32> {
    let digits = text.trim_start_matches(['+', '-', '\u{2212}']).split([' ', ')', '[']).next()?;
    let (hours, minutes) = match digits.split_once(':') {
        Some(parts) => parts,
        None if digits.len() > 2 => digits.split_at_checked(digits.len() - 2)?,
        None => (digits, "0"),
    };
    let minutes =
        i32::from(hours.parse::<u8>().ok()?) * 60 + i32::from(minutes.parse::<u8>().ok()?);
    Some(if text.starts_with('+') { 60 * minutes } else { -60 * minutes })
}
