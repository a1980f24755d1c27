# Quantiles in a group of statements took dozens of requests

- **Found by** a model tester of recorded histories: `history/quantile_group_requests`.
- **Symptom:** 24 medians took 73 requests each, and an owner's rate limit refused them.
- **Cause:** each round refined only the first statement that needed it, and asked for all of them again.
- **Fix:** a round refines every statement that needs it and lacks no row proof.
- **Test:** `one_round_refines_the_quantiles_of_all_statements`, which took 37 rounds before.
- **Cost:** none.
