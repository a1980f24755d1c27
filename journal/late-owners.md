# How long a late owner is awaited

## Problem

[Healthy owners were excluded](bugs/working-owner-is-excluded.md) while they worked, the largest first. But a stalled owner must cost
only the grace period, since 0.5% of the owners are stalled at peak load, and one that pretends to work must not delay every query.

## The rule

A coordinator knows two things that an owner cannot invent for free: the estimated cost of the lanes that it has sent, and the bytes that
it has received. Time that those explain is awaited, and ends in a result or a refusal. Other progress is charged to the delay budget.
[The protocol](../docs/protocol.md#late-owners) has the table. This replaced the flag for lanes above 250 ms, the status `Slow`, and the
distinction between kinds of progress. The tolerance of 20 is the earlier ratio of 5 s to 250 ms, now summed over the queue.

The figures are from virtual time, as p50 and p99 in ms, in one run each:

```sh
cargo test --all-features -p vfq-sim --test simulation -- overload:: --include-ignored --nocapture
```

| Case | Before | After |
| --- | --- | --- |
| 240 owners, no fault | 118, 145 | 118, 145 |
| 1,000 owners, of which one more stalls every 3 s | 102, 371 | 102, 371 |
| The same, while 90 pause for up to 80 ms each second | 154, 520 | 154, 520 |
| 32 owners, no fault | | 100, 104 |
| One of them fakes progress, and never replies, abandons each lane, or replies after 4 s. From the 30th second | | 100, 103 |

In its first 20 s, such an owner delays queries by up to 5 s. None fails.

## What failed

- **Any byte as an explanation.** Each small reply explained 2 ms, but the status that said so lasted 100 ms, and restarted the grace period.
  An owner that replied after 4 s delayed every query. Only whole parts of 32 KiB now explain the present, and replies add to the queue's sum.
- **Any estimate as an explanation.** A new lane's microseconds excused an owner that had long been silent, until the next status. The p50 with
  stalling owners rose from 102 to 113 ms. A silent owner now has only the estimate of its oldest lane, and less than 10 ms do not count.
- **A tolerance of 10** excluded an owner for a lane that the earlier rule had refused.
- **500 ms for every silent owner** more than doubles the p99, as measured [below](#what-remains).

## The second upload

| Option | Why not |
| --- | --- |
| The second link reports progress until the first has finished | It then uploads anyway, and later lanes wait on both links |
| The secondary cancels its request once the owner is logged | It needs a way to abort a reply, and later lanes still wait |
| The secondary polls until the owner stops deferring | The owner cannot tell a coordinator that reads slowly from a slow uplink |
| The owner defers once, and the client decides when to insist (chosen) | |

Only the last was built. An ordinary retry could cross the deferral and cause the second upload, so a retry now says whether it has seen one.

## What remains

- An upload that [can finish in time](bugs/slow-link-fails-large-result.md) is awaited even if the other link is faster. Only a second upload could tell that, and it
  would halve the rate of a shared uplink.
- An owner that is silent for about 300 ms is still excluded. Until it ends, a pause looks like a stall of minutes, to three coordinators as to two. So
  each stall costs the longest pause that is tolerated. With 1,000 owners of which one more stalls every 3 s, a grace period of 50, 500 and 1,100 ms gave a p99 of
  338, 778 and 1,378 ms in virtual time, against a target of 600. `--grace-period-ms` lets an analyst make that choice.
- An honest owner that is over 20 times slower than the estimate is excluded once its budget is spent, or after 5 s.
- An owner that is as slow as its work allows cannot be told from a dishonest one. Under traffic that is estimated at 5% of a core, or
  with results that may be large, pretending can fail queries: for 20 s or 16 MiB without a result, and indefinitely with valid ones. A vote does not help, because
  correct coordinators all see the same bytes and times. Any rule that excludes this owner excludes the honest slow one, and so biases answers against large owners.
- A pretending owner gets the grace period whenever its queue was empty. The kinds of lane [now share](noisy-machines.md) only an owner's silence.
