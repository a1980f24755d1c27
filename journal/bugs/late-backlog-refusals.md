# A burst behind an owner's backlog was refused only after 8 s

- **Found by:** a benchmark with 1,000 saturated owners, in which such refusals took 2 s at the median and 12 s at p99.
- **Cause:** every query of a session waited for its turn until the timeout, however many were before it.
- **Fix:** a query is refused once those before it need longer than its remaining time. The rate is optimistic: it counts the admitted queries as finished.
- **Tests:** `burst_behind_a_backlog_is_refused_early_without_losing_a_turn`.
- **Cost:** if the owner suddenly becomes faster, a refused query might have had its turn. The few near the front still wait for up to 8 s, and a batch whose owners report no backlog waits for its turn as before.
