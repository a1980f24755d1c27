# One coordinator could hide an owner, or fail every query with it

**Found by:** Model developers, who listed these as known issues, and a model's review of the design.

**Symptom:** While one coordinator was down, the other could exclude healthy owners. An owner and one of its coordinators could fail each
query, or delay it by 16 s for a row proof. Two crashed coordinators failed every query.

**Cause:** With two reporters, a client cannot tell which one is wrong.

**Fix:** [A third coordinator](../third-coordinator.md), and exclusion on two reports. A session's first row proof of a colluding owner still
waits for a quarter of the timeout. Asking sooner would upload every slow proof twice. A network with two coordinators is unchanged.

**Tests:** `one_coordinator_hides_no_owner_while_another_is_down`, `owner_and_its_coordinator_cannot_fail_or_hold_up_a_query`,
`owner_that_colludes_with_one_of_three_coordinators_delays_only_the_first_query`, `two_faults_of_coordinators_fail_no_query_and_hide_no_owner`
and `third_coordinator_of_a_running_network_replaces_the_two_others`. With two coordinators, the first two cases remain known issues, with their expected failures.

**Cost:** Half as many connections again. Any two of an owner's three coordinators can exclude it together, so the simulation's checker
excuses false reports of the first two, as before, although the third is correct. It no longer excuses a crash or a pause of one of them.
