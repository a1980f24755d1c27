# Owner commands confirmed work from an outdated state

- **Found:** by a model tester of answers. `announce` exited with 0 for an attribute that had just been retired
  (`answers/announce_confirms_retired_attribute`). A repeated `ingest` likewise named a version that a reset had voided.
- **Cause:** a command that found its work done returned the last known publication without contacting the network.
- **Fix:** such a command first syncs to a checkpoint that seals a new nonce, and waits for a version that this checkpoint has not
  voided.
- **Test:** `repeated_commands_are_not_confirmed_from_an_outdated_state`.
- **Cost:** one fresh checkpoint for each announcement or repeated load. During an outage they exit with 5.
