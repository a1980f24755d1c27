//! Parses dates. A text with two possible meanings is an error, never a guess.

use std::borrow::Cow;

use chrono::format::{Fixed, Item, Numeric, Parsed, StrftimeItems, parse_and_remainder};
use chrono::{Datelike, NaiveDate, NaiveTime, TimeDelta};
use jiff::Timestamp;
use jiff::tz::Offset;

use crate::error::ValueError;
use crate::notation::{Interpretations, Notation};

/// Formats in which the order of day and month cannot be mistaken. `%B` also matches `Jan`.
const UNAMBIGUOUS_FORMATS: [&str; 11] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%Y-%B-%d",
    "%d-%B-%Y",
    "%d/%B/%Y",
    "%d %B %Y",
    "%d %B, %Y",
    "%B %d, %Y",
    "%B %d %Y",
    "%A, %B %d, %Y",
];
const MONTH_FIRST_FORMATS: [&str; 3] = ["%m/%d/%Y", "%m-%d-%Y", "%m.%d.%Y"];
const DAY_FIRST_FORMATS: [&str; 3] = ["%d/%m/%Y", "%d-%m-%Y", "%d.%m.%Y"];
const MONTH_FORMATS: [&str; 5] = ["%Y-%m", "%Y/%m", "%m/%Y", "%B %Y", "%B-%Y"];
/// Formats that need `--date-order` or `--date-format`.
const UNACCEPTED_FORMATS: [&str; 10] = [
    "%m/%d/%Y", "%d/%m/%Y", "%d.%m.%Y", "%d-%m-%Y", "%m-%d-%Y", "%m/%d/%y", "%d/%m/%y", "%d.%m.%y",
    "%d-%b-%y", "%d%b%Y",
];
pub(crate) const TIME_FORMATS: [&str; 2] = ["%H:%M:%S%.f", "%H:%M"];

/// `%Y` also matches one to three digits. Such a year has no known century.
const MIN_FOUR_DIGIT_YEAR: i32 = 1000;
/// A two-digit year that is further in the future may belong to the previous century.
const MAX_FUTURE_YEAR_COUNT: i32 = 5;
const MAX_DAY_NUMBER_YEAR: i32 = 2100;
const MAX_DATE: NaiveDate = NaiveDate::from_ymd_opt(9999, 12, 31).unwrap();
const MIN_DATE_SIZE_BYTES: usize = "1/2/2024".len();
/// The years of the least dates of databases, spreadsheets and programming languages.
const SENTINEL_YEARS: [i32; 10] = [1, 1000, 1582, 1601, 1753, 1800, 1840, 1858, 1899, 1900];
const MIN_FUTURE_SENTINEL_YEAR: i32 = 2099;
/// The epochs and limits of other systems. A date of birth or of expiry can be one of these.
const EPOCH_DATES: [(i32, u32, u32); 8] = [
    (1901, 1, 1),
    (1904, 1, 1),
    (1959, 12, 31),
    (1960, 1, 1),
    (1969, 12, 31),
    (1970, 1, 1),
    (2038, 1, 19),
    (2079, 6, 6),
];
/// The digits of sentinels that are not valid dates with a four-digit year.
const SENTINEL_DIGITS: [&str; 6] =
    ["00000000", "00010101", "01010001", "110001", "19000100", "99999999"];

/// The finest unit that a text states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Precision {
    Month,
    Day,
    Time,
}

/// A calendar date as written, without conversion between time zones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ParsedDate {
    pub date: NaiveDate,
    pub precision: Precision,
}

/// Parses `text` in any recognized spelling. `notation` is the column's order of day and month.
pub(crate) fn parse_date(text: &str, notation: Option<Notation>) -> Result<ParsedDate, ValueError> {
    let text = &*restore_integer(text);
    let digit_count = text.bytes().take_while(u8::is_ascii_digit).count();
    if digit_count == 6 && text.len() == 6 {
        return parse_six_digits(text);
    }
    let formats: &[&str] = if digit_count == 8 { &["%Y%m%d"] } else { &UNAMBIGUOUS_FORMATS };
    if let Some(parsed) = parse_first_match(text, formats) {
        return Ok(parsed);
    }
    if let Some(parsed) = interpret_date(text).resolve(notation, ValueError::AmbiguousDate)? {
        return Ok(parsed);
    }
    MONTH_FORMATS
        .iter()
        .filter_map(|format| parse_date_with_format(text, format).ok())
        .find(|parsed| parsed.date.year() >= MIN_FOUR_DIGIT_YEAR)
        .ok_or(ValueError::InvalidDate)
}

