# A new `--null` added rows of an earlier release again

- **Found by:** A model developer, as a limit of [an earlier fix](time-zone-doubles-grown-file.md).
- **Symptom:** After an upgrade from `d04b6dd`, a rolling job gained `--null days_supply=99`: 153 rows instead of 150.
- **Cause:** That release recorded no options.
- **Fix:** The file is also read without its `--null` entries. A job that always had them has stored no such text, so it finds no match.
- **Test:** `released_key_matches_after_the_job_gains_a_null`.
- **Cost:** Every upgraded job with `--null` pays for that reading: 8.8 s instead of 5.7 s for a million rows (one run each on 5 shared cores).
- **Open:** Other changes (`known_issue_released_key_matches_after_a_change_of_an_option`). A guess of the other date order would match
  3 April with 4 March in every daily job that never changed, as [an attempt](open-changed-timestamps.md) confirmed.
