# `recover --accept-loss` lost more than the missing copies held

- **Found by:** A model tester of the operator's tools.
- **Symptom:** The epoch started from the steward's old copy although a running node had the current log. A lost revocation was not
  listed after a fork. Lost owners that were enrolled again in another order swapped identifiers, and never answered again.
- **Cause:** The command waited 1 s after any majority, even an empty one, and took a log without a proof for a conflicting one. It
  compared the history with a membership that it had already replaced by the nodes'. It forgot lost enrollments with their identifiers.
- **Fix:** It waits 10 s for every voter and names the absent ones, takes an unproved longer log, and compares with the stored network
  file. The epoch's first batch repeats the lost enrollments and revocations. [The design](../recovery-evidence.md) has the reasons.
- **Tests:** The `accepted_loss_` tests in `crates/vfq/tests/cli/restored_servers.rs`.
- **Cost:** Up to 10 s more with `--accept-loss` while a voter is down.
