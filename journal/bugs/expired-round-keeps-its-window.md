# The repeat of an expired round congested the link again

- **Found by:** a model tester of limits.
- **Symptom:** With 8 tables at once that each take 3.5 s of the link, some failed with exit code 5.
- **Cause:** The first window assumes a faster link. A repeat kept its share of that window, and its connections, which still carried the expired results.
- **Fix:** A query whose round fails while it shares a saturated link releases both, at least doubles the charge of such queries, and waits unsent again.
  One that fills its window is not requeued, so there are at most six requeues. The state before its first request still bounds what owners may have seen.
- **Tests:** `first_batch_that_outlasts_its_rounds_waits_unsent_again`, `test_first_batch_on_a_slow_link_waits`,
  `expired_queries_halve_their_window_once_or_fit_it_to_their_link_time` and `only_results_of_the_same_or_a_larger_class_are_competitors`.
- **Cost:** In a first window, a result that is too large even by itself is requested twice before its refusal. A requeued query joins the end of the queue, where overload can refuse it.
