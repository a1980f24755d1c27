# The reference verifier

## Problem

The verifier had 14,400 lines, mixed its checks with optimizations, and shared its decoders with the prover. A mistake in a
shared decoder, or a fact that only the code stated, could pass every test. The goal was a second verifier of about 1,500 lines,
written from the specifications alone.

## The first attempt

It had 3,150 lines. It was written with the product's source in view, and used the product's decoding of the state and its
binding of plans. So it could not show that the specifications suffice. It found these:

| Finding | Resolution |
| --- | --- |
| A proof of zero scans, from an owner that the statement does not select, counted as proved. It needs no secret | Fixed in the fast verifier |
| A file with a padded integer verified under the original signature | Fixed |
| A prefix proof, a nonce proof, and missing or surplus lists of row proofs were ignored | Fixed |
| Tree records that no builder writes decode with wrapping arithmetic | Specified. Rejecting them could change the verdict on a logged fraud proof |
| The rule for row proofs was stricter in the code than in the text | Specified |
| The layout of the file and the state, hash keys of rounds, owner sets, the order of coordinators, the view digest and text boundaries were unspecified | Specified |

## The second attempt

A model that had seen neither verifier nor the prover wrote the present one. It had the specifications, the tests, the list above,
and the signatures and documentation comments of the SQL front end. Tree proofs, cells, rounds, the state and row proofs of counts
verified at the first run. It looked up these facts in the source:

| Gap in the specification | Kind | Found by |
| --- | --- | --- |
| How subqueries share scans, and how a scan of a view is derived | Missing | Reading. `binding.rs` is therefore a second implementation, but not an independent one |
| In the sum of formulas, the 1 of a complement is a public term of the claim. The text read as if it were another product | Misleading | A valid proof of a filter with `OR` |
| The 1 of a measure's leaf is a constant of the first measure's intervals | Ambiguous | A valid proof of a sum |
| The version of a scan proof is a varint, not a byte | Wrong | A mutation |
| A checkpoint is invalid if a key signs twice, even with enough other signers | Ambiguous | A mutation |
| A scan's failures never have the reason `other_statement` | Missing | A mutation |

Once all tests passed, it was compared with the source. The specifications lacked these checks, and no test had noticed:

| Check | Without it |
| --- | --- |
| **The checkpoint of a round's results must not have an earlier key set than the answer's.** The text said so only of sessions | Replaced registry keys could log a second result of an owner |
| A key set has 1 to 15 distinct keys with valid names | The steward could sign a malformed set |
| Identifiers equal their table positions. Attributes and views are valid, and views distinct. A result entry lists only enrolled owners | A quorum could seal a malformed state |

Some guesses were right, and are now written down: both ends of a key set's range, the range of the two shares, which owners
`Holders` removes, and which attributes have bounds. One was wrong: no verifier compares the catalog's tree size with the checkpoint's.

The fast verifier differed from the text in two ways, neither of which changed a value. It accepted a sealed state with a second row
of settings, and skipped the checkpoint of a batch whose entry an earlier batch had proved. Both are fixed.

Two later changes of format, the bounds on dates and the present encoding of cells, were made in both verifiers by their authors.
Those parts were read against the specifications, but not written from them alone.

## Decisions

| Question | Choice | Why |
| --- | --- | --- |
| Decoding | Derived, and checked by encoding again. One generic visitor reads the three structures with a version marker | The declarations can be compared with the layout line by line. They take about 300 lines |
| What is shared | `vfq_sql::model`: values, sets, levels, filters and attributes with their derived encodings, the subqueries, and the table with its deciding cells | The parser's result is stated in those types, so copies would not reduce what is trusted. This front end has over 5,500 lines |
| Files of release 0.1.0 | Not read | They need another set of rules. Version 2 files of a network that is not upgraded are read |
| Mutated trees | The reference computes the slot hash of a mutated proof, and the fast verifier gets a root with that hash | Otherwise the hash rejects the mutation before the decoders can disagree |

## Size

The goal was missed, and this attempt is longer than the first: it also has the structures, the binding and more checks.

| Part | Lines | Without comments and blank lines |
| --- | --- | --- |
| Structures of the file | 366 | 287 |
| Checkpoint and state | 404 | 339 |
| Binding, exclusions, coverage and the rule for row proofs | 542 | 449 |
| Tree proofs | 593 | 507 |
| Rounds and cells | 442 | 385 |
| Row proofs | 1,368 | 1,107 |
| All | 3,715 | 3,074 |

Restructuring the row proofs around one `Part` saved 100 lines. The rest follows from the formats: 1,500 lines would need one kind
of contribution instead of two, plain integer codes, and a simpler proof system.

## Results

`VFQ_TEST_SCALE=25 cargo test -p vfq-reference -- --show-output` found no disagreement:

| Mutated | Cases | Accepted by both |
| --- | --- | --- |
| Tree proofs, committed again | 500,000 | 235,039 |
| Encoded cells | 575,000 | 120,958 |
| Catalogs, sealed again if the fast verifier can compute their root | 25,000 | 4,771 |
| Records, likewise | 12,500 | 133 |
| Bytes of an answer, signed again | 20,000 | 188 |
| Lists and settings of an answer | 10,000 | 2,197 |
| Row proofs | 3,750 | 102 |

Three answers from a running cluster, of three owners with about a million rows each and one of them dishonest, gave the same tables
and exclusions. The reference took 0.7, 1.2 and 19 s of CPU, and `vfq verify` 0.04, 0.04 and 0.19 s. Those are single runs in the
development profile, from before those two changes.

## Known differences

- It applies the group limit to the included owners, and never drops a contribution.
- It also rejects a root of over 900 million rows.
- Its count for `MAX_PROOF_WORDS` differed too, and was [corrected](bugs/tests-cannot-fail.md).
- No test reaches the first two limits or halves a part of a row proof. No test gives the reference an invalid catalog under a valid seal.
