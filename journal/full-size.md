# The new query path at full size

## Question

Does the query path with tags and blocks reach a p50 of 150 ms and a p99 of 600 ms with 4,000 owners of 1 to 5 million rows at 300 statements a second, and if not,
which stage takes the time?

One machine cannot answer that. The 12 billion rows need about 180 GB of memory, and [32 cores saturate](one-machine-roofline.md) at 130 statements a second with a third of the rows.
There, every role also waits for the same cores, so no latency can be assigned to a stage.

The roofline gives the smallest cluster: owners need about 100 cores and 108 GB of disk, analysts 10 cores, and coordinators 8. At under 60% of each machine, and
with the tunnels' share, that is 24 machines of 8 cores for owners, 8 of 4 for coordinators, 5 of 2 for the registry and 4 of 8 for analysts: 266 cores.

## First runs

Commit `f5a54fa9`, without certifiers, on AMD EPYC VMs with AVX-512, with 70 appends a second, 1.5% of owners down and the simulated WAN. Each row is one run of 25 to 50 s
after 10 s of warm-up. No answer was compared with a row scan. Times are those of the answered queries. The owners were ready after 76 to 138 s.

| Workload | Sent | Refused as overload | p50 | p99 | Joining, p50 | With row proofs | Proofs add, p50 and p90 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 9101, with a burst | 16,046 | 5.2% | 549 ms | 1,912 ms | 135 ms | 4.1% | 420, 927 ms |
| Seed 9102 | 14,115 | 2.2% | About 410 ms | Over 1,458 ms | 118 ms | 3.5% | 448, 1,092 ms |
| Its first 35 s, without row proofs | 7,070 | 15.5% | 591 ms | 1,495 ms | 158 ms | None | |
| A tenth of those | 707 | None | 321 ms | 1,375 ms | 90 ms | 2.5% | 450, 1,534 ms |

An answer had 0.31 MB and took 19 ms of the analyst's CPU. The registry and the coordinators used 5.8 cores, and the owners 60. No machine was over 47% busy.

**The latency follows the worst VM, not the load.** In each run some VMs lost 35 to 60% of their time to their hosts, and which ones changed between runs. At a tenth of the
rate, the p50 of two seconds went from 164 to 850 ms while one coordinator and two owner machines lost 40 to 60%. Row proofs were the first guess, and the third run refutes it.
No thread of a lane waited for a lock or a disk in 1% of its samples.

The runs show three faults of the product:

1. A slow machine with 4% of the owners delays every coordinator's first entry. The leader takes that for queueing and shrinks its window, although less load does not shorten it.
2. A slow coordinator is replaced too late.
3. Even on quiet machines, row proofs would break the p99. Statements on a few owners are 2.3% of the traffic, and 96% of them need proofs. Page faults are a large part of the provers' time.

## Second question

Do [the changes for slow parties](slow-parties.md) end the refusals at full size, and can five certifiers take in everything without slowing queries?
The first fault showed only on separate machines. Each certifier receives over 100 MB/s at peak load, which one machine cannot give five of them beside the owners.
The same cluster with five more machines of 8 cores answers both: first with the certifiers stopped, then with them. Their disks of 32 GB allow a period of only 90 s, so only
2% of the owners prove.

## Second runs

Commit `71270b4d`, with patients. These VMs had **no AVX-512** and were about half as fast, so the figures are not comparable with the first ones. The owners were ready after 275 s to over 330 s,
and their machines were 44 to 69% busy. Each row is one run, and no answer was compared with a row scan.

| Run | Sent | Refused as overload | p50 | p99 | Mean kB |
| --- | --- | --- | --- | --- | --- |
| Seed 9102, certifiers stopped, as the last owners started | 14,115 | None | 1,158 ms | 4,621 ms | 1,497 |
| Its first 35 s again | 7,070 | None | 509 ms | 1,501 ms | 452 |
| Seed 9102, certifiers running | 14,115 | None | 358 ms | 1,621 ms | 387 |
| Seed 9104 for 120 s, with bursts, the end of a period and the change below | 36,351 | 3, for one owner's row proofs | 768 ms | 4,039 ms | 680 |

**The leader no longer refuses queries because of slow machines, but they wait instead.** The hosts' noise still exceeds any effect of the certifiers, so that part of the question is open.

**A slow lane's statuses outweighed its results.** A table of about 0.1 MB took 950 kB if it waited about a second. Each of 8 coordinators sent its whole list of late owners every 10 ms.
The interval now grows with the lane's age, and such answers took 517 kB in the last run. The third run had 463 kB for 12 such answers without the change, so the gain is uncertain.
The rest is probably entries: a lane had about 45 in the second run.

