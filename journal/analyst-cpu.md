# The analyst's CPU for an answer from a round

## Problem

At 4,000 owners a realistic statement cost its analyst 81 to 94 ms of CPU, against a target of 40 ms. A profile of the whole
load generator had 31% in the curve library, which suggested that most of the time was a long tail of our own code.

**That guess was wrong, and the target is missed.** Within verification, about 70% is the library's work on 4,000 signatures.
The mean fell by 14%, and that of heavy statements by 37%. The work that follows the log proofs fell from 11 to 6 ms in the
mean, and from 232 to 15 ms for heavy statements.

## Method

```sh
cargo run --release -p vfq-sim --example query_benchmark -- --workload workload.jsonl --distinct-owners 8 --rounds 10 \
    --diagnosis-codes diagnosis_codes.csv --drug-codes drug_codes.csv
```

The example makes the client's calls for 4,000 owners, 32 coordinators and 15 statements a round, each in its own session. It has
no sockets and none of the client's retry bookkeeping. Owners repeat the cells of 8 real indexes, so no row proof is ever needed.

Figures are thread CPU time without link-time optimization, on a 32-core AMD EPYC VM with a load average of 100 to 270. One
binary took 68 to 119 ms on one workload, depending on that load. So all builds of a table ran at the same time. Runs
still differ by 5 to 10%, and only the change in a build's own column means anything.

## Roofline

| For one owner | µs | Source |
| --- | --- | --- |
| Decompress the signature's point: 254 serial squarings | 5.9 to 8.5 | The library alone, on the same VM |
| Its share of a multiscalar multiplication of 500 signatures | 4.3 to 9.4 | The same |
| SHA-512 and three scalar operations | About 1 | Profile |
| 11 BLAKE3 blocks, of which 2 cannot share vector lanes | 0.4 | Estimate |
| Decode and add up about 50 cells | 0.4 | Estimate |

With this library the floor is therefore about 48 ms on that VM, and verification takes 66. `perf` confirms that the
multiplication uses the AVX-512 IFMA backend. Decompression has no vector code, and takes more time than the multiplication.

## Changes

150 statements of workload seed 4177, which nothing was tuned on. Each row adds to the one before, and is the mean of two runs in ms.

| Change | Plan and bind | Hash and check signatures | Cells | Log proofs | Finish | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Start | 5.3 | 60.2 | 6.4 | 3.2 | 1.5 | 76.6 |
| Leaves, paths and result roots are hashed 16 at a time | 5.1 | **57.8** | 6.8 | **2.7** | 1.6 | 74.0 |
| Cells are decoded into columns, and use the group cache of tree proofs | 5.3 | 56.4 | **4.4** | 2.6 | 1.5 | 70.2 |
| One key table, and an array of owner summaries that follows the deltas | **3.7** | 56.5 | 4.6 | 2.7 | 1.5 | 69.1 |
| Cells are added up before their log proof | 3.9 | 56.7 | **5.3** | **4.5** | 1.3 | 71.6 |
| An array of the owners' kinds and regions | **1.2** | 52.9 | 4.8 | 4.1 | 1.2 | 64.2 |
| Compressed log proofs | 1.2 | 54.0 | 5.0 | **4.2** | 1.3 | 65.7 |

| Class, one run | Total before | After | Cells before | After |
| --- | --- | --- | --- | --- |
| Most frequent codes, 6 statements | 100 | 75 | 30 | 14 |
| Generated wide, 30 statements on 4 indexes | 93 | 72 | 8 | 5 |
| Generated heavy, the same | 325 | 205 | 216 | 101 |

- **Hashing** keeps the format. The library's lanes take only whole blocks, so each input's last block is compressed by itself.
  Padding leaves and result roots would save about 1 ms more (estimate), which did not justify a new format.
- **The key table** existed twice, for roots and for results. A session now has 0.5 MB less (arithmetic), and its first query no longer
  decompresses 4,000 keys again. Copying the summaries adds up to 0.3 ms to a sync, which stays at 5.4 ms for 190 roots.
- **Adding cells early costs 2.4 ms of CPU, and was kept.** Log proofs queue behind all results on the analyst's link, so what
  follows them adds to the latency in full. If the log does not confirm some cells, the totals are rebuilt once.
- **The client kept waiting results in a hash table** of 1 MB for each query. With an array for each request, its lookups fell
  from about 3.5% to 1.5% of the profile of `vfq bench`.

On a local cluster of 4,000 owners of 2,000 rows, 32 coordinators and the simulated WAN, `vfq bench` then reported 56 ms for
48 statements at 3 queries/s.

## Bytes

On that cluster an answer had 38 to 70 log proofs for 2.3 to 3.6 distinct entries, depending on the load. Their entry proofs
took 55 to 112 kB, and their siblings 13 to 22 kB. The key set and most log hashes are those of the round's checkpoint, which is now an
LZ4 dictionary. That saves 0.02 MB for the example's 32 proofs, or about 45 kB for 70 (estimate). Having only one coordinator send
each entry would save the rest, but then the results of one coordinator would depend on another.

The fixed part of an opening is 214 bytes, or 0.86 MB an answer: 128 for the path, 64 for the signature and 16 for the salt. Halving the
scans of a round would remove 32 of them.

## Signatures: what was tried

| Option | Result |
| --- | --- |
| Batches of 125, 250, 500, 1,000 and 4,000 | The multiplication takes 4.8, 4.6, 4.3, 4.1 and 3.8 µs. 500 stays, and batches now shrink towards the end |
| Compiling the library for x86-64-v3, with link-time optimization, or as one unit | No gain beyond the noise |
| `commonware-cryptography-curve25519`, which has 8 lanes of AVX-512 | 8.3 µs for a whole check, when the two steps above took 10.2: about 25% less, with SHA-512. It is marked alpha, brings about 100 dependencies, and prefixes the message, which changes the format |
| `ed25519-simd` | Not run. It does not compile without AVX-512 |
| `solana-ed25519`, which decompresses two points at once | Not run. It has no IFMA backend |
| The coordinator supplies the x coordinate | It would remove decompression for 32 bytes an owner, but neither the library nor that fork builds a point from its Edwards coordinates |
| A session verifies a result root once for its concurrent queries | Only 1.7% of the statements share a 50 ms tick with another of their analyst |
| Coefficients of 64 bits | 17% of the multiplication (arithmetic), for a weaker check. Rejected |
| Our own field arithmetic on 8 lanes, with cached keys | Not built: the analyst's verification uses library arithmetic only. The first estimate was 2 µs, but the 8-lane library suggests 5 to 6 on this VM |

## What is left

Only a cheaper decompression would reach 40 ms on these machines. Of the 18 ms above the floor, much is cache misses on arrays that
are indexed by owner. At a low rate, 3 to 7% of the client's profile is page faults, probably because the allocator returns memory
between queries.
