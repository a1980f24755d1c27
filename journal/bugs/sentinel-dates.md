# Sentinel dates were stored as real ones

- **Found by:** A model tester of data files.
- **Symptom:** The cases `time-zone-shifts-sentinel`, `time-zone-refuses-sentinel`, `epoch_sentinel_in_announced_date` of `files`
  did not give their expected rows.
- **Cause:** The zone was applied before the check, and epochs were checked only in `service_date`.
- **Fix:** The written date is checked first. An epoch in another attribute needs `--null`, `--value` or `--sentinel-dates keep`.
- **Test:** `time_zone_does_not_shift_a_sentinel`, `epoch_in_an_announced_date_needs_a_declaration`.
- **Cost:** Dates of birth such as 1960-01-01 need a declaration.
