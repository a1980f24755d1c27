# The reference verifier

## Problem

The verifier had 14,400 lines, mixed its checks with optimizations, and shared its decoders with the prover. A mistake in a
shared decoder, or a fact that only the code stated, could pass every test.

## Decisions

| Question | Choice | Why |
| --- | --- | --- |
| Decoding | One pass that hashes the bytes as they arrive, and rejects non-canonical encodings | Declaring every structure with serde needs a custom visitor for each versioned one, and is what the fast verifier already does |
| Types | Its own values, levels and filters, converted from the shared ones through postcard | Only `binding.rs` imports vfq, so the sharing is visible in one file of under 80 lines |
| Binding | Shared, with its own decoded copy of the verified state | `bind_plan` takes the whole state. The selection of owners and the match of a view to a scan are therefore not independent |
| Mutated trees | The reference computes the slot hash of a mutated proof, and the fast verifier gets a root with that hash | Signing the file again is not enough: the slot hash rejects the mutation before the decoders can disagree |

The goal was 1,500 lines. It has 3,200, or 2,640 without comments and blank lines, and 1,180 of the 3,200 are row proofs.

It is not a clean-room implementation. The specifications had no layout for the file or the state, so those were taken from the
code, and the fast row-proof verifier was read before the plain one was written. Tree records and cells were written from the
specifications alone. Both decoded every honest input at the first attempt.

## Findings

No disagreement changed a value in a table.

| Finding | Resolution |
| --- | --- |
| A proof of zero scans, from an owner that the statement does not select, counted as proved. It needs no secret | Fixed in the fast verifier |
| A file with a padded integer verified under the original signature, although any edit should fail | Fixed |
| A prefix proof, a nonce proof, and missing or surplus lists of row proofs were ignored | Fixed |
| Tree records that no builder writes decode with wrapping arithmetic. A mutation found one case, and reading found five more | Specified. Every decoded key and total is still checked, and rejecting them could change the verdict on a logged fraud proof |
| The rule for row proofs divides by all owners' values, not the others', and also tests counts of non-NULL values | Specified. The code was stricter than the text |
| Hash keys of rounds, owner sets, the order of coordinators, the view digest and text boundaries were unspecified | Specified |

`VFQ_TEST_SCALE=25 cargo test -p vfq-reference -- --show-output` then found no disagreement:

| Mutated | Cases | Accepted by both |
| --- | --- | --- |
| Tree proofs, committed again | 500,000 | 235,870 |
| Encoded cells | 500,000 | 109,373 |
| Bytes of an answer, signed again | 20,000 | 187 |
| Records, sealed again if they decode | 12,500 | 133 |
| Lists and settings of an answer | 10,000 | 2,197 |
| Row proofs | 3,750 | 95 |

## Known differences

The reference lacks `MAX_PROOF_WORDS` and the limits on the nodes and cells of a row proof. It applies the group limit to the included
owners and never drops a contribution. It does not validate the names or the number of the steward's registry keys, and does not
reject unknown keys in a trust file. No test halves a part of a row proof.
