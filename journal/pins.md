# Pins

## The problem

No figure could be obtained twice: one count went from 11,553 to 11,494 in six minutes, because other owners were offline. A study has
about 720 statements over weeks. [The manual](../docs/pins.md) describes the result.

## Where the pinned state is

A coordinator with an empty disk, and an owner that was offline, both need the state of a checkpoint that can be two years old.

| Option | Result |
| --- | --- |
| Replay the log up to the pin | 3 TB a year, and old entries may be archived. Not built |
| Copy each pinned root into its owner's record | Every cold sync of a current query would carry 16 more summaries for each owner. Not built |
| Coordinators store the state when they see the pin | Lost with their disks, and then no party has it. Not built |
| Every replica keeps it beside the state root, and the pin's record holds its root | Chosen. Clones share unchanged rows, snapshots hold each as a delta from the previous one, and the copies for disaster recovery get it without new code |

The pin's record, and not a signed checkpoint of that size, authenticates the state. A replica has no signatures, and replaced key sets
would otherwise have to stay trusted. So an answer names the pinned checkpoint by its size, time and state root, and not by its log root.

The first snapshots with two pins did not decode. A pinned state precedes the change to its own record, which has the same seal's log
index, so the next delta must start one index earlier. One pin had worked on a running cluster.

`CreatePin` has a lifetime instead of a date. The registry clock stops during outages and cannot jump, so a leader with a wrong wall clock
cannot expire a pin and thereby let owners erase its rows. The owners that have dropped a pin are in the pin's record, which leaves
owners' records unchanged. A network without pins has the same hashes as before.

## Rounds

A round has one pin or none. A pin for each scan would give an owner several roots in one signed result. The cost is one more seal for
each pinned round. Those requests have their own queue and windows at the leader, and use only the slow lane.

The client's machine is unchanged apart from not repeating: a loop around it asks the missing owners, after 50 ms to 1 s, and merges the
rounds' results. An owner whose index is not built yet says `stalled` at once, because waiting would block its slow lane.

## Owners

An owner stores nothing. Erasure stops at the least `purged_count` of the pinned roots, which it fetches and verifies, and it erases
nothing while one is unknown. Before it answers, it seals the pinned commitment again if that has retractions: the row log does not
cover their order, which a reload after a compaction could change.

Pinned segments have their own directory. The first compaction changes the blinding of a segment without changing its location, so
pinned and current proofs would otherwise overwrite each other's files.

## Measurements

One run of a debug build with optimizations, on a machine with a load average above 200 on 32 cores, so these show only that nothing is
far off. There were 1,000 owners of 1,000 to 3,000 rows, 40 appends a second and 16 pins.

| Count with one condition | Latency |
| --- | --- |
| Current | 38 ms |
| At three pins | 67 to 110 ms |
| Four at once, after a restart of every process, with 2% of the owners offline for 20 to 100 s each | 88 s, with equal counts |

The effect of pinned load on current queries' latency was not measured.

## Limits

- A fraud proof at a pin names the owner's pinned key, so none is admitted after a key rotation. The query still fails and names the
  owner, and the owner cannot certify the result.
- `vfq steward recover` [keeps a pin and its drops](bugs/recovery-loses-pin.md) unless the steward's or the owner's disk is lost too.
