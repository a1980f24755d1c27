# Overload failed queries instead of refusing them

- **Found by:** Benchmarks at 1,000 and 1,170 queries a second, and a model's review of the design.
- **Symptom:** Queries ended with "no round within 10000 ms", and refusals took seconds. One analyst's flood could get others refused,
  and 64 costly fast statements were refused on an idle network.
- **Cause:** Coordinators gave up before the leader, and polled for its refusals. The leader judged overload by the length of its
  queue, whoever had filled it.
- **Fix:** [One deadline, and cheap refusals](../request-deadlines.md).
- **Tests:** `queued_request_is_not_polled_and_ends_with_the_refusal_at_its_deadline`, `batches_of_one_or_two_analysts_are_not_refused`,
  `flood_of_one_analyst_does_not_turn_a_pause_into_refusals_of_others`, `flood_of_one_analyst_delays_no_other_request` and
  `refusals_of_later_copies_do_not_abandon_a_request_that_may_be_admitted`.
- **Cost:** Under overload, a silent coordinator delays the refusals of its requests by 2 s.
