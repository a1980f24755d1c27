# A session collapsed behind its own large results

- **Found by:** a model's runs at full size (`limits/large_results_fail_small_queries`, `history/k5_saturation_times_out`).
- **Symptom:** counts waited 7 to 14 s behind their session's tables. At full size, 608 of 26,807 statements failed, most of them small. A table that
  could not arrive failed after 30 s. A saturated session queued queries until their timeouts.
- **Cause:** one connection to each coordinator delivered frames of up to 4 MiB in order. One queue held all results of up to 2 MiB. The window ignored the
  link and the cores, an expired round was always repeated, and the queue had lost its bound when rounds replaced the earlier fetch.
- **Fix:** [classes of sizes with their own windows and connections, a forecast, and the earlier bound](../large-results.md).
- **Tests:** `counts_overtake_a_large_result_of_their_session`, `result_that_cannot_arrive_in_time_is_refused_after_one_request`, and those in
  `query/{backlog,concurrency,forecast}.rs`.
- **Cost:** one more connection to each coordinator while a session has large results. The largest class evaluates one table at a time, so three tables
  of 12 MB took 14.4 s instead of 11.0. A pool of threads that keeps growing for over 3 s, to a wait above 5 s, is refused like any excess load.
