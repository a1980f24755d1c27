# An owner whose link failed silently became `challenge_overdue`

- **Found by:** A model tester of the core
- **Symptom:** If an owner's packets were dropped during its row proof, a query or an audit challenged it. Answers then listed it
  with a verified reason that suggests misconduct, until its link returned.
- **Cause:** A coordinator reported `stalled` after 5 s without a heartbeat, and `offline` only when it closed the connection,
  20 to 40 s later. Clients challenge a stalled owner.
- **Fix:** At that timeout, a connection without any byte for 3 s counts as offline, and so do new tasks on it until a byte
  arrives. Without the second part, the client's retry would wait another 5 s. The earlier belief that no party can tell silence from
  withholding was beside the point: a dishonest owner could always close its socket, so silence gains it nothing.
- **Test:** `owner_whose_link_fails_silently_before_its_row_proof_is_not_challenged` failed before.
- **Cost:** A coordinator reads the clock for each frame of an owner.
- **Later:** [A short timeout](short-timeout-challenges-failed-link.md) ended before that report, and still challenged.
