//! A generated load as a file and the flags of `vfq owner ingest`.

use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT, SERVICE_DATE, SEX};
use vfq_core::value::Value;

use super::{ModelLoad, Row};
use crate::LoadMode;
use crate::outcome::format_date;

impl ModelLoad {
    /// Returns the content of a CSV file, which depends only on the records.
    pub fn format_csv(&self) -> String {
        let mut text =
            String::from("id,other_id,version,op,service_date,age,sex,dispense_amount\n");
        for record in &self.records {
            let row = record.row.clone().unwrap_or_default();
            let (key, version, op) =
                (record.key, record.version, if record.row.is_some() { "I" } else { "D" });
            text += &format!("{key},{key},{version},{op},{}\n", format_row(&row).join(","));
        }
        text
    }

    /// Returns the flags that state the declaration.
    pub fn format_flags(&self) -> String {
        let load = &self.declaration;
        let format_time = |hours: i64| {
            format!(
                "{}T{:02}:00:00Z",
                format_date(Some(21_000 + hours.div_euclid(24))),
                hours.rem_euclid(24)
            )
        };
        let flags = [
            Some("--footer-lines 0".into()),
            (!load.source.is_empty()).then(|| format!("--source {}", load.source)),
            load.mode.map(|mode| format!("--mode {mode}")),
            load.key_columns.first().map(|name| format!("--id-column {name}")),
            load.has_multirow_keys.then(|| "--multirow-keys".into()),
            load.is_versioned.then(|| "--version-column version".into()),
            (load.mode != Some(LoadMode::Delete)).then(|| "--delete-if op=D".into()),
            load.range.from.map(|date| format!("--from {}", format_date(Some(date)))),
            load.range.to.map(|date| format!("--to {}", format_date(Some(date)))),
            load.as_of_us.map(|time| format!("--as-of {}", format_time(time))),
        ];
        Vec::from_iter(flags.into_iter().flatten()).join(" ")
    }
}

/// Returns the date, age, sex and amount of `row` as a CSV file has them.
pub fn format_row(row: &Row) -> [String; 4] {
    [SERVICE_DATE, AGE, SEX, DISPENSE_AMOUNT].map(|id| match (id, row.get(&id)) {
        (SERVICE_DATE, Some(&Value::Integer(date))) => format_date(Some(date)),
        (DISPENSE_AMOUNT, Some(&Value::Integer(cents))) => format!("{:.2}", cents as f64 / 100.0),
        (_, Some(Value::Integer(value))) => value.to_string(),
        (_, value) => value.and_then(Value::as_text).unwrap_or_default().into(),
    })
}
