# Per-owner filters made an answer of 15 numbers take 135 MB

**Found by:** A model tester of load.

**Symptom:** `stress/per_owner_filters_inflate_answer` has 945 scans, of which each owner evaluates 15.

**Cause:** Coordinators sent a hash for each of the other 930 leaves.

**Fix:** They send the existing one-byte code for an absent leaf.

**Tests:** `a_scan_adds_one_byte_for_each_owner_that_it_does_not_ask`.

**Cost:** None.
