# A certifier acknowledged entries that it dropped

**Found by:** A model's review of the design, and a benchmark at full size.

**Symptom:** At peak load, one certifier could not rebuild at least 3,600 entries of the first period.

**Cause:** A certifier dropped entries over its quota, and all that arrived after the log had closed their period, and acknowledged both. The log does not wait for the feed,
so any lag at a period's end lost entries. Peers usually fill that gap. But in that run nine tenths of the owners were waived, so entries were stored reduced,
and a peer's copy counts only if three peers have it. Whatever reaches three of five certifiers late is then lost to them.

That run's metrics no longer exist, so this explanation is inferred. The feed had over 100 MB/s for each certifier, and 3,600 entries are a few seconds of it.
The mechanism repeats with 40 owners, `--certified-share 0.1` and three certifiers paused across a period's end: each of them lost 84 entries with
`42ba8e10`, and none with the fix. Those are single runs.

**Fix:** A certifier waits a tenth of a period for missing entries, from the time at which it sees the period closed. Its receipt says which entries it has stored or refused
for good, and the coordinator repeats the others. A full certifier gets single entries, and a backlog is sent at twice its rate, since rounds share the network.

**Tests:** `stores_entries_of_a_closed_period_for_the_grace_time_and_then_refuses_them`, `has_no_room_well_before_it_refuses_the_entries_of_a_single_coordinator`,
`full_certifier_gets_single_entries_and_then_the_whole_backlog_at_twice_its_rate`.

**Cost:** An entry that never arrives delays its period's closing by 60 s, and so does a wiped disk. The effect on rounds at full size is not measured.
