# A large owner that was caught lying was not suspended

**Found by:** a model tester of the verifier, with `verifier/large_fraud_not_suspended`. At 9 million rows, `vfq verify --config`
still accepted the liar's saved answer, and a key rotation made it active again.

**Cause:** a fraud proof above the 1 MiB of a write became a challenge, which discredits no root and ends with a new key.

**Fix:** the write `ReportDetachedFraud` suspends the owner. Its evidence is verified as that of a challenge is, and is not logged.

**Tests:** `fraud_proof_above_the_write_limit_suspends_the_owner_only_if_it_is_valid` and
`upgrade_from_version_2_keeps_the_owners_and_admits_detached_fraud_reports`.

**Cost:** network format 3. An existing network keeps the old behavior until `vfq steward upgrade`. Neither other registry nodes
nor monitors can check such a suspension, so a dishonest leader could forge one.
