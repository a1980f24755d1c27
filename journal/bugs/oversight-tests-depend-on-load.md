# Two tests of the owner failed on a loaded machine

- **Found by:** A model developer, who ran 12 copies of them on 2 cores
- **Symptom:** Of 72 runs, 19 failed `audit_finds_one_false_value_with_or_without_a_snapshot`, and one
  `query_log_keeps_the_newest_requests_within_its_limit`.
- **Cause:** An owner skips a snapshot while it writes another, here that of its empty version. And after a write of over 2 ms,
  requests share records of the query log, which changes where its files rotate.
- **Fix:** The first test loads until a version with rows has a snapshot. A higher replay cost was tried first, and did not help.
  In the second, no write counts as slow.
- **Test:** Those two, with unchanged assertions.
- **Cost:** None.
