# The length of rounds

## Problem

At full size, joining a round took 112 ms at the median while coordinators were half idle, so rounds were at their limit of 100 ms.
The [rule](round-admission.md) lengthened them by the time that lanes took beyond the least latency ever seen, and weighted a late lane
three times as much as a timely one. A paused machine or a costly scan therefore counted as a queue. But shorter rounds are not free:
in a later run coordinators were only 20 to 30% idle, and the log already grew by 16 of its 20 GB a day.

## Rule

- A lane's delay counts only as far as four consecutive lanes among the latest 24 had it.
- It is measured at nine tenths of the reachable owners, and no longer at four tenths. The slower coordinators have a queue first.
- A round lasts at least 12.5 µs for each asked owner, and 25 ms. That is 50 ms for 4,000 owners.

The leader still cannot tell a queue from a delay of every lane. Such a delay adds at most 38 ms to the mean wait.

## Options

The figures are the longest latency in the model of `round_tests.rs`, with a fixed cost of 70 ms for each round. Its limit is 350 ms,
and the earlier rule had 323.

| Option | Result |
| --- | --- |
| The least of the last four delays, as in CoDel | 489 ms. The filter lags, so the length oscillates |
| The same with three or four lanes, and a mean that falls more slowly | 352 to 392 ms, and rounds were still long 2 s after a burst |
| **The latest delay, capped by the greatest that four consecutive lanes had** | Within the limit. A queue that returns counts at once |
| Half of the delay, without a filter | Not built. A saturated machine would reach 100 ms only with a queue of 150 ms |
| Varying the length and following the gradient of the latency | Not built. It would tell a queue from any delay, but lanes vary by more than the 10 ms that it must detect |

In a smaller model with an exponential delay of 40 ms on each lane and no queue, the earlier rule gave rounds of 72 ms, and the least of four delays 31.

## Real processes

Other jobs kept the machine's load average at 80 to 230, so equal runs differ by a factor of two. Each figure is one run of 9 to 11 s.
With 1,000 owners that were short of processor time, at 80 statements a second, shorter rounds did harm:

| Fixed length | 35 ms | 50 ms | 70 ms | 100 ms |
| --- | --- | --- | --- | --- |
| Median lane | 395 ms | 322 ms | 416 ms | 179 ms |

**These runs show no gain.** Each row alternates a rule with rounds of 100 ms, and has the answers' p50 in ms.

| Network | Rule | With the rule | With 100 ms |
| --- | --- | --- | --- |
| Those 1,000 owners | The earlier one | 621, 429, 546, 797 | 760, 396, 1,021, 555 |
| The same | The new one | 491, 416, 431 | 363, 290, 353 |
| 320 owners and 16 coordinators, at 60 a second | The new one | 310, 268, 312 | 235, 293, 248 |

At equal latencies of lanes, both rules gave the 1,000 owners the same rate of rounds: 8.3 against 7.6 and 8.4 a second, and 6.9 against 7.1. The other jobs
left the owners too little processor time in both networks, so neither tests half-idle machines. Under that shortage, rounds of 100 ms were better than
the new rule, and in the second network its p99 was 5.2 to 5.7 s against 1.3 to 4.3 s. A likely cause is that short rounds take time from row proofs,
which have a lower priority and which the leader does not see.

## At full size

One run of commit `d3c5f145` on [the 82 machines](full-size.md#eleventh-question) switched the length every 15 s. Each figure is the p50 of 11.5 s, in ms.

| Length | p50 | Coordinators idle | Entries in a lane |
| --- | --- | --- | --- |
| 100 ms | 313, 305, 300 | 54% | 24 |
| 50 ms | 334, 408, 425 | 46% | 31 |
| 25 ms | 299, 368, 443 | 40% | 33 |
| The rule, which chose about 70 ms | 289, 287, 298 | 54% | 32 |

Two of the intervals at 50 ms had a burst. The last two columns are of the first intervals. **Shorter rounds gain nothing here.** They shorten the wait for the round and the median reply, but the last reply
came at 174 ms with rounds of 25 ms, against 131. The slowest machine decides, and it has less time to spare. With 500 and 1,000 owners on fewer machines, short rounds did [gain 80 ms](feed-bursts.md).

## A sudden delay

The window of admission is a throughput times the latency that a lane may have. When the [allowance](slow-parties.md#delay-that-does-not-depend-on-the-load)
raised that latency, the window followed only the cost in flight. That was small, because no lane starts behind two late ones. The waiting
requests then did not fit, the allowance expired, and each late lane shrank the window. So the window grew in proportion to the allowance
if a lane's latency exceeded the previous one's by a whole permitted latency. A queue grows more gradually.

Of 3,000 statements at 30% of the capacity, the model refused these, as a mean over three times of onset:

| Rule | 350 ms | 450 ms | 300 to 600 ms | 700 ms | The other tests |
| --- | --- | --- | --- | --- | --- |
| Before | 1,855 | 2,167 | 2,193 | 2,222 | Pass |
| The base latency rises if half the cost in flight is no faster | 391 | 934 | 1,020 | 1,354 | A fixed cost of 200 ms builds a queue |
| It rises to what the cost in flight does not explain | 0 | 60 | 17 | 499 | The same |
| A lane is late only after the allowance | 0 | 1,866 | 0 | 2,225 | The same, with refusals |
| The window grows with each lane's allowance | 0 | 0 | 0 | 2,222 | The model's pass, but the window compounds to its maximum |
| It grows with the increase of the allowance | 0 | 0 | 327 | 2,222 | Under true overload with lagging owners, goodput fell to 61% |
| It grows after a jump of half a permitted latency | 0 | 0 | 911 | 2,222 | That test fails too |
| It grows after a jump of a whole one | 0 | 0 | 911 | 2,222 | Pass |

That last rule still took 0.5 s or more for overload, and has been [replaced](bugs/sudden-delay-causes-refusals.md).
