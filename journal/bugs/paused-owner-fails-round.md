# A paused owner failed a round in a very small network

- **Found by:** A model tester of the [fix for isolated coordinators](isolated-coordinator-excludes-owners.md), which caused it.
- **Symptom:** The only owner of two healthy coordinators had been paused for 3.5 s. The next round exited with 5 although coverage
  was met.
- **Cause:** An isolated coordinator omitted its late notice, and reported `stalled` only after up to 4 s. The client took the
  silence for a failure of the coordinator, and its three attempts ended first.
- **Fix:** The coordinator sends the notice, marked as unconfirmed. Like its other reports, it counts only beside one of the owner's
  other coordinator.
- **Tests:** `isolated_coordinator_sends_an_unconfirmed_late_notice`, and
  `unconfirmed_late_notice_counts_only_beside_a_report_of_the_other_coordinator` for the client's rule.
- **Cost:** One new outcome in `vfq/3`.
