//! The settings of one connection, which `SET` and `SHOW` access by name.

use std::collections::BTreeMap;

use vfq_client::{MAX_TIMEOUT_SECONDS, QuerySettings};

use super::error::{PostgresError, SqlState};

/// Drivers choose features by the number at the start.
pub(super) const SERVER_VERSION: &str = concat!("16.0 (vfq ", env!("CARGO_PKG_VERSION"), ")");

/// PostgreSQL settings that have one value here.
pub(super) const FIXED_SETTINGS: [(&str, &str); 11] = [
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("integer_datetimes", "on"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("server_encoding", "UTF8"),
    ("server_version", SERVER_VERSION),
    ("server_version_num", "160000"),
    ("standard_conforming_strings", "on"),
    ("transaction_isolation", "read committed"),
    ("transaction_read_only", "on"),
];

/// PostgreSQL settings that drivers send and that cannot affect a result, with their defaults.
const STORED_SETTINGS: [(&str, &str); 9] = [
    ("application_name", ""),
    ("bytea_output", "hex"),
    ("client_min_messages", "notice"),
    ("extra_float_digits", "1"),
    ("idle_in_transaction_session_timeout", "0"),
    ("intervalstyle", "postgres"),
    ("lock_timeout", "0"),
    ("search_path", "public"),
    ("timezone", "UTC"),
];

#[derive(Clone, PartialEq)]
pub(super) struct Settings {
    pub query: QuerySettings,
    /// Whether a query waits until its answer is Certified.
    pub waits_for_certification: bool,
    /// Whether text values are made safe for terminals and spreadsheets.
    pub escapes_text: bool,
    stored: BTreeMap<&'static str, String>,
}

impl Settings {
    /// Applies the `parameters` of a startup message to the proxy's `query` defaults.
    pub fn new(
        query: QuerySettings,
        parameters: &BTreeMap<String, String>,
    ) -> Result<Self, PostgresError> {
        let mut settings = Self {
            query,
            waits_for_certification: false,
            escapes_text: parameters.get("application_name").is_some_and(|name| name == "psql"),
            stored: STORED_SETTINGS.map(|(name, value)| (name, value.to_owned())).into(),
        };
        for (name, value) in parameters {
            match name.as_str() {
                "user" | "database" => {}
                "options" => settings.apply_options(value)?,
                _ if name.starts_with("_pq_.") => {}
                _ => settings.set_value(&name.to_ascii_lowercase(), value)?,
            }
        }
        Ok(settings)
    }

    /// Returns the settings that can change a query's result.
    pub fn get_result_settings(&self) -> (QuerySettings, bool) {
        (self.query.clone(), self.waits_for_certification)
    }

    pub fn sends_warnings(&self) -> bool {
        !self.stored["client_min_messages"].eq_ignore_ascii_case("error")
    }

    pub fn sends_notices(&self) -> bool {
        let level = self.stored["client_min_messages"].to_ascii_lowercase();
        !matches!(level.as_str(), "warning" | "error")
    }

    /// Returns the value of every setting by its lowercase name.
    pub fn list_values(&self) -> BTreeMap<String, String> {
        let format_flag = |flag| if flag { "on" } else { "off" };
        let query = &self.query;
        let values = [
            ("statement_timeout", format!("{}s", query.timeout)),
            ("vfq.certified", format_flag(self.waits_for_certification).to_owned()),
            ("vfq.cross_check", query.cross_check.map_or("auto", format_flag).to_owned()),
            ("vfq.escape_text", format_flag(self.escapes_text).to_owned()),
            ("vfq.holders_only", format_flag(query.holders_only).to_owned()),
            ("vfq.max_unproved_share", query.get_max_unproved_share().to_string()),
            ("vfq.min_cell_count", query.min_cell_count.unwrap_or(0).to_string()),
            ("vfq.min_coverage", query.min_coverage.to_string()),
            ("vfq.pin", query.pin.clone().unwrap_or_default()),
        ];
        let fixed = FIXED_SETTINGS.map(|(name, value)| (name, value.to_owned()));
        let all = values.into_iter().chain(fixed).chain(self.stored.clone());
        all.map(|(name, value)| (name.to_ascii_lowercase(), value)).collect()
    }

    pub fn get_value(&self, name: &str) -> Result<String, PostgresError> {
        self.list_values().remove(name).ok_or_else(|| {
            if name == "vfq.standing_only" {
                let message = "vfq.standing_only was removed with standing views; omit it";
                return PostgresError::new(SqlState::UnknownSetting, message.to_owned());
            }
            let message = format!("unknown setting \"{name:.80}\"; SHOW ALL lists the settings");
            PostgresError::new(SqlState::UnknownSetting, message)
        })
    }

    /// Sets the setting with the lowercase `name`. An error changes nothing.
    pub fn set_value(&mut self, name: &str, value: &str) -> Result<(), PostgresError> {
        let (current, mut changed) = (self.get_value(name)?, self.clone());
        if changed.parse_value(name, value).is_none() && !value.eq_ignore_ascii_case(&current) {
            let message = format!("{name} cannot be \"{value:.80}\"; it stays \"{current}\"");
            return Err(PostgresError::new(SqlState::InvalidValue, message));
        }
        changed.query.to_options()?;
        *self = changed;
        Ok(())
    }

    fn parse_value(&mut self, name: &str, value: &str) -> Option<()> {
        let (query, lowercase) = (&mut self.query, value.to_ascii_lowercase());
        match (name, lowercase.as_str()) {
            ("statement_timeout", text) => query.timeout = parse_timeout(text)?,
            ("vfq.certified", text) => self.waits_for_certification = parse_flag(text)?,
            ("vfq.cross_check", "auto" | "first_use") => query.cross_check = None,
            ("vfq.cross_check", text) => query.cross_check = Some(parse_flag(text)?),
            ("vfq.escape_text", text) => self.escapes_text = parse_flag(text)?,
            ("vfq.holders_only", text) => query.holders_only = parse_flag(text)?,
            ("vfq.max_unproved_share", text) => query.max_unproved_share = Some(text.parse().ok()?),
            ("vfq.min_cell_count", "0") => query.min_cell_count = None,
            ("vfq.min_cell_count", text) => query.min_cell_count = Some(text.parse().ok()?),
            ("vfq.min_coverage", text) => query.min_coverage = text.parse().ok()?,
            ("vfq.pin", _) => query.pin = Some(value.to_owned()).filter(|name| !name.is_empty()),
            // SQL_ASCII asks for no conversion. Some drivers put the name in quotes.
            ("client_encoding", "utf8" | "utf-8" | "'utf-8'" | "unicode" | "sql_ascii") => {}
            ("datestyle", text) if text.starts_with("iso") => {}
            _ => value.clone_into(self.stored.get_mut(name)?),
        }
        Some(())
    }

    /// Applies `-c name=value` arguments, as `PGOPTIONS` holds them.
    fn apply_options(&mut self, options: &str) -> Result<(), PostgresError> {
        for argument in options.split_whitespace().filter(|argument| *argument != "-c") {
            let assignment = argument.strip_prefix("--").or(argument.strip_prefix("-c"));
            let (name, value) =
                assignment.unwrap_or(argument).split_once('=').ok_or_else(|| {
                    let message =
                        format!("expected -c name=value in options, found \"{argument}\"");
                    PostgresError::new(SqlState::Syntax, message)
                })?;
            self.set_value(&name.to_ascii_lowercase(), value)?;
        }
        Ok(())
    }
}

/// Parses a boolean as PostgreSQL spells it.
pub(super) fn parse_flag(text: &str) -> Option<bool> {
    match text.to_ascii_lowercase().as_str() {
        "t" | "true" | "on" | "yes" | "1" => Some(true),
        "f" | "false" | "off" | "no" | "0" => Some(false),
        _ => None,
    }
}

/// Returns the seconds of a duration, whose default unit is milliseconds. Zero is the longest.
fn parse_timeout(text: &str) -> Option<f64> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let unit_ms = match unit {
        "" | "ms" => 1.0,
        "s" => 1e3,
        "min" => 60e3,
        "h" => 3_600e3,
        _ => return None,
    };
    let seconds = number.trim().parse::<f64>().ok()? * unit_ms / 1e3;
    Some(if seconds == 0.0 { MAX_TIMEOUT_SECONDS as f64 } else { seconds })
}
