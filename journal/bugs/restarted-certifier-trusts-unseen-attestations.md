# A restarted certifier took unseen attestations to be equal

**Found by:** An existing test, once a wiped certifier closed its period a few seconds after the others.

**Symptom:** With one dead and one dishonest certifier, an answer never became Certified.

**Cause:** A certifier knows the scopes only of the attestations since its start. It counted an earlier one that covered nothing as the third, and asked for no certificate.

**Fix:** Once it has seen an attestation of an owner, each unseen one counts as different. If all precede its start, it still takes them to be equal, or each restart would verify six periods again.

**Tests:** `wiped_certifier_and_fallbacks_certify_despite_a_dead_and_a_dishonest_one`.

**Cost:** A fallback that restarts while an owner is being attested may verify it needlessly.
