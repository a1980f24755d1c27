# `%Z` was ignored unless it followed the time

- **Found by:** A model tester of the operator's tools.
- **Symptom:** With `--time-zone America/New_York`, `Mar 03 02:30:00 2025 UTC` was stored as 3 March.
- **Cause:** The zone was sought only directly after the time.
- **Fix:** The position of `%Z` in the format decides.
- **Test:** `zone_applies_wherever_the_date_format_has_it`.
- **Cost:** Such files now give other dates than their earlier loads.
