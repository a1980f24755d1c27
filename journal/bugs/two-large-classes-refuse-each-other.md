# Two large results of one session caused each other's refusal

- **Found by:** a model tester of limits.
- **Symptom:** Two tables that each took 5.2 s of the link, estimated at 2.3 and 9.3 MB, were both refused. Each alone was answered.
- **Cause:** They were in two classes with separate windows, so both started, and each had half of the link.
- **Fix:** All results above 1 MiB share one class.
- **Tests:** `results_that_can_need_the_whole_link_take_turns`.
- **Cost:** A result of 1 to 8 MiB waits for the session's earlier, larger ones.
