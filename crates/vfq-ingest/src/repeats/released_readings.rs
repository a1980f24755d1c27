//! Earlier releases stored texts such as `UNKNOWN` and 1900-01-01, which a job now has to replace.
//! Their rows are found by reading the file as those releases did.

use std::iter::once;

use super::index::HistoryIndex;
use super::readings::{EarlierReading, find_loads};
use super::{EarlierLoad, History};
use crate::options::{EarlierRelease, SentinelDates};
use crate::{FileColumns, IngestOptions};

/// Returns the readings of the loads of `source` that recorded no options.
pub async fn list_released_readings<H: History>(
    history: &mut H,
    index: &HistoryIndex,
    options: &IngestOptions,
    columns: &FileColumns,
    source: &str,
) -> Result<Vec<EarlierReading>, H::Error> {
    let mut readings = Vec::new();
    if !columns.has_replaced_fields || !index.list_value_options(source).contains(&None) {
        return Ok(readings);
    }
    for release in [EarlierRelease::Legacy, EarlierRelease::SpelledKeys] {
        let is_legacy = release == EarlierRelease::Legacy;
        let has_release = |load: &EarlierLoad| {
            load.get_reading().is_none()
                && load.profile.as_ref().is_some_and(|file| file.layout.is_legacy() == is_legacy)
        };
        let loads = find_loads(history, source, has_release).await?;
        let mut earlier = IngestOptions { earlier_release: Some(release), ..options.clone() };
        if is_legacy {
            // That release had neither option.
            (earlier.nulls, earlier.values) = (Vec::new(), Vec::new());
            earlier.fallback_options = Some(options.clone().into());
        }
        // If the job already had its zone, that converted the sentinels too.
        let zoned = (options.time_zone.is_some()
            && options.sentinel_dates != Some(SentinelDates::Keep))
        .then(|| IngestOptions { sentinel_dates: Some(SentinelDates::Keep), ..earlier.clone() });
        // Exact matches have their own reading, so that no `--uncertain-rows` code covers them.
        for has_unknown_columns in [false].into_iter().chain(is_legacy.then_some(true)) {
            for earlier in once(&earlier).chain(&zoned) {
                readings.push(EarlierReading {
                    loads: loads.clone(),
                    fallbacks: vec![earlier.clone()],
                    has_other_timestamps: false,
                    has_unknown_columns,
                });
            }
        }
    }
    Ok(readings)
}
