# An open session answered after a new epoch

- **Found by:** a model's review of the code.
- **Symptom:** for up to 5 s after a sync had reported a new epoch, queries used the lost state.
- **Cause:** only a fork stopped the session.
- **Fix:** a new epoch that lacks the session's checkpoint stops it too.
- **Test:** `answers_nothing_from_a_state_that_a_new_epoch_has_lost`.
- **Cost:** none. The analyst already had to join again.
