# Review of the query path

A model that wrote none of the path read it against P3 and P5. It assumed one dishonest coordinator, leader, owner or analyst, and
an owner together with one coordinator. It found no way to have a wrong, stale, doubled or misattributed value accepted. Every
finding lies in the unauthenticated parts: reasons, timers, and what the leader tells coordinators.

## Fixed

Each has a test that failed before its fix.

| Party | Attack | Fix |
| --- | --- | --- |
| Owner | It withheld its results with the reason `NotAsked`. The client took that for a coordinator's failure, so every query that asked it ended with exit code 5. Coordinators filtered the same reason in an owner's outcome, but not in its leaves | The reason counts as an invalid result |
| Coordinator | While one of its owners was offline, it sent its blocks after 6.9 s and never listed that owner. The late results restarted the wait of 5 s, so every round expired | Results extend the wait for an owner that the other coordinator has given up only to 8 s |
| Leader | It added a scan above 2 MiB that asked one honest owner. The owner cannot expand that, so it signed another digest, and both coordinators reported an invalid result. Enough askers would likewise make a reply too large | Coordinators serve no lane above the limits. The limit of 4,096 now counts askers |
| Leader and analyst | Blocks were selected by request digest. With one digest for two askers, the analyst received cells that owners had logged and charged to another | Blocks are selected by the whole asker |

The first idea for the second row was a fixed limit of 8 s. That creates an exclusion: a coordinator lists an honest owner, postpones
the retry to 7 s, and leaves the other coordinator 1 s. So the limit is never less than 5 s after the retry that the reporter allows.

## Open

- A coordinator can invent scans that use up an honest owner's time or limits. The leader could too, until coordinators checked each
  asker's signature, age and number of rounds. That costs one signature check for each request and coordinator, and an owner nothing.
  Certificates hold only the replies that certifiers have checked against a round. Rejected for the remainder:
  - A signature check at the owner costs twice a typical scan. Sampling it needs the analysts' enrollments and a replay filter at every owner,
    a signature for each scan, since owners must not see one another's, and signed row-proof tasks.
  - A limit for each link either doubles what an analyst may ask, or halves it while one coordinator is down.
- An owner and its coordinator can fail every query by never logging a validly tagged result. The client receives the same messages as from a
  leader that omits an honest owner's result while the other coordinator lies, and the rule that logging failures never exclude takes precedence.
  To tell them apart, the client would need the signed entry, and have the other coordinator submit it and prove its inclusion.
- One coordinator can delay every query by 7 s with unverified bytes, as [rounds](../docs/rounds.md#failures) states.

## Ruled out by reading

- **Two values for the askers of a scan.** A scan has one position and an entry one leaf for it. The leaf covers its owners, even if
  the leader gives the askers different sets. A repeated owner never counts.
- **Prepared cells** that are never logged, or logged differently, rebuild the totals.
- **A forged refusal** needs a tag. An owner's cache is keyed by the scans, and its pair keys by the public key.
- **A false suspension.** An owner signs only what it has evaluated, and the leaf covers the scan and the root.
- **A false fork.** It needs a valid consistency proof to a signed checkpoint.
- **Openings** go only to an asker that has a tag, or to an auditor.
- **Saved answers.** Each included owner needs a row proof of its cells. Only the known removal by another analyst remains.
- **Memory.** The client keeps at most one entry for each owner and coordinator, and 256 early updates of a coordinator. Coordinators
  bound their rounds, proposals and backlogs, and owners their lanes and keys.
- **The fast form of scan proofs.** A pad is committed before its offset, the offset precedes the challenge, and the digest names the
  form. Each pad is uniform and used once. The masks are consecutive variables, so each entry of the halved vector has one.

## Tests

Twenty checks of the verifier and the replica were disabled one at a time, and the tests of rounds, tags and entries failed for 18.
Two of those needed tests that the port had lost: a replaced key set, and an owner that is missing from one scan. Of the other two,
an entry's index below the round is redundant, since admission implies it, and the bound on cells is tested in the client.

The coordinator's test under random events was restored for two lane machines. Its final wait is 7.5 s instead of 4 s, because it
includes the secondary's takeover.

The port had raised the bound on the wait under twofold overload from 400 to 600 ms at 1,000 statements a second. A request could queue for
a whole window, although a round takes at most half of one. With half a window, the model's longest wait falls at equal goodput:

| Capacity (statements/s) | Before | After |
| --- | --- | --- |
| 243 | 582 ms | 451 ms |
| 400 | 563 ms | 437 ms |
| 1,000 | 503 ms | 377 ms |
