# A mapped timestamp in another spelling added its row again

Model testers of the fixes to ingest found these. No stored hash or format has changed, so each fix makes the rows
[uncertain](constant-flags-decide-uncertain-rows.md).

| Change, and rows for 150 records | Cause | Fix | Test |
| --- | --- | --- | --- |
| To or from a non-ISO spelling, without a key: 200 | It is hashed as text, and had no kind | Three spare bits record its kind | `mapped_time_matches_in_a_non_iso_spelling_without_a_key` |
| The same with a new zone: 200, and 165 after the first fix | Values were compared only under the new options | Compare them under the earlier options too | `respelled_time_matches_under_the_earlier_time_zone` |
| `00:00Z` to `09:00+09:00`: 152 | A written midnight is hashed as its date | Record every zoned midnight, as a key's was | `mapped_utc_midnight_matches_its_instant_in_another_offset` |
| A `Z` is gained or lost under a local zone: 166 | The stored date moves | Read the file in UTC, and as if it had its `Z` | `mapped_utc_time_matches_after_it_gains_or_loses_its_z` |

- **Cost:** After such a change, a new record with the values of a stored row that the file lacks needs a code, and each load makes more passes
  (not measured). Restoring a load that an earlier release doubled in this way needs the code that adds rows.
- **Open:** Loads of `b899c76` lack the new kinds.
- **Since then:** [Leading zeros](leading-zeros-double-rows.md) and [local midnights](midnight-with-z-doubles-rows.md) are found too.
