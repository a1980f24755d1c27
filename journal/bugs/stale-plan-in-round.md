# A round used the plan of an earlier state

- **Found by:** model testers of answers and clients (`answers/stale_schema_after_retire`).
- **Symptom:** a Verified answer had a retired attribute's values. A newly enrolled owner was excluded, or the query failed.
- **Cause:** names, the owners to ask and their routes came from the session's state, but the answer named the round's later checkpoint.
- **Fix:** the query plans again if any of them differs at the round's checkpoint. A refined plan is used only while its statement resolves to the same query.
  The reproduction then met an unknown column between the retirement and the new announcement, so a session now syncs once before it reports an SQL error.
- **Test:** `syncs_once_before_it_reports_an_unknown_column`, `attribute_names_are_resolved_at_the_checkpoint_of_the_round`, `a_round_includes_an_owner_that_enrolled_after_the_last_sync`.
- **Cost:** a second parse for each round, and one more round after such a change. An invalid statement costs a sync.
