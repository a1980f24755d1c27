# The feed to certifiers

## Problem

At full size, a coordinator sent 37 MB/s without certifiers and 97 to 124 MB/s with them. An entry took 25 ms from being built to being logged without them, and 58 to 75 ms with them.
(One coordinator had aborted before most of those runs.) The feed of an entry is about 600 kB for each of five certifiers, and it left at the speed of the network interface, directly ahead of the entry's submission and its blocks.

## Method

Two coordinators with 4 cores served 500 owners of 1 to 5 million rows and 300 realistic statements a second, on separate VMs, without row proofs, outages or rankings of full codes. That is the load of one
of 16 coordinators at full size. The variants were temporary switches in commit `2b01ffbc`, and ran in turn for 23 s each, on the same statements. No answer was compared with a row scan.

| Variant | p50 of each run, ms | p99 | A coordinator's cores |
| --- | --- | --- | --- |
| Before | 273, 201 | 624, 436 | 0.8, 1.1 |
| No feed | 275, 215 | 513, 394 | 0.6, 0.8 |
| The feed on its own thread, at niceness 5 | 276, 184 | 932, 370 | 0.8, 0.8 |
| Spread at 16 MB/s | 221, 169 | 364, 349 | 0.8, 1.0 |
| Freed memory is kept for a minute | 245, 189 | 581, 405 | 0.7, 1.0 |
| All three | 216, 194 | 478, 330 | 0.8, 0.9 |

The hosts took up to 38% of a coordinator's time in those runs, and sending no feed at all gained nothing, so they decide nothing. A second series had quieter hosts, and kept freed memory in every variant:

| Variant | p50 of each run, ms | p99 | From built to logged, p50 |
| --- | --- | --- | --- |
| Bursts | 239, 235, 250 | 470, 424, 479 | 14, 14, 14 |
| Spread at 8 MB/s | 227, 162, 153 | 399, 279, 236 | 9, 13, 10 |
| **Spread at 16 MB/s (chosen)** | 210, 154, 166 | 418, 246, 258 | 9, 12, 13 |

## Results

- **The feed is about a quarter of a coordinator's processor time,** and 60 to 70% of its bytes.
- **Spreading it gains 1 to 5 ms directly.** The rest came from the leader, which made rounds half as long in the four fast runs. Long rounds have large bursts, which it took for queueing, so they stayed long.
- Keeping freed memory lowers a coordinator's page faults from 3,000 a second to 8. Its effect on latency is within the noise.
- A thread of its own showed no gain, and was not kept.

**Cost.** A coordinator that crashes within about 40 ms of building an entry can now leave it logged but not fed, against a few ms before. Such an entry is an exception, whose results `vfq finalize` replaces with row proofs.
That is why the higher rate was chosen.

## Not built

- One certifier could forward an entry to the other four. But each received over 200 MB/s in the slowest run, which is the limit of these VMs, so none could also send that.
- By arithmetic, tags and salts are 26 of about 90 bytes of a typical result. Certifiers need no tags, and a reply's salts could derive from one seed unless it withholds a result.