/// Parses `text` with the strftime `format`. A format without a day gives the first of the month.
pub(crate) fn parse_date_with_format(text: &str, format: &str) -> Result<ParsedDate, ValueError> {
    let mut fields = Parsed::new();
    let mut parse = || {
        chrono::format::parse(&mut fields, text, StrftimeItems::new(format))?;
        if let Some(time) = fields.timestamp().and_then(chrono::DateTime::from_timestamp_secs) {
            return Ok(ParsedDate { date: time.date_naive(), precision: Precision::Time });
        }
        let precision = if fields.month().is_some() && fields.day().is_none() {
            fields.set_day(1)?;
            Precision::Month
        } else if fields.hour_mod_12().is_some() {
            Precision::Time
        } else {
            Precision::Day
        };
        Ok(ParsedDate { date: fields.to_naive_date()?, precision })
    };
    let parsed = parse()
        .map_err(|cause| ValueError::DateFormatMismatch { format: format.to_owned(), cause })?;
    if lacks_digits(text, format) {
        return Err(ValueError::MissingDateDigits { format: format.to_owned() });
    }
    let year = parsed.date.year();
    let has_century =
        fields.year_mod_100().is_none() || fields.year().or(fields.year_div_100()).is_some();
    if !has_century
        && year
            > i32::from(Offset::UTC.to_datetime(Timestamp::now()).year()) + MAX_FUTURE_YEAR_COUNT
    {
        return Err(ValueError::AmbiguousCentury { year });
    }
    Ok(parsed)
}

/// Parses `text` as a number of days since `epoch`, unless it is no number. A fraction is a time of day.
pub(crate) fn parse_day_number(
    text: &str,
    epoch: NaiveDate,
) -> Option<Result<ParsedDate, ValueError>> {
    let (integer, fraction) = text.split_once(['.', ',']).unwrap_or((text, ""));
    let day_count = integer.parse::<i64>().ok()?;
    if !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let has_time = fraction.bytes().any(|byte| byte != b'0');
    let precision = if has_time { Precision::Time } else { Precision::Day };
    let day_count = day_count.saturating_sub((has_time && integer.starts_with('-')).into());
    let date = TimeDelta::try_days(day_count).and_then(|delta| epoch.checked_add_signed(delta));
    // A larger number is in another unit or notation, and must not pass for a sentinel date.
    let date =
        date.filter(|date| (1..=MAX_DAY_NUMBER_YEAR).contains(&date.year()) || *date == MAX_DATE);
    Some(date.map(|date| ParsedDate { date, precision }).ok_or(ValueError::InvalidDayNumber))
}

/// Whether `text` is a date in a common spelling, even one that needs an option.
pub(crate) fn resembles_date(text: &str) -> bool {
    let is_plausible = |date: NaiveDate| (1900..2100).contains(&date.year());
    match parse_date(text, None) {
        // Identifiers have six digits too.
        _ if text.len() == 6 && text.parse::<u32>().is_ok() => false,
        Ok(parsed) => is_plausible(parsed.date),
        Err(ValueError::AmbiguousDate) => true,
        Err(_) => UNACCEPTED_FORMATS.iter().any(|format| {
            NaiveDate::parse_and_remainder(text, format)
                .is_ok_and(|(date, time)| is_plausible(date) && !time.starts_with(char::is_numeric))
        }),
    }
}

/// Whether the strftime `format` starts with the year and the day, and so contradicts ISO 8601.
pub(crate) fn has_day_after_year(format: &str) -> bool {
    let mut numbers = StrftimeItems::new(format).filter(|item| {
        matches!(
            item,
            Item::Numeric(..) | Item::Fixed(Fixed::ShortMonthName | Fixed::LongMonthName)
        )
    });
    matches!(numbers.next(), Some(Item::Numeric(Numeric::Year, _)))
        && matches!(numbers.next(), Some(Item::Numeric(Numeric::Day, _)))
}

/// Whether `text` is too short for numbers that `format` does not separate, as `10225` is for `%m%d%y`.
pub(crate) fn lacks_digits(mut text: &str, format: &str) -> bool {
    use Numeric::*;
    let mut follows_number = false;
    StrftimeItems::new(format).any(|item| {
        let size = text.len();
        text = parse_and_remainder(&mut Parsed::new(), text, [&item].into_iter()).unwrap_or(text);
        let width = match item {
            Item::Numeric(Year, _) => 4,
            Item::Numeric(Ordinal, _) => 3,
            Item::Numeric(YearMod100 | Month | Day | Hour | Hour12 | Minute | Second, _) => 2,
            _ => 0,
        };
        std::mem::replace(&mut follows_number, width > 0) && size - text.len() < width
    })
}

