# Certification under load

## Problem

With 4,000 owners on one machine, all proved at the end of the first period: 8% of the queries were refused, and the p50 went to 1.1 s. At full size, each
certifier wrote over 100 MB/s, so 11 GB held under 90 s. And two kinds of liar were never excluded.

## Proving and verifying

| Option | Result |
| --- | --- |
| A quarter of the cores for certificates and a third for certifiers, from 1,000 owners on. Commit `59dbe569` has it | The threads still compete with rounds, and owners whose periods back up become overdue |
| A default certified share below 1 | Not built. What the cores can prove depends on the load, and `finalize` would fail its coverage on an idle cluster that could certify everything |
| `SCHED_IDLE` alone | On a saturated machine, four provers got 14% of a core each, and had not finished after 15 minutes. A certifier's closing made no progress for over 100 s |
| **`SCHED_IDLE`, and a new start at the earlier priority once the work is late** | An unprivileged thread cannot leave that policy, so the idle attempt's work is lost. Owners wait one period, closing one, and a verification a third |

Simulated owners that share cores never start again. After 2.5 periods their host logs a waiver instead. With 4,000 owners and a period of 40 s on a machine that other work
saturated, 672 owners proved one period, the others' were waived, and none was overdue. That run says nothing about latency.

An owner used to download its listing and expand its replies before it waited for a thread, so all 500 owners of a process held theirs at once. It now waits first.

**Closing is still one job.** Checking on arrival would spread it, but would move signature checks into every period's queries: about 10 cores for five certifiers of 4,000 owners on
one machine (estimated). It would also write each reply twice while the period is open. The job now runs on idle cores, and a reduced entry needs no signature check for its waived owners.

## The feed

At 80 queries/s on a quiet machine, dirty pages grew by 90 to 140 MB/s to about 6 GB, and the kernel then wrote them at once. In that burst, `fdatasync` took 226 ms instead of under 15,
and the p50 was 491 ms instead of 215. That disk wrote 2.1 GB/s. One of 600 MB/s would need 10 s, which matches a stall that one earlier run had, but that stall was not reproduced.

| Change | Gain |
| --- | --- |
| Writeback starts after every 256 KiB, and the feed's clean pages are released | No burst. `O_DIRECT` would need aligned records |
| A segment stores each round once, without its signed requests | A round has 3.6 kB at 300 statements/s, and was stored with each of its entries: about 45 for a lane at full size |
| If most owners of an entry are waived, its root is checked on arrival, and their replies are dropped | An owner of 3 million rows costs 29 kB/s in the feed, and 22 MB in a closed period. With a tenth of 4,000, that is 7 GB of feed a period instead of 70 (computed) |
| A coordinator encodes an entry once, outside the lanes' thread, and certifiers store those bytes | Not measured alone |

A reduced entry cannot be checked against its root again, so a peer needs it from three certifiers. Entries with few waived owners therefore stay whole.
The bytes on the wire are nearly unchanged, because a block's digest covers every owner's cells.

## Liars

The quorum of two thirds counted the late owner itself, so one with over a third of the rows was never overdue. It now counts the others.

An owner and its coordinator can log false cells with a valid tag, and give the certifiers nothing that matches. An honest owner, a lying coordinator and an analyst that forges its own
tag produce the same messages, so no rule of the registry can exclude the first owner and never the second. Only a signature check for each owner in each query would tell them apart, and tags
replaced that for its cost. So the deceived analyst asks the entry's owners for row proofs, and excludes the liar by itself. A liar that gives no proof looks like an owner that is offline.

## Time to Certified

Each retraction starts a span, and each span pays the fixed cost of a certificate. A new owner may log eight retractions at once, and the simulator does. So the first period is the worst.

Four owners of 3 million rows at 300 statements a second, on a shared machine. [The manual](../docs/benchmarks.md#certified-files) has the method. Single runs.

| Build | Load average on 32 cores | First period | Second period |
| --- | --- | --- | --- |
| `59dbe569`, niceness 3 | Up to 900 | 947 s | Not run |
| `ff0f7f63`, idle cores only | 80 to 440 | Not Certified after 1,500 s | |
| `4ecf9b06` | 25 to 90 | 951 s | 844 s |

In the last run, the provers started about 45 s after the period's end, of which closing took 9 s. They used about 160 to 190 CPU s each in the first period, and 70 to 85 s in the second.
With a free core each, the first period would therefore have taken about 850 s (estimated). Proving several spans in one certificate would remove most of the difference, and is not built.

**Not measured:** the latency of queries at a period's end with 4,000 owners on a quiet machine, and the effect of steady writeback there.
