# A slow link to one coordinator failed a large result

**Found by:** A model tester of the rules for late owners.

**Symptom:** With 2.5 MB from each owner, 2 Mbit/s to one coordinator and 8 Mbit/s to the other, a call took 14 to 26 s or failed. It had
taken 4 to 5 s while owners uploaded every late reply twice.

**Cause:** The client asked the second coordinator again only after 7 s, whatever the rate of the first upload.

**Fix:** The coordinator reads the reply's size from its first part. After 2 s, it reports `Backlogged` if the mean rate predicts over
9 s, and the client then asks the other coordinator at once.

**Tests:** `upload_that_is_predicted_to_take_over_9_s_is_backlogged_after_2_s` and
`deferring_coordinator_is_retried_once_the_other_predicts_a_late_upload`.

**Cost:** That call takes about 7 s on a loaded machine, and failed once when the machine was overloaded. An upload that would have become
faster can lose its round. A slow upload that fits into the round is still awaited: `known_issue_faster_link_replaces_a_slow_upload`.
