# A result that its round had lost excluded a healthy owner

- **Found by:** a model developer, while fixing the other exclusions.
- **Symptom:** an answer listed owners as `unreachable` when coordinators could not prove that their results were logged.
- **Cause:** every report on a single owner permitted its exclusion, including `NotInRound`, which is a failure of the coordinator or the leader.
- **Fix:** that report counts as a lost reply: the query joins up to two more rounds, and then fails with exit code 5. Coordinators do not relay it from an owner, which could otherwise block answers.
- **Test:** `results_that_every_round_loses_exclude_no_owner`.
- **Cost:** one more round for even a single lost result.
