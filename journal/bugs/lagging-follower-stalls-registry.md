# A follower that caught up stalled the registry

- **Found by:** A model tester of the registry
- **Symptom:** One node of three missed 29 MiB of entries, and restarted. When the other follower was killed, no checkpoint was
  signed for 14 to 20 s.
- **Cause:** The leader sent up to 32 MiB of retained entries as appends. The follower verified every merge in them before it
  acknowledged a newer entry, although a signed checkpoint covered them.
- **Fix:** Each second, a node discards from memory the entries that its signed checkpoint covers, apart from the latest 2 MiB of
  batches with writes. A follower that needs an earlier entry gets the signed snapshot.
- **Test:** `follower_that_has_missed_many_writes_gets_a_snapshot`
- **Cost:** Followers get snapshots, and repair their blocks, after shorter outages. Each node scans its retained entries once a
  second. The limit counts bytes, so 2 MiB of unusually large merges can still take longer to verify.
