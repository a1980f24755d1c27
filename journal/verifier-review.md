# Verifier review

Times are from one 32-core AMD EPYC VM while other builds were running on it, so they are pessimistic.

## The group limit

A scan could have 8 million groups, and above that the whole answer failed without naming an owner. One proof can hold
fewer than 3 million, so the guess was that one or two owners could do no harm. That was wrong, because the limit was far
above what a client can turn into a table within the 10 s of freshness. Each owner here has one row for each of a range of
amounts, and the statement groups by amount (release build, one run each):

| Groups | Proofs | Verification and table | Peak memory of the process |
| --- | --- | --- | --- |
| 1 million | One of 17 KB | 2.6 s | 0.7 GB |
| 2 million | One of 34 KB | 4.9 s | 1.4 GB |
| 4 million | Two of 34 KB | 14.0 s | 2.8 GB |

The limit is now 2^20. Only the last of these options was built:

| Option | Assessment |
| --- | --- |
| A fixed limit for each proof | At a quarter of the scan's limit, five owners still fail the query. A low one excludes a small network's honest owners |
| The scan's limit divided by the number of owners | 262 groups at 4,000 owners. Honest owners share their groups, so their sum says nothing |
| Exclude the owner whose proof crosses the limit | A dishonest owner stops just below it, and the next honest owner is excluded |
| **Drop the largest proofs, by powers of two, until the rest fit** | Nobody is excluded below the limit, and the order of arrival does not matter. Each step verifies the kept proofs again |

One owner can still add a million rows to a result, at the cost of the first row above. An honest result above the limit is
refused only after its proofs have been fetched once: the planner estimates bytes, and its guess at the number of groups
would be too rough to refuse on.

## Conditions on owners

The planner and the verifier each decompose the query. Passing the planner's result on would put it into the verifier's
trusted input, so both passes stay, and the expensive case was fixed instead: the filter was rebuilt for every owner. One
pass at 4,000 owners, as the fastest of 300:

| Statement | Before | After |
| --- | --- | --- |
| No owner column (the same loop in both, so this shows the noise) | 15 µs | 24 µs |
| `GROUP BY owner_region` | 376 µs | 372 µs |
| 25 codes, an age and `owner_kind = 'clinic'` | 2,294 µs | 227 µs |
| A code and an age, `GROUP BY owner_id` | 1,501 µs | 1,071 µs |

With a `Vec<bool>` as the cache key, the second row took 951 µs. A `SmallVec` removed that.

## Does a test fail without each check?

A throwaway build put 59 checks of the verifier and the formats behind a run-time switch, and ran the tests of the
nearest crates once for each. 17 could be disabled without a failure. The tests that start servers were not run, and may
have caught some. The most serious:

- A text key below its leaf's box, which would let one key have two cells. The test of random records never produced one.
- A valid consistency proof of another prefix, with which a coordinator could have made a session report a fork.
- The steward's signature on members, and the proof in a challenge answer.

All 17 checks were correct, and each now has a test that fails without it.

## SIMD levels

Turning off `multiversion`'s run-time detection would need a second build, and would leave the backends of BLAKE3 and
Ed25519 untested. `qemu-x86_64 -cpu` selects all of them in the same binaries. All 35 tree tests passed on three
emulated processors, at about 110 s of CPU each, so `scripts/test` runs a subset.
