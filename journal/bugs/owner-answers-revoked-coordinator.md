# An isolated owner kept answering a revoked coordinator

- **Found by:** A model review of the known bugs
- **Symptom:** An owner that could reach only a revoked coordinator answered it without end.
- **Cause:** A failed check for a fresh checkpoint had no effect.
- **Fix:** The owner refuses as `offline` from 10 s after its last sealed nonce, and from 5.5 s it syncs until it has another.
  With the refusal alone, a restart of the only running coordinator excluded a healthy owner or failed a query in 4 of 7 trials. So a
  new connection serves only after a renewal. Then none of 10 restarts did, nor any of 12 pauses of a server for 11 s.
- **Test:** `answers_nothing_after_ten_seconds_without_a_fresh_checkpoint`. No test covers lanes or the wait of a new connection.
- **Cost:** An owner that gets no fresh checkpoint for 10 s is excluded.
- **Regressions:** Healthy owners were excluded [after a pause](resumed-owner-refuses.md) and
  [beside a slow registry](lease-renewal-starves.md).
