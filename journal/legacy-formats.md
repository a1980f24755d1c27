# Removing standing views, and keeping old answers

Standing views served 3% of realistic statements, and still needed row proofs. They gave the verifier a second kind of scan, proof
and claim. But saved answers of three releases hold tree proofs, and must verify with the same reports.

## Where old answers are verified

| Option | Result |
| --- | --- |
| Move the optimized tree verifier and `tree_format` | About 3,400 lines stay, and the live `AnswerVerifier` needs hooks for view scans |
| Use the reference verifier for old files | It has no version 1, no claimed counts and no coverage by region, and checks row proofs on one thread, one at a time |
| Convert tree proofs to cells, and pass them to the live verifier | Old files would follow each change of the live rule for row proofs |
| **A plain verifier in `vfq-legacy`** | The reference's tree decoder, a copy of the old rule, and the live code for state, plans, rounds and row proofs |

The first three were judged from the code, and not built. The chosen verifier keeps contributions encoded and decodes them for
each pass, so its memory does not grow with owners times groups. Rounds enter through `answer/round_results.rs` alone, so their
openings can follow when live answers drop them.

The released program and the new one were compared on a cluster of 16 owners with the `compact` catalog, one dishonest owner and
one offline. `vfq verify --format json` agreed, apart from `stats` and `warnings`, on all 243 saved answers, of which 200 read
views. It also agreed on 1,215 copies that were signed again with another share and fewer row proofs: both rejected the same 593,
with the same message. The 243 took 11.6 s instead of 9.9 s, in a test build against a release build, on a shared machine.

Two things were easy to miss. A file of an old version must be refused at a checkpoint of format 4, or an analyst could choose the
weaker rule of version 2. And the console took each statement's query from the kept contributions, which an old answer lacks, so it
would have shown no table. The query is now in the summary.

The parser keeps about twenty one-line branches for old statements, behind `parse_legacy_query`. Most only skip a later rejection.
Moving them would take a copy of the parser's 3,900 lines, or a trait with as many hooks as there are branches.

## Statements that views served

Disclosure limits were always applied to the row scans first, so they refuse the same statements. The size limit differs, because
views had their own estimate. Of the 33 whole views of the `basic` catalog, all pass at 400 owners. At 4,000 owners of a million
rows, nine were estimated below 256 MB as views, and are estimated above it as row scans.

| Table, for one owner of a million rows | Estimate | Measured | At 4,000 owners |
| --- | --- | --- | --- |
| Diagnosis by year | 77 kB | 172 kB | 687 MB |
| Five others with codes and dates | 80 to 201 kB | 75 to 133 kB | 300 to 533 MB |
| Drug by sex and decade of age | 86 kB | 44 kB | 177 MB |
| Two with three sums and no code | 73 and 79 kB | 36 and 42 kB | 145 and 168 MB |

So six are really above the limit, and three were refused because of the estimate. A limit of 400 MB admitted those three, but also
diagnosis by drug by day at 400 owners, which needs a quick refusal. The limit stayed. The first guess was that dense cells and
sums needed a better model. But all three group by sex, which the estimate counted as three equally frequent values. With two, they are
estimated at 49 to 59 kB, and admitted.

## Warnings about subcodes

`= 'E11'` and `BETWEEN 'J09' AND 'J18'` omit subcodes. Looking for those spellings in the parser would miss `IN`, `<>`, `LIKE`
without a wildcard and `CASE`. Instead, one rule reads the normalized sets: a boundary directly after a code separates it from its
subcodes. Without a list of codes, `E11.6` looks like `E11.9`, so equalities with longer ICD codes get no warning. Otherwise
nearly every statement about one diagnosis would have one.

## An answer from no owner

It is refused at any threshold if the statement selects an owner. A statement whose owner conditions select nobody keeps SQL's
value, since enrollments alone determine it, and is labelled Committed.

## Quantiles while owners append

Each request refined only the range that held the rank, and the next append moved the rank into a coarse neighbor. With at most
four statistics, a refinement now also divides the ranges of the two ranks on each side. In dense data those are the same range,
so it adds no cell. More statistics would exhaust the 4,096 boundaries.

## Tables of very many groups

A table by diagnosis category, day and sex over 1.2 million rows took 11 s of CPU in a test build on a shared machine, and was
refused as too slow. Each group had two maps, whose nodes were mostly empty. With one short list, peak memory fell from 2.4 to
1.5 GB, but user time only from 11.1 to 10.6 s. The wrong guess was that allocation dominated: a third of the samples compare keys
in ordered maps. Removing that needs interned keys from the accumulator through to the table, so the limit remains.
