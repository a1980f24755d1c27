//! The values that an earlier release stored for fields which are now invalid or NULL.

use vfq_core::schema::spelling::normalize_text;
use vfq_core::schema::{CodeSystem, ValueType};
use vfq_core::value::{Value, decode_date};

use super::{NULL_MARKERS, ValueParser, is_atc_substance};
use crate::date::is_sentinel_date;
use crate::field::Field;
use crate::options::EarlierRelease;

/// The number of first [`NULL_MARKERS`] that release 0.1.0 knew.
const LEGACY_NULL_MARKER_COUNT: usize = 6;

impl ValueParser {
    /// Returns the value of `field` if `release` accepted it without today's checks. A code has the
    /// spelling to which stored codes are normalized for a comparison.
    pub(super) fn parse_as_release(
        &self,
        field: &Field<'_>,
        release: EarlierRelease,
    ) -> Option<Value> {
        let is_legacy = release == EarlierRelease::Legacy;
        let value = match &self.value_type {
            ValueType::Date => {
                let days = i64::try_from(self.interpret_field(field)?.floor()).ok()?;
                let date = decode_date(days);
                let was_accepted = is_legacy || !is_sentinel_date(date, self.is_service_date);
                (is_sentinel_date(date, true) && was_accepted).then_some(days)?.into()
            }
            ValueType::Code { system, .. } => {
                let text = field.to_string();
                let text = text.trim();
                let is_null = text.is_empty()
                    || *system != CodeSystem::Plain
                        && (NULL_MARKERS[..LEGACY_NULL_MARKER_COUNT].iter())
                            .any(|marker| marker.eq_ignore_ascii_case(text));
                let was_accepted = match is_legacy {
                    true => !is_null,
                    false => *system == CodeSystem::Icd10 && is_atc_substance(text),
                };
                let code = was_accepted.then(|| system.normalize_code(text))?;
                Value::Text(normalize_text(&self.value_type, &code).unwrap_or(code))
            }
            _ => return None,
        };
        self.value_type.admits(&value).then_some(value)
    }
}
