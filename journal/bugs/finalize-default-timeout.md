# `finalize` excluded honest owners that were still in time

- **Found by:** A model's benchmark of the time to Certified
- **Symptom:** With the default timeout, owners that needed over five minutes after the period's end were excluded as `uncertified`, which changed the values.
- **Cause:** The client had its own estimate of the proving time, whereas the registry and the budgets give an owner three periods.
- **Fix:** The default lasts until that deadline, which one function now defines for both.
- **Tests:** `default_timeout_lasts_until_the_deadline_of_an_answer_at_the_start_of_its_period`
- **Cost:** If an owner is down, lies or is waived, `finalize` takes 40 minutes instead of 15, unless `--timeout` is given.