/// Whether programs write `date` for a missing one.
pub(crate) fn is_sentinel_date(date: NaiveDate, includes_epochs: bool) -> bool {
    SENTINEL_YEARS.contains(&date.year())
        || date.year() >= MIN_FUTURE_SENTINEL_YEAR
        || includes_epochs && EPOCH_DATES.contains(&(date.year(), date.month(), date.day()))
}

/// Whether `text` is like `0000-00-00` or `0001-01-01 00:00`.
pub(crate) fn is_sentinel_text(text: &str) -> bool {
    let digits = text.bytes().take_while(|byte| !b" T".contains(byte)).filter(u8::is_ascii_digit);
    SENTINEL_DIGITS.iter().any(|sentinel| digits.clone().eq(sentinel.bytes()))
}

/// Returns the month-first and day-first meanings of `text`.
pub(crate) fn interpret_date(text: &str) -> Interpretations<ParsedDate> {
    // Each distinct ISO timestamp is offered as evidence.
    if text.bytes().take_while(u8::is_ascii_digit).count() > 2 {
        return Interpretations { american: None, european: None };
    }
    Interpretations {
        american: parse_first_match(text, &MONTH_FIRST_FORMATS),
        european: parse_first_match(text, &DAY_FIRST_FORMATS),
    }
}

/// Returns the offset in `field` of a valid `HH:MM` that follows a date. [`parse_date`] gives the same
/// result whatever that time is, and whatever follows it.
#[inline]
pub(crate) fn find_time_of_day(field: &[u8]) -> Option<usize> {
    let is_time = |bytes: &[u8]| match *bytes {
        [b'0'..=b'9', b' ' | b'T', tens, units, b':', b'0'..=b'5', b'0'..=b'9'] => {
            matches!((tens, units), (b'0' | b'1', b'0'..=b'9') | (b'2', b'0'..=b'3'))
        }
        _ => false,
    };
    Some(
        MIN_DATE_SIZE_BYTES
            + 1
            + field.get(MIN_DATE_SIZE_BYTES - 1..)?.windows(7).position(is_time)?,
    )
}

/// Returns `20240131` for `20240131.0` or `2.0240131E+07`, as a column of floats holds it.
fn restore_integer(text: &str) -> Cow<'_, str> {
    match text.split_once("E+0") {
        Some((significand, exponent))
            if significand.find('.') == Some(1)
                && exponent.parse() == Ok(significand.len() - 2) =>
        {
            significand.replacen('.', "", 1).into()
        }
        _ => text
            .strip_suffix(".0")
            .filter(|digits| digits.parse::<u32>().is_ok())
            .unwrap_or(text)
            .into(),
    }
}

/// Parses a month such as `201410`, unless the digits are also a date with a two-digit year.
fn parse_six_digits(text: &str) -> Result<ParsedDate, ValueError> {
    let is_valid_as = |format| NaiveDate::parse_from_str(text, format).is_ok();
    if ["%y%m%d", "%d%m%y", "%m%d%y"].into_iter().any(is_valid_as) {
        return Err(ValueError::AmbiguousDate);
    }
    parse_date_with_format(text, "%Y%m").map_err(|_| ValueError::InvalidDate)
}

/// Parses a date in one of `formats`, optionally followed by a time of day.
fn parse_first_match(text: &str, formats: &[&str]) -> Option<ParsedDate> {
    formats.iter().find_map(|format| {
        let (date, remainder) = NaiveDate::parse_and_remainder(text, format).ok()?;
        let precision = if remainder.is_empty() { Precision::Day } else { Precision::Time };
        (date.year() >= MIN_FOUR_DIGIT_YEAR && (remainder.is_empty() || is_time_suffix(remainder)))
            .then_some(ParsedDate { date, precision })
    })
}

/// Whether `text` starts with a separator and a time. `PM` or a zone cannot change the written
/// date.
fn is_time_suffix(text: &str) -> bool {
    text.strip_prefix([' ', 'T', ',', ':']).is_some_and(|time| {
        TIME_FORMATS.iter().any(|format| NaiveTime::parse_and_remainder(time, format).is_ok())
    })
}
