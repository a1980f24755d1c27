# The wait for the query log blocked a thread of the runtime

- **Found by:** A model developer, through [its effect on simulated owners](simulated-owners-wait-for-query-log.md)
- **Symptom:** While a reply waited for its entry, no other task ran on its thread.
- **Cause:** The wait used a condition variable, inside the synchronous methods of `Prover`.
- **Fix:** Those methods only queue the entry. The link awaits `Prover::wait_before_reply` before it sends a lane's reply or a batch
  of tree proofs, and row proofs and challenges await the same future. A batch now waits once, instead of once for each request.
- **Tests:** `query_is_logged_before_it_is_answered_and_the_wait_blocks_no_runtime_thread` failed before. It replaces a test that
  excused any reply of over 40 ms: with a timeout of a day it excuses none, and a FIFO holds the write back.
  `reply_waits_40_ms_for_the_query_log_by_default` checks the default by a lower bound, which load cannot break.
  `reply_to_a_lane_waits_once_for_its_prover_while_other_replies_pass` covers lanes.
- **Cost:** A few allocations and a timer for each reply. A link still reads no frame while a batch of tree proofs waits.
