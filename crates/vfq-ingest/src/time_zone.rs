//! Gives a timestamp that names its own zone the date of the site's zone.

use std::fmt::Write;

use chrono::format::{Fixed, Item, Parsed, StrftimeItems};
use chrono::{DateTime, NaiveDate, NaiveTime, Timelike};
use jiff::Timestamp;
use jiff::tz::{Offset, TimeZone};

use crate::date::{ParsedDate, Precision, TIME_FORMATS};
use crate::error::ValueError;

pub(crate) const UTC_NAMES: [&str; 3] = ["Z", "UTC", "GMT"];

/// The `--time-zone` of a file.
#[derive(Clone)]
pub(crate) struct SiteZone {
    pub zone: TimeZone,
    /// See [`crate::IngestOptions::assumes_utc`].
    pub assumes_utc: bool,
}

/// Returns the date of `instant` in `zone`.
pub(crate) fn get_local_date(instant: Timestamp, zone: &TimeZone) -> Option<ParsedDate> {
    let local = zone.to_datetime(instant);
    let date = NaiveDate::from_yo_opt(local.year().into(), local.day_of_year() as u32)?;
    Some(ParsedDate { date, precision: Precision::Time })
}

/// Returns the date in `site_zone` of the timestamp `text`, which has the `written` date and any
/// strftime `format`. A timestamp that names no zone is in local time, unless `assumes_utc`.
pub(crate) fn convert_timestamp(
    text: &str,
    written: ParsedDate,
    format: Option<&str>,
    SiteZone { zone: site_zone, assumes_utc }: &SiteZone,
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
        None if is_utc || name.is_empty() && *assumes_utc => Some(TimeZone::UTC),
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
pub(crate) fn parse_format_fields(text: &str, format: Option<&str>) -> Parsed {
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

/// Whether the strftime `format` has no offset, and names a zone where `b899c76` did not look for it:
/// directly after a time with a colon, and otherwise after the last digit.
pub(crate) fn has_detached_zone(format: &str) -> bool {
    let has_zone_name = |text: &str| UTC_NAMES.iter().any(|name| text.contains(name));
    let mut sample = String::new();
    write!(sample, "{}", DateTime::UNIX_EPOCH.format(format)).is_ok()
        && has_zone_name(&sample)
        && parse_format_fields(&sample, Some(format)).offset().is_none()
        && !match split_time(&sample) {
            Some((_, suffix)) => suffix.split(char::is_numeric).next(),
            None => sample.rsplit(char::is_numeric).next(),
        }
        .is_some_and(has_zone_name)
}

/// Finds the first time of day such as `3:04:05 PM` in `text`, and returns it with what follows it.
pub(crate) fn split_time(text: &str) -> Option<(NaiveTime, &str)> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn final_zone_after_a_time_without_a_colon_is_not_detached() {
        for format in ["%Y%m%dT%H%M%SZ", "%FT%H%M%SZ", "%F %H.%M %Z", "%H%M %F %Z", "%F %T %Z"] {
            assert!(!has_detached_zone(format), "{format}");
        }
        for format in ["%Z %Y%m%d%H%M", "%b %d %H%M %Z %Y", "%b %d %T %Y %Z", "%Z %F %R"] {
            assert!(has_detached_zone(format), "{format}");
        }
    }
}
