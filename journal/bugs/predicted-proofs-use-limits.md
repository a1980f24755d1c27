# Wrongly predicted row proofs used up an owner's limits

- **Found by:** a model tester of certificates and proofs.
- **Symptom:** Beside one late owner, an honest owner with `analyst_scans_per_minute` or `upload_bytes_per_second` was excluded as `rate_limit`, although no answer needed its proof.
- **Cause:** The owner could not tell a [predicted request](../predicted-proofs.md) from a needed one. A partial proof has scans of its own, and every proof has bytes.
- **Fix:** Requests during a round are marked. An owner with either limit answers `Busy` to those, and the client repeats the ones that it needs without the mark.
  Predicting only whole proofs would have left the uploads.
- **Tests:** `predicted_proof_uses_up_no_limit`.
- **Cost:** Such an owner's proofs start up to 200 ms after the round, instead of during it.
