# A cut link to one coordinator excluded an owner that uploaded to the other

**Found by:** A model tester of the rules for late owners.

**Symptom:** An owner that uploaded for 6 s at 0.8 Mbit/s was listed as `stalled` or `offline` after 5 s, with exit code 0.

**Cause:** The client extended its wait only if no coordinator reported the owner as absent. That condition keeps one coordinator from
failing a query, but it also decided the length of the wait.

**Fix:** While one coordinator reports explained progress, the client waits until its request is 8 s old. It then still excludes the owner. The first fix
counted from the start of the lane, and a later model tester showed that a join of over 2 s then made the round expire.

**Tests:** `owner_that_uploads_to_one_coordinator_is_awaited_although_its_other_link_is_cut`,
`slow_join_shortens_the_wait_for_an_absent_owner_so_that_the_round_does_not_expire`.

**Cost:** A dishonest coordinator can delay a query with an absent owner by 8 s instead of 5 s. An upload of over 8 s beside a cut link
still ends in an exclusion.
