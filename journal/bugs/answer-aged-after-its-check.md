# An answer aged after its freshness check

- **Found by:** The fault test on five cores.
- **Symptom:** A few answers ended over 10 s after their checkpoint.
- **Cause:** From reading: the client accepted an answer at exactly 10 s, and formatting and scheduling came after that. With `--save` or
  `--save-pending`, a sync and a write to disk did too.
- **Fix:** The check, which all interfaces share, leaves 0.5 s for delivery. The command prints its answer before it saves it.
- **Tests:** `repeats_a_round_whose_results_arrive_after_the_age_limit` and `prints_an_answer_before_it_saves_it`. One run of
  the five-core workload then had no violation of freshness in 4,716 assertions, and still 1,228 of liveness.
- **Cost:** An answer that is 9.5 to 10 s old needs another round. A command whose save fails has already printed its answer. A
  process that is paused after the check, or formats a huge table, can still show it later.
