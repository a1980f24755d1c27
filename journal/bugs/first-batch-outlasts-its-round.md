# A session's first batch outlasted its round on a slow link

- **Found by:** a model tester of limits.
- **Symptom:** On 5 Mbit/s, 16 tables of 0.63 MB at once failed after 20 to 28 s, with some counts beside them.
- **Cause:** A window began at 8 MiB whatever the link. A result that took under a second of it also counted as one on 100 Mbit/s.
- **Fix:** A window holds 2 MiB until its first result, whose cost then counts in full. One saturated interval gives a rate.
- **Tests:** `window_is_small_until_a_result_shows_its_cost`, `link_time_follows_a_single_saturated_interval`.
- **Cost:** The first results of a class overlap less. A much slower link needed [another fix](expired-round-keeps-its-window.md).
