# A follower on a slow link got one snapshot after another

- **Found by:** A model tester of the registry
- **Symptom:** With a state of 6.5 MB, a link of 8 Mbit/s and writes of 0.3 MB/s, a restarted follower was still behind after 60 s.
- **Cause:** [An earlier fix](lagging-follower-stalls-registry.md) keeps 2 MiB of writes. If more arrive during the transfer,
  the entries after the snapshot are gone when the follower asks for them. The simulation then sent 13 snapshots.
- **Fix:** The leader keeps the entries after a snapshot that it has sent, until the follower is within the retained 2 MiB, or has
  been silent for 10 s.
- **Test:** `follower_catches_up_if_writes_exceed_the_retained_size_during_a_transfer`
- **Cost:** Meanwhile the leader holds as many entries in memory as before that fix, and the follower verifies their writes.
- **Second cause:** A model tester confirmed that the reproduction still failed, although `d04b6dd` passes it. After the one
  snapshot, the Raft library probed the follower, and repeated that append of 1 MiB for each heartbeat that had queued behind the
  snapshot. Dropping such repeats for 2 s let only one of two runs catch up, so it was not kept.
- **Second fix:** The acknowledgment of a snapshot counts as a successful probe, so the leader sends each later entry once
  (`leader_sends_entries_once_after_a_snapshot`). Of six runs of the reproduction on a loaded machine, four caught up in 14 to
  15 s and one in 44 s. Before it, none did.
- **Wrong guess:** Some runs were still behind after 60 s. After a rejected append, the leader also repeated its probe for each queued
  heartbeat. A repeated probe now has no entries (`leader_repeats_the_entries_of_a_probe_only_if_it_was_lost`), which costs a round
  trip if the first is lost. That was not the main cause: three runs still took 42 to 60 s.
- **Third cause:** A trace of those runs showed 21 to 33 MB of archive blocks, where 7 MB were missing. Fast responses of single
  blocks had doubled the request to 2 MiB. It then timed out after 1 s, and went to the next peer at the same size.
- **Third fix:** A request grows only to twice what has arrived quickly, and a timeout resets it to 128 KiB
  (`node_repeats_an_unanswered_block_request_with_few_blocks`). All 44 runs then caught up: 42 within 20 s, and two on a heavily
  loaded machine in 44 and 50 s. Those two were not traced.
