# A cached offline owner blocked saving

- **Found by:** a model tester of the console.
- **Symptom:** "Save answer" failed in 10 of 13 runs of a repeated query, and repeating the query never helped.
- **Cause:** the proof cache kept including the offline owner, whose row proof the save then needed.
- **Fix:** a save that lacks a proof clears the cache, so the next query asks every owner.
- **Test:** `repeated_query_can_be_saved_after_a_cached_owner_was_found_offline`.
- **Cost:** that one save still fails, because saving never changes values.
