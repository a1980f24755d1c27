# One paused owner made idle coordinators report overload

**Found by:** A model tester of load.

**Symptom:** In `stress/one_paused_owner_causes_overload`, queries on views were refused although 23 of 24 owners answered.

**Cause:** Each shard ignored a share of its own slowest connections, which is none of three, and the worst shard decided.

**Fix:** The share is taken over the connections of all shards.

**Tests:** `outliers_are_a_share_of_all_shards`.

**Cost:** Each shard takes a common lock every 10 ms.
