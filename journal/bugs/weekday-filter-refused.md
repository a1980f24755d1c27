# A weekday filter was refused as a single day

- **Found by** a model tester of the disclosure fix, which had caused it.
- **Symptom:** `MEDIAN(age)` with three weekdays and three more conditions was refused, and strict owners declined counts.
- **Cause:** each condition, even on another attribute, was charged the 62,000 boundaries of the weekdays, and an expansion beyond
  its limit counts as narrow.
- **Fix:** unrelated conditions are skipped, and the limit grows with the filter's size.
- **Test:** `a_weekday_filter_with_further_conditions_is_not_narrow`.
- **Cost:** the check can take 16 more steps for each boundary. A filter beyond that is still refused.
