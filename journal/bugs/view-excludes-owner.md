# A view excluded owners that a round includes

- **Found by** model testers of answers and of the upgrade: `answers/view_excludes_owner_with_many_values`,
  `answers/honest_view_proof_is_invalid`, `answers/declined_view_is_chosen` and `operator/upgrade_promoted_view`.
- **Symptom:** 800,000 instead of 840,000 rows with exit code 0, or a refusal that blamed an honest owner.
- **Cause:** the planner knows neither an owner's key counts nor its policy, and its choice was final. The client also reported a
  proof above `MAX_PROOF_WORDS` as invalid.
- **Fix:** such a proof is `proof_too_large`. After any failure that can be specific to a view (`has_view_failure`), the client
  repeats the statements in a round.
- **Tests:** `an_owner_that_declines_a_view_answers_in_a_round` and `an_owner_without_a_tree_proof_answers_in_a_round`. Only the
  reproduction covers `MAX_PROOF_WORDS`.
- **Cost:** each such query takes the view's request and a round. One owner can force that, and with it the limits of rounds, on
  every statement without `--standing-only`.
