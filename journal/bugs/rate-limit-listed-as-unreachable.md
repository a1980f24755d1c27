# A rate-limited owner was listed as `unreachable`

- **Found by:** a model tester, as a lead.
- **Symptom:** with one coordinator down, the answer gave the wrong reason, and the client repeated the round.
- **Cause:** of two reasons, the earlier variant won, and `RateLimit` follows the coordinators' failures.
- **Fix:** a reason that concerns the owner prevails.
- **Test:** `report_on_the_owner_prevails_over_a_failure_of_the_other_coordinator`.
- **Cost:** none.
