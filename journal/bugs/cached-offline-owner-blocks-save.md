# A cached offline owner blocked saving

- **Found by:** a model tester of the console.
- **Symptom:** "Save answer" failed in 10 of 13 runs of a repeated query, and repeating the query never helped.
- **Cause:** the proof cache kept including the offline owner, whose row proof the save then needed.
- **First fix:** a save that lacked a proof cleared the cache. That one save still failed, because saving never changes values.
- **Fix:** a query asks every owner, and names a wholly cached proof as its known prefix, so the coordinator relays an empty
  remainder. The cache now only shortens replies, and is never cleared. Owners also see and log repeated queries, and can decline them.
- **Test:** `first_save_succeeds_although_a_cached_owner_is_offline` failed before. Two tests had used the cache to get a
  contribution without a row proof: `test_refusal_masks_a_claimed_count` now has an owner with false rows, and the mock owner of
  `known_issue_each_query_waits_for_an_owner_that_colludes_with_a_coordinator` withholds only its row proof.
- **Cost:** a repeated statement on views takes a round trip to the owners, and counts against their limits. Its offline owners
  count against coverage. The benchmark's hit rate for whole proofs was 0.7%. A save still fails if an owner leaves after the query.
