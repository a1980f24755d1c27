//! Time zones and sentinel dates.

use crate::support::*;

/// Returns the date of `text` at a site in Chicago, or the error message.
fn convert_timestamp(text: &str, format: Option<&str>) -> String {
    let mut options = parse_options("--time-zone America/Chicago --date-order day-first");
    options.date_format = format.map(str::to_owned);
    let result = load(format!("service_date\n\"{text}\"\n").as_bytes(), &options);
    result.map_or_else(|error| error.to_string(), |(rows, _)| rows.concat())
}

#[test]
fn declared_format_decides_a_timestamp_that_resembles_iso() {
    let format = Some("%Y-%d-%m %H:%M:%S%:z");
    assert_eq!(convert_timestamp("2024-03-04 02:00:00+02:00", format), "2024-04-02");
    assert!(convert_timestamp("2024-03-04 12:00:00Z", format).contains("format"));
}

#[test]
fn format_with_a_month_name_before_the_day_accepts_an_iso_timestamp() {
    for format in ["%Y-%b-%d", "%Y %B %e"] {
        assert_eq!(convert_timestamp("2025-03-04T08:30:00Z", Some(format)), "2025-03-04");
    }
    assert!(convert_timestamp("2025-03-04T08:30:00Z", Some("%Y-%d-%b")).contains("format"));
}

#[test]
fn converts_every_spelling_of_a_zone() {
    for text in [
        "2026-03-01 03:00:00 UTC",
        "2026-03-01 04:10:00.123456 UTC",
        "2026-03-01 04:10:00,123 utc",
        "2026-03-01 03:00 GMT",
        "2026-03-01 03:00:00+00",
        "2026-03-01 03:00:00 +0000 UTC",
        "2026-03-01 08:00:00.0000000 +05:30",
        "2026-03-01 07:00 UTC+2",
        "2026-03-01 06:30 Europe/Berlin",
        "2026-03-01T06:30+01:00[Europe/Berlin]",
        "2026-03-01 00:30 (America/New_York)",
        "20260301T030000Z",
        "01/03/2026 12:30:00 AM -05:00",
        "01MAR2026:03:00:00Z",
        "2026-02-27 11:30 PM -1000",
        "2026-02-28 23:00 CST",
        "2026-02-28 01:00",
    ] {
        assert_eq!(convert_timestamp(text, None), "2026-02-28", "{text}");
    }
    assert_eq!(convert_timestamp("2026-03-01 3:00 PM UTC", None), "2026-03-01");
}

#[test]
fn converts_timestamps_that_have_a_declared_format() {
    for (text, format) in [
        ("01/03/2026 03:00:00+0000", "%d/%m/%Y %H:%M:%S%z"),
        ("01/03/2026 03:00 UTC", "%d/%m/%Y %H:%M %Z"),
        ("01/03/2026 03:00 UTC", "%d/%m/%Y %H:%M UTC"),
        ("20260301030000Z", "%Y%m%d%H%M%SZ"),
        ("2026030108+0500", "%Y%m%d%H%z"),
        ("Sun Mar 1 03:00:00 UTC 2026", "%a %b %e %T %Z %Y"),
        ("1772334000", "%s"),
        ("28/02/2026 01:00", "%d/%m/%Y %H:%M"),
    ] {
        assert_eq!(convert_timestamp(text, Some(format)), "2026-02-28", "{text}");
    }
}

#[test]
fn refuses_a_zone_that_cannot_be_resolved() {
    for zone in ["IST", "EST", "Mars/Olympus", "+99:00"] {
        let message = convert_timestamp(&format!("2026-03-01 03:00 {zone}"), None);
        assert!(message.contains(&format!("its zone {zone:?}")), "{message}");
    }
}

#[test]
fn refuses_sentinel_dates_until_their_meaning_is_declared() {
    for text in [
        "1900-01-01 00:00:00.000",
        "9999-12-31",
        "12/31/9999",
        "99991231",
        "2099-12-31",
        "1899-12-30",
        "1753-01-01",
        "0001-01-01T00:00:00",
        "0000-00-00",
        "1970-01-01T00:00:00Z",
        "9999-12-31T23:59:59Z",
        "01JAN1960",
    ] {
        let input = format!("service_date,sex\n{text},F\n2026-03-02,M\n");
        assert_error(&input, &["line 2", text, "--sentinel-dates"]);
        for zone in ["", "--time-zone America/Chicago", "--time-zone Asia/Tokyo"] {
            let rows = load_values(&input, &format!("--sentinel-dates null {zone}"));
            assert_eq!(rows.unwrap(), ["F", "2026-03-02|M"], "{text} {zone}");
        }
    }
    let input = "service_date\n1900-01-01\n1970-01-01\n";
    assert_eq!(load_values(input, "--sentinel-dates keep").unwrap(), ["1900-01-01", "1970-01-01"]);
    let flags = "--sentinel-dates keep --null service_date=1900-01-01";
    assert_eq!(load_values(input, flags).unwrap(), ["", "1970-01-01"]);
}

#[test]
fn refuses_a_possible_time_range_whose_offset_would_change_the_date() {
    let load_time = |time: &str, date_format: Option<&str>| {
        let mut options = parse_options("--time-zone Europe/Berlin");
        options.date_format = date_format.map(Into::into);
        let input = format!("service_date\n2025-03-03{time}\n");
        load(input.as_bytes(), &options)
            .map(|(rows, _)| rows.concat())
            .map_err(|error| error.to_string())
    };
    assert!(load_time(" 17:00-18:00", None).unwrap_err().contains("range"));
    assert_eq!(load_time(" 08:00-09:00", None).unwrap(), "2025-03-03");
    assert_eq!(load_time("T17:00-08:00", None).unwrap(), "2025-03-04");
    assert_eq!(load_time(" 17:00-08:00", Some("%F %R%:z")).unwrap(), "2025-03-04");
}

#[test]
fn zone_applies_wherever_the_date_format_has_it() {
    for (text, format, expected) in [
        ("Mar 03 02:30:00 2025 UTC", "%b %d %H:%M:%S %Y %Z", "2025-03-02"),
        ("Mar 03 02:30:00 2025 UTC", "%b %d %H:%M:%S %Y UTC", "2025-03-02"),
        ("Mar 03 09:30:00 2025 +05", "%b %d %H:%M:%S %Y %Z", "2025-03-02"),
        ("UTC 2025-03-03 02:30", "%Z %Y-%m-%d %H:%M", "2025-03-02"),
        ("Mar 03 02:30:00 2025 EST", "%b %d %H:%M:%S %Y %Z", "2025-03-03"),
        ("2025-03-03 02:30 GMT", "%Y-%m-%d %H:%M GMT%Z", "2025-03-02"),
        ("02:30 03.03.2025 r.", "%H:%M %d.%m.%Y r.", "2025-03-03"),
        ("02:30 03 Mar 2025", "%H:%M %d %b %Y", "2025-03-03"),
    ] {
        let mut options = parse_options("--time-zone America/New_York");
        options.date_format = Some(format.into());
        let rows = load(format!("service_date\n{text}\n").as_bytes(), &options).unwrap().0;
        assert_eq!(rows, [expected], "{text}");
    }
}