A certifier used 3.2 to 4.5 cores, and closed a period in 15 s on average. It verified a certificate in 1.8 s, and no owner became overdue. Its 11 GB for entries were too few:
it refused 44% of those fed, so **the time to Certified at full size is not measured.** That needs machines with larger disks.

## Third question

Where does an answer's time go at full size, phase by phase and machine by machine, and which hard cases break the system: faults at peak load, twice and four times the rate,
log-normal sizes with specialty clinics, and 10,000 owners at 1,000 statements a second? None fits one machine. The first cluster's 266 cores answer all but the last, without certifiers,
whose feed is being changed. 10,000 owners need 250 cores for contributions alone, so that run alone adds 36 owner machines, 8 coordinators and 8 generators.

Its first run saturated two coordinators and an owner machine, whose hosts took 39 to 54% of their time, and coordinators sent 80 MB/s, the limit of a VM's tunnel.
Faults cannot be measured against that. The later runs therefore have 16 coordinators and 48 owner machines, 490 cores, and the run with 10,000 owners adds only generators.

## Fourth question

Does a confirmed write survive a power loss that drops unsynced writes on a real file system? Killing a process keeps the page cache, so one machine cannot show that.
Ten small machines suffice: 5 for the registry, 2 for coordinators, 2 for 24 owners and 1 that records.

**It does.** With commit `59dbe569`, 40 appends a second and about 10 queries a second for 180 s, the power was cut on all registry nodes, on all owners, on both coordinators, on all nine machines at once, and on one node.
`vfq chaos check` found no violation in 6,489 assertions of P1, 11,742 of P2, or any of P3 to P5, and 452 answers equalled a row scan.
**Its liveness check failed** in 958 of 9,960 assertions. From the 70th second, the owners refused queries for their backlog of row proofs. A query took 1.1 s before any fault, and the appends tripled the rows during the run,
so the two owner machines were probably too few. That was not confirmed.

## Fifth question

