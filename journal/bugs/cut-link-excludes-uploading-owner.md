# A cut link to one coordinator excluded an owner that uploaded to the other

**Found by:** A model tester of the rules for late owners.

**Symptom:** An owner that uploaded for 6 s at 0.8 Mbit/s was listed as `stalled` or `offline` after 5 s, with exit code 0.

**Cause:** The client extended its wait only if no coordinator reported the owner as absent. That condition keeps one coordinator from
failing a query, but it also decided the length of the wait.

**Fix:** While one coordinator reports explained progress, the client waits until the lane is 8 s old. It then still excludes the owner.

**Tests:** `owner_that_uploads_to_one_coordinator_is_awaited_although_its_other_link_is_cut`.

**Cost:** A dishonest coordinator can delay a query with an absent owner by 8 s instead of 5 s. An upload of over 8 s beside a cut link
still ends in an exclusion.
