# The last age band disclosed a single age

- **Found by:** a model developer, while fixing [the rule on single days and ages](single-day-and-age-disclosed.md).
- **Symptom:** `GROUP BY service_date, FLOOR(age / 10) * 10` gave the exact dates of the records of age 110.
- **Cause:** the rule took the last band for open-ended, but ages end at 110.
- **Fix:** beside a single day, that band counts as a single age. The log's rule for views and the verifiers do not use this
  check, so logs replay and saved answers verify as before.
- **Test:** `last_age_band_counts_as_a_single_age_beside_a_single_day` failed before.
- **Cost:** bands of 2, 5 or 10 years are refused together with days, `dow`, `doy`, a one-day filter, or a date's `MIN` or `MAX`,
  unless the statement has `age < 110` or uses `CASE`. The error says so. One chart test needed that condition. Owners decline a
  custom view of this shape. No default view has it.
- **What remains:** `allow_single_age = false` still allows the band (`known_issue_last_age_band_counts_as_a_single_age`). No fix
  keeps ordinary histograms: the last row of an exact histogram by decade *is* the count of age 110, so an owner can only decline,
  answer wrongly or disclose it. Declining only if it has such a record discloses that record too.
- **Second attempt, on paper:** counting 110 in the band below gives a wrong number under the label 100. Storing 110 as 109 changes
  committed rows. Declining is one line (`ignores_last_band`), but removes such an owner from every default view with age bands
  and from every histogram without `age < 110`. Widening the domain only makes the check pass, since no stored age exceeds 110.
- **Third attempt, kept:** views are gone, and with them the main cost. The owner now declines, and the analyst adds `age < 110`
  or uses `CASE`, as beside a single day. The exception for the last band is deleted.
