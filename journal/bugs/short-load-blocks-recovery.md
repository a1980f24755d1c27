# One short load into a gap blocked recovery for good

- **Found:** by a model tester of owners. The right file then always exited with 2 (`owner/recovery_stuck_after_short_load`).
- **Cause:** replacements were discarded only once they filled the gap exactly.
- **Fix:** a load that is too long for the gap also discards the unconfirmed loads before it.
- **Test:** `short_load_in_a_gap_is_discarded_once_the_right_one_does_not_fit`.
- **Cost:** right replacements before a wrong one must be loaded again, as the manual says.
