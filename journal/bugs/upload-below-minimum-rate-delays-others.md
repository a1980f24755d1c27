# An owner below the minimum rate delayed another analyst's queries

**Found by:** A model tester of the rules for late owners.

**Symptom:** While an owner uploaded at 0.4 Mbit/s, up to 7 of another analyst's 38 sums took over 10 s, and one failed.

**Cause:** Each part explained the next 0.5 s, however late it was. The status alternated, and an explained one caused a second round.

**Fix:** Parts are due at the minimum rate from the reply's first part, and a late one explains nothing. After a reply that ended behind
that rate, the first part of the next explains nothing either.

**Tests:** `upload_below_the_minimum_rate_explains_no_delay_after_its_first_part`.

**Cost:** After a pause, an upload uses the delay budget until it has caught up.
