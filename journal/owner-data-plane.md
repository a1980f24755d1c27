# The owner's data plane

## Problem

For 4,000 owners of a million rows to answer 200 queries a second on 32 cores, an owner may use 45 µs for each round and 22 µs for each
contribution. **Both budgets are missed.** On this machine a scan alone takes 25 to 35 µs, and the work around the scans takes several times 45 µs.

All figures are from a 32-vCPU Ice Lake VM with a load average of 40 to 260, without link-time optimization. One binary varied by
40% between runs, so only variants that ran together are compared: index variants alternated in one process, round by round, where two
copies of one variant agreed within 2%. Clusters ran side by side. The VM has no hardware counters.

## Roofline

| Part | Measured alone | At 4,000 owners, 200 queries/s and rounds of 25 ms |
| --- | --- | --- |
| Decoding, evaluating and encoding a realistic scan, with AVX2 | 25 to 35 µs | 20 to 28 cores |
| One signature for each lane | 27 µs | 4.3 cores, and more with slow lanes |
| An idle owner: heartbeats, leases and syncs | 0.55 ms a second | 2.2 cores |
| Sockets, TLS, timers and the query log | About 2.5 times the signature in the profile below, which includes the idle work | 11 cores |

That is about 35 to 45 cores before analysts and coordinators. Rounds of 100 ms would leave about 25 to 34. So this machine cannot sustain the target with
this index. Perfect prefetching would not change that: a scan that is repeated at once, with warm caches and branch predictors, takes 27% less.

## Around the index

150 owners of 100,000 rows behind the simulated WAN, and 5 realistic statements every 100 ms for 20 s, without the `cost` and `top_codes` classes.
The time is the owners' whole process divided by the contributions, in two runs.

| Variant | µs of CPU a contribution | p50, ms |
| --- | --- | --- |
| Tags, with one disk job for each lane's log entry | 127, 129 | 149, 141 |
| One thread polls for the entries of all owners, and wakes their links in batches | 108, 109 | 142, 137 |
| Also reused buffers, and the index changes below. This build had later changes of other roles too | 96, 99 | 138, 134 |

The remaining profile is flat: kernel 21%, index 16%, signatures 15%, runtime and links 13%, allocator 9%, decoding 4%, TLS 3%, hashes 2%.
All three variants open the log's file once for each write instead of twice, and keep the digest of each version's root. Neither was timed alone, nor was
the later cache of the coordinator's authorization, whose lookup had 1.6% of the profile.

**Wrong guess:** the allocator's 9% seemed to come from the five allocations that each recent lane retained. They are now one reused buffer, and
the share did not fall. The 30 short-lived allocations of a scan are the likelier cause.

**The query log stays off the link's thread.** In a profile of `abfe360` the write took 1.6% and the handoff about 15%, so writing on the link's thread is the
cheapest option. It has [excluded an owner with a slow disk](bugs/slow-disk-excludes-owner.md) before. A mapped file was not tried: it would block in
its page faults instead. Batching keeps the timeout and adds at most 1 ms. The disk thread still has 8% of the profile.

**The log is synced within a second,** and no reply waits for that. Simulated owners share one disk, so their interval is 50 ms times their number.

## Pair keys

| Derivation | µs | 800 analysts and 4,000 owners |
| --- | --- | --- |
| Montgomery ladder | 89 | 285 s of CPU |
| Edwards multiplication, with the curve library's AVX-512 backend | 38 | |
| The same, with one inversion for 32 keys | 31 | 100 s of CPU, and 205 MB |

The secrets are equal, also for points with a torsion component. An owner fetches the members' list once at its start. It need not verify the list,
since each task names its askers' keys and a slot serves only the key that filled it. Notices of later enrollments would save a real owner 38 µs once, so there are none.

Recent lanes are found by manifest digest, root and the scans' bytes. With the digest alone, one coordinator could store another scan's result for the other.

## The index

16 owners of a million rows, 1,000 appended and 24 retracted rows, rounds of 5 realistic statements, AVX2. A scan took 22 to 31 µs, plus 3 to 5 to decode it.

| Change | Time | Kept |
| --- | --- | --- |
| Prefetching the segments' tables and the dictionaries' upper levels once for each lane | −3 to −5% | Yes |
| Packing a code list once for all segments, and skipping boundaries between which a small dictionary has no text | −3.4% | Yes |
| A vector kernel for dictionary nodes instead of a binary search | +1.6% | No |
| A decoder without serde, which copies and compares short texts as integers (`experiments/scan-decoder`) | Decoding from 3.1 to 2.0 µs | No: 3% for a second decoder of untrusted bytes |
| For comparison: no appended rows; no retracted rows | −14%; −8% | |

So the small segments cost a fifth of a scan, where an [earlier estimate](owner-cpu.md) was 1 µs. Decoding still allocates: its time goes to moving 24-byte values,
and only a second representation of filters would avoid that. The costliest 1% of statements take 20% of the time, and the cheaper half 18%.

## Not built

- A cache of results across rounds. It gains only as much as the workload repeats itself.
- Applying the simulated WAN's whole delay to replies. It would save one of a lane's four wake-ups, but owners would receive lanes earlier than real ones.
- Nonces that are computed ahead, to share the signature's inversion. A restored snapshot of a VM would reuse one, which discloses the key.
