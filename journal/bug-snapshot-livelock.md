# A follower on a slow link got one snapshot after another

- **Found by:** A model tester of the registry
- **Symptom:** With a state of 6.5 MB, a link of 8 Mbit/s and writes of 0.3 MB/s, a restarted follower was still behind after 60 s.
- **Cause:** [An earlier fix](bug-lagging-follower-stalls-registry.md) keeps 2 MiB of writes. More arrived during the transfer, so
  the entries after the snapshot were gone when the follower asked for them.
- **Fix:** The leader keeps the entries after a snapshot that it has sent, until the follower is within the retained 2 MiB, or has
  been silent for 10 s.
- **Test:** `follower_catches_up_if_writes_exceed_the_retained_size_during_a_transfer`
- **Cost:** Meanwhile the leader holds as many entries in memory as before that fix, and the follower verifies their writes.
