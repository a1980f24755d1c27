# A coordinator that had lost its links to owners excluded them

**Found by:** A model developer, while fixing the outages of coordinators. A second one reproduced it on real processes.

**Symptom:** One of three coordinators kept the registry's feed and its analysts, but lost all 12 owners' links. That alone excluded
nobody. When another coordinator then paused for 2.5 s, queries exited with 0 and listed 3 or 4 healthy owners as `offline` or
`stalled`. A coordinator that refuses a request as overload has the same effect.

**Cause:** One coordinator's report excludes an owner if the other gives none, so that a dead owner and a dead coordinator together
fail no query. A coordinator without any owner made the same report as a healthy one.

**Fix:** A coordinator is isolated while no owner can answer through it or all have been silent for 3 s, and for 5 s afterwards. It
then sends no late notices ([changed later](paused-owner-fails-round.md)), and marks `offline` and `stalled` as unconfirmed, for views, rounds and row proofs. Such a report counts
only beside one of the other coordinator. Otherwise the query exits with code 5.

**Tests:** `coordinator_that_reaches_no_owner_excludes_none_without_the_other` fails without the fix.
`owner_fails_only_on_a_report_that_no_outage_of_the_link_follows` has the cases for row proofs.

**Cost:** Two new outcomes in `vfq/3`. If all owners of a coordinator are really down, and their other coordinator is too, queries
exit with 5 instead of excluding them or exiting with 3.

**Not fixed:** A coordinator that still reaches some owner, or whose links have been silent for under 3 s, makes an ordinary report
(`known_issue_lost_link_excludes_no_owner_while_its_other_coordinator_is_overloaded`). The client then receives the same messages as
for a dead owner. Refusing in that case would fail nearly every query of a large network while one coordinator is down.

**A later attempt** refused only if the other coordinator had answered `Overloaded`, and so was alive: `offline` or `stalled` then gave
two refetches and exit code 5, and likewise for row proofs, which have the same fault. The known issue's case passed, and so did an
offline owner beside a silent coordinator. But `one_faulty_coordinator_causes_no_false_exclusion` failed. It sends the client the same
messages, one `offline` and a lasting `Overloaded`, and requires an answer, since otherwise one dishonest coordinator could stop all
queries while any of its owners is offline. No rule in the client satisfies both tests, so the attempt was undone.

Not tried: a coordinator that sheds load could still serve requests for the few owners that the other has reported as offline.
That needs a flag in the protocol and a measurement under overload, and would not help at its hard limits.
