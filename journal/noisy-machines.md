# Paused machines and slow coordinators

## Problem

At full size, hosts pause the machines of owners and coordinators. Answers came several times later than their lanes' last replies, and the
[tail had grown](cost-of-fixes.md#the-fixes-after-42ba8e10) even on one machine. That growth has [one measured cause](bugs/stall-after-late-reply-delays-queries.md).
The suspected one, the wait for a silent owner's estimate, appeared in none of that run's answers that waited over 100 ms after their last entry.

## Pauses, in virtual time

1,008 owners share 12 machines, of which one pauses every 80 ms for 10 to 200 ms. One of 8 coordinators pauses every 240 ms, and an owner stalls every 3 s.
Each cell has the p50, p90 and p99 in ms, of one run of 380 statements without processor costs. No healthy owner was excluded.

```sh
cargo test --all-features -p vfq-sim --test simulation -- --ignored noisy --nocapture
```

| Noise | Before | The rules for late owners | And the final entry at once (`dad5f3be`, removed) |
| --- | --- | --- | --- |
| None | 102, 120, 122 | 102, 120, 122 | 102, 120, 122 |
| Owners pause | 146, 239, 307 | 145, 237, 309 | 140, 233, 300 |
| Coordinators pause | 117, 192, 265 | 117, 192, 265 | 118, 194, 263 |
| Owners stall | 102, 170, 369 | 102, 137, 368 | 102, 137, 368 |
| All three | 194, 662, 824 | 188, 331, 532 | 185, 323, 476 |

**Pauses and stalls multiplied each other.** A paused machine made 84 owners late, which raised the grace period to 0.5 s, and their results restarted it.
So a stalled owner was awaited for 0.5 s after all others had recovered. The period now counts only the owners that are still late, and after a late
result it lasts as long again as the pause has. The middle column also ends a reply's progress after 300 ms, and shares a connection's silence
between the kinds of lane. The three were not measured apart. The last column also has the changes below.

## Slow coordinators

At full size, a coordinator that lost 58% of its time had its replies after 0.3 s, and built its entry after 2 s. By then the others had logged all
but 34 of its 265 owners. Those 34 had no other coordinator. Its commits took only 0.15 to 0.25 s, which points to its queue of signatures.

- Replies now stay in their lanes while four batches are unfinished, so those that become redundant are never verified. Up to 8 are verified without another thread.
- A primary that its secondary keeps replacing asks those owners only in every seventh lane. Both judge by the order of the log, so they exchange no message.
- The client visited every missing owner for each update once a coordinator was down or a retry could be due. That was a third of analysts' processor time. It now keeps one awaited
  owner and the time of the next retry.

**One machine does not confirm a gain.** Two of 6 coordinators were stopped for 95% of the time, with 1,000 owners and about 75 statements a second, while compilers
loaded the machine. The builds also differ by other work. Each cell has the p50 and p99 in ms, and the columns alternated:

| Build | `8be4733d` | That build |
| --- | --- | --- |
| `386926be`'s lanes: no batch on the driver's task | 580, 2,012 | 485, 1,084 |
| `8cf2a9d3`: up to 40 replies on that task, and the final entry at once | 767, 2,083; 630, 1,817 | 1,212, 2,292; 947, 2,774 |
| `f6c43ebc`'s lanes: up to 8 replies | 836, 1,573 | 775, 2,229; 733, 1,895 |

Even without a stopped coordinator, the p50 was 443 to 1,476 ms there. At full size, a run of `1ccb778a`, which has the first and the third change among others, had no failed query.
An answer took 30 ms of the analyst's processor instead of 77. All of its coordinators were alive, unlike in the earlier run.

## What failed

- **Submitting the entry that completes a dispatch at once,** beside one in flight, gained 5 ms at the median. It raised the p99 of the overload test from 1,282 to 1,543 ms.
- **Verifying 40 replies on the driver's task** had the worst runs above. That task is a slow coordinator's one serial stage.
- **A takeover after a quarter of the lane's age** instead of half changed the p99 with paused coordinators from 265 to 261 ms.
- **Holding no entry for a secondary's overdue request** changed nothing.
- **A delegation without an end** outlived the restart of the peer, and cost a later query 0.3 s.

## What stands in the way

- **A paused coordinator** raises the p99 from 122 to 420 ms in virtual time, and a killed one to 157 ms. An offline owner needs the reports of both coordinators, or 0.3 s of silence, which a
  real session waits for once. The peers cannot vouch for that silence: a coordinator that is 60 ms slower than they are logs nothing either.
- **An owners' machine that cannot keep up** delays every query by up to 5 s, until its owners' delay budgets are spent. With 21 such owners, the p50 is 3 s. Only excluding them or refusing queries would help.
- **A pause still looks like a crash.** No signal was found that tells one silent owner from the other.
- **Secondaries still ask every late owner,** because an exclusion needs their report.
