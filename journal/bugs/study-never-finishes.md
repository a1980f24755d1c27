# A study stalled for good, and blamed a healthy owner

- **Found by:** model testers of the history and of certificates.
- **Symptom:** exit code 5 in every run, if a batch exceeded an owner's 5 s, its rate limit or its upload limit, if a certifier rotated its key, if the results' period expired, or if one result took over 7 s of the analyst's link.
- **Cause:** each round asked a missing owner for the whole batch and discarded a partial reply. A resumed study kept results that could no longer be attested. And an owner that declined one of a batch's row proofs for its backlog made the client cancel the others, which a run with faults showed.
- **Fix:** [progress for each scan and owner](../study-progress.md), with a window for each owner.
- **Tests:** `tests/test_studies.py`, `window_follows_what_its_owner_delivers`, `concurrent_queries_share_a_window`, `backlog_ends_no_other_task_of_a_query_that_repeats_failed_tasks`, `only_the_loss_of_a_replacement_counts_as_a_further_repeat`.
- **Cost:** `progress.vfq` takes as much disk as `pending.vfq`. After an outage, an owner's window needs up to 12 rounds to reopen. A certifier's rotation can cost a study another period.
