# A sudden delay of every lane was taken for overload

- **Found by:** The leader's model in virtual time
- **Symptom:** After every lane became 350 ms slower, the leader refused 1,855 of 3,000 statements at 30% of the capacity.
- **Cause:** The window followed the cost in flight, which late lanes keep small. The requests behind them did not fit, and counted as a backlog.
- **Fix:** After a jump of the latency, the window grows in proportion to the latency that it allows. [The options](../round-length.md#a-sudden-delay) are in the journal.
- **Tests:** `delay_that_does_not_depend_on_the_load_causes_no_refusal`
- **Cost:** After a pause of all owners, the window is up to three times as large until a lane is late. A delay of 0.5 s or more still causes refusals.