Do [the bounds on a late lane's bytes](where-the-time-goes.md) end the collapse with 16 coordinators? It appeared only on separate machines. If they do, the same cluster
runs the hard cases of the third question, which the collapse prevented. Four more generators keep the analysts' machines from being the limit.

## Sixth question

What are the final figures of the headline, in three runs of ten minutes with certifiers at the default period, and does the coordinators' limit on requests end the collapse at four times the rate?
The cluster is the last one with five certifiers of 8 cores, and with 4 cores for each registry node, because the leader used 90% of two: 572 cores.

**The headline is in [the benchmarks](../docs/benchmarks.md#peak-load).** The answers to the last two questions:

- The collapse with 16 coordinators is gone: 0.41 MB an answer instead of 3.6, and no failure. That run also had twice the generators, so the gain of the changes alone is not known.
- At 1,170 statements a second, the build of the fifth question answered 445 a second in the first ten seconds and 33 in the next. 2,030 of 23,441 failed, and refusals took 9.5 s at the median.
  With the coordinators' limit and 4 cores for the leader, it answered 479 and 675 a second, 21 failed, and refusals took 183 ms. The two changes were not measured apart.
- One certifier could not rebuild at least 3,600 entries of the first period. The cause was not investigated.
- The runs with 10,000 owners at 1,000 a second started up to 20 s apart on the generators, and two of the eight wrote no record within 110 s. So their 3% is rough.

The clusters of the last four questions used 764 core-hours.

## Seventh question

How much of the slowest owner's delay do the shared hosts cause, and how much does the product add? And how much of the coordinators' time, and of an answer's latency, is the feed to the
five certifiers? Neither shows on one machine, which has no tunnels and only one host. The headline's 82 machines run commit `8be4733d` for a few minutes, with and without certifiers,
beside [a probe](../experiments/time-table/probe_network.py) that echoes single bytes between the same machines. Profiles of each role come from the same run.

## Eighth question

Does the feed delay rounds through the coordinator's processor, its threads, or its bursts on the network? Only separate machines have a network interface that can queue.
Two coordinators with 500 owners have the load that each of 16 has with 4,000, so 92 cores suffice.

## Ninth question

Do the first changes end the collapse of the seventh question's runs, and which phase is then the largest? The collapse needed slow hosts and 16 coordinators, so the same 82 machines run commit `1ccb778a` for a few minutes.

## Tenth question

In the ninth question's runs, the last replies waited for the link threads of owner machines that lost a third or more of their time to their hosts. Does work stealing among those threads shorten that wait?
A guest's kernel cannot move a thread off a core that its host has paused, and one machine cannot imitate that. A quarter of the network on 134 cores has the same load on each machine.

## Eleventh question

With 1,000 owners, the p50 rose by two to three times each increase in the length of rounds. Which fixed length is best with 4,000, where shorter rounds multiply the entries of 16 coordinators, and
does the leader's rule find it? The 82 machines run the same statements with each length in turn.

## Twelfth question

How do release `42ba8e10` and the new code compare on the same machines, on seeds that nothing was tuned on, and does the new code's latency hold through three periods with certifiers?
Both networks run on the 82 machines, and take turns under load. Two further machines compare sampled answers with a row scan. Faults and overload follow on the same cluster.

## Answers to the seventh to twelfth questions

**Seventh.** Commit `8be4733d` collapsed. One owner machine lost 83% of its time, so that even an echo took 450 ms. 45% of the queries then failed or were refused, and one coordinator [aborted](bugs/overdue-time-in-future-aborts-coordinator.md),
which I noticed only later. Without that machine and that coordinator, the p50 was 1,144 ms without certifiers and 4,216 with them. The slowest echo took 35 to 48 ms and the last reply 210 to 500, so the product added most of the delay.
The client's assessment of late owners took a fifth of the analysts' machines. **Eighth:** see [the feed](feed-bursts.md).

**Ninth.** The collapse ended: no failure, with a p50 of 1,107 ms, or 658 without the two slowest owner machines. **Tenth:** [work stealing gained nothing](block-cache.md#work-stealing-in-the-simulator-which-was-not-kept).
**Eleventh:** [nor did shorter rounds](round-length.md#at-full-size). That run of 180 s had a p50 of 331 ms and a p99 of 1,068, on the quietest machines of these clusters. No answer of these five questions was compared with a row scan.

**Twelfth.** The figures are in [the benchmarks](../docs/benchmarks.md#peak-load), and [where the time goes](where-the-time-goes.md#release-42ba8e10-against-6f1c3aa0). No process exited.

- The certifiers' feed had 22 GB after 40 minutes, and filled the VMs' disks. So a paused certifier, which the last run included, says nothing, and the time to Certified is not measured.
- At 1,000 statements a second, the leader was 54% idle, but coordinators sent 80 to 250 MB/s and were 5 to 11% idle. Generators were 3 to 8% idle, and an answer took 0.9 MB and 51 ms of CPU.
  10% of the queries failed, whereas `f5d7ce0a` had failed 0.1% at 1,170 a second, on a workload without rankings of full codes. Whether that is a regression is not known: the release did not get this run.
  Refusals probably waited behind results, on the coordinators' links and the generators' cores. The smaller runs of [request deadlines](request-deadlines.md) had no failure.

These clusters used 853 core-hours.

## Thirteenth question

Where do statements wait when the coordinators are the bottleneck, so that they fail instead of being refused? Only separate machines have network interfaces that can saturate.
Four coordinators with 1,000 owners have the load that each of 16 has with 4,000, so 176 cores suffice.

**Answer,** for commit `bcd5934c`. They wait on the generators. With four generators at 1,200 a second, all 748 failures were on one that lost half of its time to its host. With eight, nothing failed:

| Bottleneck | Offered a second | Answered, after the first 5 s | Refusals' p50; p99 for a full queue |
| --- | --- | --- | --- |
| Owners | 2,300 | 806 to 847 | 101; 1,081 ms |
| Coordinators' links, at 800 Mbit/s | 1,100 to 1,700 | 492 to 757 | 157; 2,002 ms |
| Coordinators, on one core | 1,100 to 1,700 | 691 to 818 | 105; 521 ms |

The slowest refusals are those of the first seconds. The median was normal within 5 s of the load's end, but statements with row proofs stayed slow for over 10 s: 84 simulated owners share 8 cores.
With 30 to 100 patient statements a second beside 270 others, those machines were saturated, and 12% were refused. None failed, and no process exited.

## Fourteenth question

Does that hold with 4,000 owners and enough generators, and what does a third coordinator for each owner cost the main job? The 82 machines and eight more generators switch between two and three under the same load.

**Answer.** Three coordinators [cost nothing](../docs/benchmarks.md#three-coordinators-for-each-owner), and were faster in all three pairs. I do not know why: each run with two followed a switch, as did two of those with three.
Overload on commit `6ca52a50`, while owners proved certificates, showed that [the slowest owners escape admission](bugs/slowest-owners-escape-admission.md). So the generators were not the only cause.
Two further runs were lost, because I gave the cluster back before I saw that their files had exceeded the limit of a transfer.

## Fifteenth question

Does the limit for late owners end those failures, and cause no refusal at peak load? The same layout runs commit `20d6e9bd`. I wrote this question down after the run.

**Answer.** [Nothing failed](../docs/benchmarks.md#overload), and the leader refused nothing at peak load. But the machines were others and no certificates were being proved, so the owners had more time.
The run does not show what the limit gains by itself. Only the simulation does. These clusters used 350 core-hours.
