# An owner uploaded a late result to both of its coordinators

**Found by:** A model developer, who listed it as a known issue.

**Symptom:** A result that took the owner's uplink 5 to 10 s never arrived. Smaller ones took twice as long, and blocked later lanes on
both connections.

**Cause:** The secondary asks for every late result. The owner evaluated it once, but sent it twice.

**Fix:** For a reply of 128 KiB or more, the second request gets `SentElsewhere`. The client has it repeated only if the first
coordinator fails, is silent for 1 s, or has taken 7 s. [The options](../late-owners.md#the-second-upload).

**Tests:** `large_result_is_uploaded_once_and_excludes_its_owner_from_no_answer`,
`deferring_coordinator_is_retried_once_when_the_other_fails_is_silent_or_has_taken_7_s`,
`owner_can_defer_a_reply_once_and_only_if_it_can_be_large` and `retry_that_crosses_a_deferral_causes_no_second_upload`.
The known issue's test could never pass: it expected an answer without the network's only owner, and such an answer is refused.

**Cost:** A reason and a flag in `vfq/5`. A paused coordinator delays a large result by 1 s, and a dishonest one by 7 s.
