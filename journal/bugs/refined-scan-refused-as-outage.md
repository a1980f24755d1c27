# A disclosure refusal was reported as an outage

**Found by:** A model tester of the clients.

**Symptom:** `MIN(service_date)` of a cohort with a lower bound took 10 s and exited with 5.

**Cause:** Only the first plan was checked against the disclosure limits, and the client retried the registry's rejection of a finer one.

**Fix:** Each refined plan is checked.

**Tests:** `refinement_that_isolates_a_day_of_a_cohort_is_refused`.

**Cost:** One more check of each scan of a refined plan.
