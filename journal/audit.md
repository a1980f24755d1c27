# Fraud proofs, challenges and audits

## Problem

An answer needs row proofs only of its large contributions. Something else must find smaller lies, and remove an owner that
lies or that makes queries wait for proofs that never come. Whoever does that is not trusted, so no input may exclude an
honest owner, fill the log or disclose cells.

## The first audit compared views

It downloaded all views of an owner, compared their marginals, and kept samples of them to see whether a count fell later.

| Version, on owners of 1M rows | CPU per owner | Peak memory |
| --- | --- | --- |
| Build every marginal in a hash map; 16 audits at a time | 11 s | 3.3 GB |
| Compare random linear fingerprints first | 4.0 to 4.7 s | 0.55 GB |
| Also authenticate by root hash alone, decode fewer keys, and run two audits at a time | 1.1 s | 0.17 GB |
| The same after the catalog grew to 10 MB an owner, with keys decoded once for 2,048 cells | 2.1 s | 0.25 GB |

The wrong guess was that a limit on bytes also limits CPU and memory: a cell is one or two bytes on the wire and about 200 in
a hash map. The larger mistake was the approach. An owner that lied in all views at once passed, and so did one that
reverted before the next sweep. Only the verifier of its fraud proofs remains, for released logs and evidence.

## A challenge that fits neither the log nor its readers

A row proof without a code filter has 0.6 MB at 3M rows and 10 MB at 50M, and a write has 1 MiB. Verifying one also takes the
scan and the cells, which the log must not hold. Only the last of these designs was built.

| Design | Why not |
| --- | --- |
| Log the claim and the proof | A large honest owner cannot answer, and any analyst could publish any cells |
| Log the proof in several writes | One small request would add 10 MB to the log |
| Challenge only scans with small proofs | An owner withholds the others. Code ranges make each proof small, but a total needs all ranges |
| The challenger confirms that it got the proof | It can refuse to |
| Log only a digest of the scan | An owner that was offline cannot learn what to prove |
| The leader verifies the claim and the proof, and logs a digest and the encrypted scan (kept) | A monitor cannot recheck a challenge. Suspensions stay public |

- Encryption is deterministic, so the leader can check that the owner will be able to read the task. Otherwise an analyst
  would log random bytes and wait for the deadline.
- The task holds the root's row commitment. With only its version, an owner that returned after 24 hours might have dropped
  that version, and could never answer.
- One open challenge for each owner would let an allied analyst occupy the position. So each analyst has one, and
  deadlines queue. With one queue, the ally could still postpone later deadlines by hours. Sharing the processor among all
  challenges needs unbounded memory, and answering the shortest first lets the ally postpone a long one forever. So an owner answers two at
  once, which doubles each proving time.
- A signed result is no evidence by itself, since the holder of a replaced key could sign one for an old root. A claim carries
  the result's path into the log.
- The registry refuses a challenge whose honest answer might not fit. The bound must assume that every row has another code,
  which gives 60 MB for 100 codes at 50M rows. A limit of 32 MiB refused even 10 codes at that size, so the limit is 64 MiB.
- That bound charged each halved part as a whole one, on all 12 levels of halving. Counting level by level gives 45 MiB for two sums and
  100 codes at 50M rows, 54 MiB for 3,000 codes and 66 MiB for 5,000. Accepting a valid prefix of an oversized proof would gain nothing,
  since an owner can pad its proof up to the bound.
- A fraud proof above 1 MiB first became a plain challenge, which gave a proven liar of 50M rows 17 minutes. The leader now
  verifies the contradiction, and the owner gets only the 30 s timeout.

Before that doubling, the proving time of two sums by sex over all rows was 3 s at 1,000 rows, 66 s at 3M and 1,003 s at 50M.

## Sampling

All figures are from a development build on a heavily loaded 32-core VM.

Six of the 40 owners of a default cluster had one false row each. The time is from the return of `vfq cluster up`, in one run each.

| CPU limit | Estimated cost of one audit, at most | Suspended after |
| --- | --- | --- |
| 20% | 150 ms | 10, 39, 82, 103 and 109 s; one not within 150 s |
| 50% (kept) | 500 ms | 8, 19, 20, 23, 24 and 31 s |

The two changes were not measured separately, and the first run had more load.

One audit of an owner of 3M rows downloads 0.6 to 0.7 MB and takes 0.3 s of the auditor's CPU and 2.5 to 4.6 s in all, most of it the
owner's proof. Comparing views took 57 MB and 12 s. But it samples one view and one attribute: one false row in 3M was found by
the third audit. A sweep of 4,000 such owners at the default limits projects to several hours, because a scan of all rows is the
most costly kind to prove. Sessions' random checks cover the statements that analysts actually ask.
