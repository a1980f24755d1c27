# A slow link to one coordinator fails a large result

**Found by:** A model tester of the rules for late owners.

**Symptom:** With 2.5 MB from each owner, 2 Mbit/s to one coordinator and 8 Mbit/s to the other, a call took 14 to 26 s or failed. It had
taken 4 to 5 s while owners uploaded every late reply twice.

**Cause:** The client asked the second coordinator again only after 7 s, whatever the rate of the first upload.

**First attempt.** Commit `2a3f4fdf` had the coordinator predict the end of an upload from its first 2 s, and give up if that was over 9 s
away. A model tester showed two worse faults with it, so it was undone. An upload that started slowly beside a cut link excluded its owner after
2.3 s. One stall of 1.1 s started a second upload on a shared uplink, after which both were late and the query failed. A prediction must only
start the retry, without ending the wait for the first upload, and that needs a new status.

**Fix:** The status `Uploading` carries the prediction, and the client waits as before. After 2 s, an upload is late if even its best half second
is too slow, so a stall does not count. The client then asks the second coordinator at once. It is timely if its mean rate suffices, and the client then asks only after
8.9 s. That also fixes uploads of 8 to 8.8 s, which the second one used to make late.

No prediction can tell a slow link from a shared uplink that is slow for its first 2 s. So the owner compares the two uploads every 0.5 s, and pauses the second
unless it is half as fast again. On real processes, the tester's call now takes 6.8 s instead of 26. With 2.4 MB over a shared uplink of 4 Mbit/s, a stall of 1.1 s gives 7.2 s (7.1 before), and
1 Mbit/s for the first 2.3 s gives 8.2 s (7.9). Each is one run.

**Tests:** `faster_link_replaces_a_slow_upload`, `timely_upload_is_requested_elsewhere_only_just_before_the_wait_ends`,
`upload_that_is_predicted_to_be_late_is_still_awaited_beside_a_cut_link`, `stall_does_not_make_an_upload_late_that_can_still_finish`,
`upload_is_predicted_after_2_s_for_its_own_lane_only`, `second_upload_pauses_on_a_shared_uplink_until_the_first_slows_down`, and on request `result_whose_upload_takes_over_8_s_arrives`.

**Cost:** An upload that is too slow is requested again after 2 s instead of 7 s, and later lanes then wait on both links. A coordinator that falsely reports a timely upload costs a second round.

## With a third coordinator

Two model testers paused the primary during an upload of 6 s. With three coordinators, that query and the next ones failed, each after four uploads. The client asked both others at once, and the
late request suspended all deferrals for a minute, so every later round was uploaded twice and was late too.

The client now asks a deferred third coordinator only if the second is silent. A suspension concerns only the link whose upload was late, and an upload is paced behind all earlier ones, not only the first.
The three queries then take 17, 7 and 7 s, as with two coordinators. Pacing alone did not help, because it does not cancel the second copy.
The tests are `suspension_affects_only_the_link_whose_upload_was_late` and those of `upload_pacer.rs`.
