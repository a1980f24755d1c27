# An owner that lost its directory during a reset became active with a part of its rows

- **Found by:** a model reviewer of the known bugs.
- **Symptom:** The owner was active once it had the rows of its first root after the reset, which can be none.
- **Cause:** Those roots repeat past states, and nothing recorded the current one. Confirmed loads that the log had lost were likewise
  dropped silently if damaged.
- **Fix:** A root that omits confirmed loads has their digest and the first rows of the omitted attributes, and the recovery runs against
  that.
- **Tests:** `owner_that_loses_its_directory_during_a_reset_is_excluded_until_it_has_all_loads`,
  `confirmed_load_that_the_log_has_lost_is_not_given_up_without_a_reset`.
- **Cost:** About 100 bytes in those roots. A directory that is empty at the reset [counts as
  accepted](../lost-loads.md#what-a-reset-accepts).
