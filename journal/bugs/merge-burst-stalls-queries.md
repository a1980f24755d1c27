# Simultaneous merges stalled every query

- **Found by:** a model tester of the core.
- **Symptom:** 100 owners with a prepared merge loaded ten rows at once. The slowest query took 6 to 10 s, against 0.2 s at `d04b6dd`.
- **Cause:** followers now verify merges, one by one. The leader proposed them twice as fast, and nonces and rounds queued behind them.
- **Fix:** a merge keeps one of three turns until it is logged, and leaves the queue if its client has timed out.
- **Test:** `turn_of_a_merge_lasts_until_its_outcome`.
- **Cost:** the merges wait instead of the queries. One run each, on five cores of a busy machine:

| | Slowest query | Slowest load |
| --- | --- | --- |
| Before | 6.3 s | 15.1 s |
| Two turns, and every repeated write kept | 0.4 s | 30.5 s, and some exited with 5 because the copies filled the quota |
| The fix | 0.9 s | 19.2 s |
