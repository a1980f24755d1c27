# A mask revealed a small count by elimination, and one record's amount among zeros

- **Found by:** a tester of masks.
- **Symptom:** An outer `COUNT(*) ... WHERE n = 4` was masked if a small group had that count, and 0 otherwise. A sum over 40 zeros
  and one amount was shown if the records had no patient key.
- **Cause:** Only selected rows had a trace. Only a patient scan counted the values other than 0.
- **Fix:** An outer aggregate that no value's selection masks rests on each row that `HAVING`, `WHERE`, `FILTER` or a NULL formula has
  rejected. Uniting those rows fails, because the large groups are rejected too. Taking each in full would mask `n >= 100` beside any small
  group, so a count below a bound rests on at least that bound. `MaskedSums` also counts the rows other than 0 in a plain scan, which
  certificates need not cover and `max_attributes` treats like the measure.
- **Limits:** Later fixes changed [the rule for tests](mask-ignores-case-conditions.md) and [that exemption](mask-scan-loosens-max-attributes.md).
  Without a patient key, a mask that is added after the query has no such scan, and counts zeros.
- **Tests:** `mask_hides_which_count_a_small_group_has`, `mask_hides_a_sum_of_one_unkeyed_record_among_zeros`.
- **Cost:** One more scan for each masked sum or mean. With an outer `SELECT`, the groups that the inner `HAVING` rejects are traced too.
