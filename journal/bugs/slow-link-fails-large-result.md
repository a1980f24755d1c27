# A slow link to one coordinator fails a large result

**Found by:** A model tester of the rules for late owners.

**Symptom:** With 2.5 MB from each owner, 2 Mbit/s to one coordinator and 8 Mbit/s to the other, a call took 14 to 26 s or failed. It had
taken 4 to 5 s while owners uploaded every late reply twice.

**Cause:** The client asked the second coordinator again only after 7 s, whatever the rate of the first upload.

**Not fixed.** One attempt, commit `2a3f4fdf`, had the coordinator predict the end of an upload from its first 2 s, and give up if that was over 9 s
away. A model tester showed two worse faults with it, so it was undone. An upload that started slowly beside a cut link excluded its owner after
2.3 s. One stall of 1.1 s started a second upload on a shared uplink, after which both were late and the query failed. A prediction must only
start the retry, without ending the wait for the first upload, and that needs a new status.

**Test:** `known_issue_faster_link_replaces_a_slow_upload`.
