# Delta proofs

## Problem

Most queries come from scripts and dashboards, so they repeat or resemble the one before. A standard answer is 1.7 MB,
or 136 ms at 100 Mbit/s. After 15 s at peak load, 23% of owners have appended rows, and an append changes the top of
every tree. So the floor for a refresh is about 0.23 x 1.7 = 0.39 MB. The target was 0.6 MB.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Why not |
| --- | --- |
| Cache each owner's verified totals | It also saves verification, but the cache becomes trusted, a saved answer lacks proofs, and only exact repeats gain |
| Cache nodes by hash, and tell owners which are known | The list of known nodes costs about as much as the nodes, and the verifier needs a second input format |
| The owner proves the old and the new scan, and sends the difference | It handles changed trees, but doubles the owner's work, and needs versions older than owners keep |
| **Cache proof bytes; the coordinator omits a known prefix** | Kept |

A slot hash and a scan have exactly one valid proof. A proof lists pruned children before opened ones, so two proofs of
one tree agree up to the first node that only one of them opens. The client walks its cached proof with both scans,
sends that length, and verifies prefix plus remainder as an ordinary proof. If the walk reaches the end, it sends no
request. Owners and the verifier are unchanged, and a wrong remainder is just an invalid proof.

The key is the slot hash, not the version, because nearly every owner publishes a root for some on-demand view within
15 s. Views of code sets got slots of their own for the same reason. Their refreshes hit only while no new code set is
being learned, and were not measured.

## Results

4,000 owners of 1M rows, the basic catalog, 70 appends a second and 1.5% offline, all on one 8-core VM, which was nearly
saturated. A release build without link-time optimization, seed 7, one run. Each pattern starts from about 100 standard
statements, whose first answers took 1.70 to 1.77 MB.

```sh
vfq bench --dir DIR --classes standard --rate 5 --seconds 20 --seed 7 --print-workload |
    python experiments/delta-proofs/derive_workload.py refresh > refresh.jsonl
vfq bench --dir DIR --workload refresh.jsonl
```

| Next query | Received | Proofs cached whole | CPU for the cache |
| --- | --- | --- | --- |
| `refresh`: the same, 15 s later | 0.42 MB | 76% | 3.2 ms |
| `drill_down`: a narrower window, 5 s later | 0.25 MB | 69% | 5.2 ms |
| `year_sweep`: the window moves by a year each second | 0.18 MB | 75% | 7.0 ms |
| `code_sweep`: the workload's next code in order, each second | 1.20 MB | 0% | 5.1 ms |
| Generated standard traffic: 25 of the 800 sessions at peak | 1.62 MB; 1.73 without the cache | 0.3% | 1.7 ms |

Exact repeats alone account for the first row, and prefixes for the next three. An earlier run agreed within 0.02 MB.
Verification takes 6 to 8 ms either way, since cached proofs are verified again.

## Wrong guesses

- A drill-down was expected to save only its path. But one leaf usually holds all years of a code, so most owners are
  not asked at all.
- The cache was expected to cost under a millisecond. The profile shows page faults on each new 2 MB entry, copying, and
  cache misses on owner records. Reading slot hashes from the verifier's own array, evicting before allocating and
  raising the least useful prefix from 32 to 48 bytes together took generated traffic from 3.3 to 1.7 ms. Its saving
  fell from 9% to 6%, partly because most standard views had meanwhile lost their path.
- Keeping slices of the received chunks would avoid the copy. But one surviving proof pins a 60 kB chunk, so the memory
  limit would mean little.

On unrelated queries the cache trades 1.7 ms of CPU for 8 ms of a 100 Mbit/s link. That is a loss on a LAN, and
`proof_cache_bytes = 0` avoids it. It is on by default because analysts are remote and their queries are related.
