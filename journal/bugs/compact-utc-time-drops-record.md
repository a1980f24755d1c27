# An unchanged job with `%Y%m%dT%H%M%SZ` was refused, or dropped a record, after an upgrade

- **Found by:** A model tester of the overlap fixes.
- **Symptom:** With that format, a local `--time-zone` and `skip-equal`, a new record whose written date and values equaled a row of `b899c76`
  was refused because "an option has changed". With the advised `--changed-rows skip`, the owner had 2 rows instead of 3.
- **Cause:** [An earlier fix](converted-zone-doubles-released-rows.md) assumed that `b899c76` had missed the zone of every time without a colon.
  But for such a time, it read the zone after the last digit.
- **Fix:** `has_detached_zone` looks in both places in which that release did.
- **Test:** `final_zone_after_a_time_without_a_colon_is_not_detached`.
- **Cost:** None.
