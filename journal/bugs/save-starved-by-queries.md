# Other analysts' queries made a saved answer exclude a healthy owner

**Found by:** A model tester of the core.

**Symptom:** Beside four analysts' default queries, `--save` excluded an owner of 2 million rows and one core as `no_row_proof`
after 57 s.

**Cause:** Proofs for saves ran at niceness 10 and got about 5% of the core, while coordinators timed them as if nothing else ran.

**Fix:** They run at the niceness of default proofs, whose deadline is shorter. A change in the coordinators alone cannot work,
since the owner's second coordinator does not see the load.

**Tests:** `proofs_with_a_deadline_have_the_same_scheduling_priority`.

**Cost:** While an owner proves for saves, its default proofs get a smaller share of the processor. In the script, on a core that
builds also used, 56 of 75 default queries were refused as overload. An owner that is overloaded can still miss a deadline.
