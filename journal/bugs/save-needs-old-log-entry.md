# An answer could not be saved if an idle owner's root was in an unreadable log entry

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after `recover --accept-loss`, a save blamed an owner as offline or busy for good, once that owner had loaded rows after the query. Cold storage would have the same effect.
- **Cause:** coordinators read a replaced root only from the log.
- **Fix:** they keep the state of their start, of each epoch and of every twelfth hour, for as long as an answer can be saved. Any other root has a recent entry.
- **Tests:** `root_of_an_idle_owner_stays_for_a_day_after_its_replacement`.
- **Cost:** about three states in each coordinator's memory. The save still fails if all of the owner's coordinators restart between its load and the save. The query must then be repeated.
