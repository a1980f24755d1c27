# `vfq monitor --state` missed a rewritten log

- **Found by:** A model tester of the registry
- **Symptom:** A rewritten log that was shorter than the replayed one, or had another key set, was only `not checked`.
- **Cause:** The comparison needed the tiles of the old log, and a key set that the old log holds.
- **Fix:** A signed seal that is newer than every replayed one cannot be part of the replayed log. Nodes serve their key set at
  `/key-set`, which the monitor verifies against the steward's key.
- **Test:** `reports_a_rewrite_although_no_source_serves_the_replayed_log`
- **Cost:** The progress file has version 2. Backdated seals needed [another fix](monitor-trusts-clock.md).
