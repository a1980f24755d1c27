# The cost of small row proofs

## Problem

Three fault tests failed liveness on a machine of 32 virtual cores. Each of their 12 owners must prove each of 23 queries a second, on a table
that grows from 1,500 to over 10,000 rows in up to 48 unsorted segments. The aim was to pass on 5 cores without AVX-512, which allows about 10 ms a proof.
**That aim was missed:** such a machine needed 20 cores, until [shared proofs](shared-proofs.md).

A profile of seed 3, in the test build and with AVX-512:

| Work | Share of 530 CPU s |
| --- | --- |
| Required proofs | 68% |
| Asynchronous threads, mostly analysts who verify | 20% |
| Main threads: starting processes, and checking the history | 4% |
| Owners' links, sealing and merges | 4% |
| Registry nodes and coordinators' shards | About 3% |
| Background checks | 0.4% |

Four guesses were wrong. These runs have no retractions, so marks cost nothing. Background checks hardly matter. A run needed about as much for each answer as 12 proofs
take alone, so little is proved for abandoned queries. And the test build is not the cause: `ark-ff` without its assertions, with four code generation units for the prover, gained under 1%.

## Each gain

Mean CPU ms on one thread of a shared 2.8 GHz Xeon, for the run's statements on four owners of 3,000 to 9,000 rows. The builds of one comparison ran at the same time, so
only the figures within a row are comparable.

| Change | AVX-512 | AVX2 | Verifying, in a batch of 12 | kB |
| --- | --- | --- | --- | --- |
| The fast form | 54.5 to 33.1 | 87.2 to 54.0 | 6.9 to 4.5 | 11.4 to 35.4 |
| Integer leaves for the limbs of key tables | 28.5 to 27.5 | 65.9 to 63.7 | | |
| Sorted key tables | 27.5 to 27.2 | 63.7 to 61.8 | | |

**The fast form** makes two changes, which were not measured apart. Each halving of the final vector commits to 2,560 scalars, so two halvings and 640 masks cost
2.25 pages instead of 5.03. And 200 commitments of two or four scalars become offsets from two commitments of 256 pads. An offset from a uniform pad that is used once
is uniform, and both precede the variable's challenge, so neither blinding nor soundness changes. Every test of a forged scan proof now runs on both forms.

Saved answers hold 4,000 proofs, and the log holds those of challenges, so both keep the compact form. One halving would save another tenth, but its 20 kB take 8 ms at 20 Mbit/s.

Integer leaves were expected to gain 9%. Their work for each chunk takes most of that back.

**The analyst** paid the fixed multiplication of 2,562 generators for each of a query's several batches. A batch now waits for the query's other proofs, for at most 250 ms.

## The fault tests

An idle AMD EPYC without AVX-512, in single runs, before the analyst's change:

| Seed | Cores | CPU s | Slowest query | Liveness |
| --- | --- | --- | --- | --- |
| 2 | 32 | 1,380 | 3.8 s | Passes |
| 3 | 32 | 680 | 1.6 s | Passes |
| 3 | 20 | 585 | 5.2 s | Passes |
| 3, with only the fast form, beside two other runs | 14 | 707 | | Fails |

On the Xeon, under other load, the CPU time for each answered query of seed 3 fell from 1.2 to 0.7 s.

## What remains

A proof now takes about 250,000 point additions and 64,000 fractions. With AVX-512, the final argument is 28% of it, the other commitments 18%, the key tables 8%
and the sums of fractions 31%. No single change gives the missing factor of four.

| Option, not built | Gain | Why not |
| --- | --- | --- |
| Keep the threads of a proof for the next | 5%, measured in a loop | Their heaps would stay too |
| One thread for a small proof | 19 to 24% against four, measured | A queue already causes that, and an idle owner would answer later |
| Cover each interval by two blocks of 2^k keys, so that an entry has one distance | 13%, estimated | A second format of key table |
| Cache each page's cross terms | 20%, estimated | A cold owner would pay nine commitments for each page |
| Cache a proof that a version's keys are valid | 25%, estimated | The verifier's work doubles, and a version here serves only 13 queries |
| One proof for the waiting queries of a session | 2 times, and 5 times for a backlog, estimated | A saved answer or a fraud report would reveal the session's other statements |
