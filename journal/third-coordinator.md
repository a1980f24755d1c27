# Two or three coordinators for each owner

## The problem

Two coordinators cannot vote. One could hide an owner while the other was down, an owner with one of them could fail or delay every
query, and two crashes failed every query. That last price was larger than expected: I had guessed that two failed coordinators of 16 exclude
the 0.8% of owners that they share, but a client excludes no owner of which nobody has reported anything.

## Options

| Option | Result |
| --- | --- |
| Two | 0 of 40 queries answered after two crashes or two pauses. A crash and false reports excluded 13% of the healthy owners with 4 coordinators, and 0.25% with 16 |
| Three alike, and exclusion on all reports | No query failed, and no healthy owner was excluded. But each offline owner is listed three times, both others ask a failed primary's owners, and one colluding coordinator still has a veto. Commit `42ba8e10` has it as `experiments/third-coordinator/three.patch` |
| A third that asks only for a client's retry, and exclusion on two reports (chosen) | Below |

The third's owners follow the others in an entry's indexes, so old entries keep their meaning. The number is in the catalog's counters, and the
steward can change it in a running network. It is not among the genesis' limits, because the row of those also dates the key set.

## Measurement

Virtual time, which charges no processor time: 200 owners, of which 4 have crashed and 4 are paused, 4 coordinators, round trips of 40 ms, and 40
queries in the first 4 s of the faults. All are answered, and none excludes a healthy owner.

```text
cargo test --all-features --test simulation vote:: -- --nocapture
```

| Faults | p50 in ms | Retries |
| --- | --- | --- |
| None | 102 | 0 |
| One crash | 103 | 195 |
| One pause | 166 | 181 |
| Two crashes | 160 | 145 |
| Two pauses | 733 | 347 |
| A crash and false reports | 449 | 287 |
| A pause and false reports | 441 | 245 |
| A crash and unlogged entries | 437 | 294 |
| A crash and 5% of the primary links lost | 218 | 300 |

Without a fault, the third sends nothing about its owners. It costs half as many connections again, with their pings, notices and handshakes, and
each owner's cells can pass through one more party.

On real processes, one cluster of 1,000 owners with 1.5% offline and 4 coordinators took 100 standard queries a second, on 12 cores of a busy machine. Three runs of
15 s with each setting alternated. The coordinators needed 13.6 ms of processor time for each query with two, and 14.2 ms with three. Single runs gave 13.1 to 14.1, and 13.6 to 15.3.
Neither the latency nor the analysts' time rose. With three, all 1,240 queries were answered while two coordinators were killed.

## What failed

- **Any two reports decide at once.** The random simulation found a primary and a tertiary that lied together, and outvoted a correct
  secondary before it had been asked. The remaining coordinator now gets 0.3 to 1 s after the retry. A colluding owner can use that time.
- **Overdue as a vote.** An upload can silence the owner's other links, so two brief reports would override the coordinator that receives its
  bytes. Against such a claim, a report counts after 1.5 s without progress.
- **One deferral for each large reply.** The third would have used it up, so that the secondary got a second upload. Each link now has one.

## What remains

- Two false reports of the first two coordinators exclude an owner without the third, and so do a false one and a lost link. Asking the third
  about every offline owner would add a round trip to nearly every query.
- Two coordinators that both send statuses and never a result or a report still fail a query.
- With two coordinators in the network, or two of an owner's down, one report decides. Otherwise an offline owner would fail every query.
