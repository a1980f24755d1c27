# Review of the row proofs

This is a model's review: a language model that had not written the code read the specification, the verifier, the parts of the
prover that blind and seal, and the code that applies proofs to answers and roots. It is neither a formal proof nor a
cryptographer's audit. It did not read the prover's arithmetic kernels, and did not repeat the removal of each verifier check.

## The question

The prototype validated every load against a dictionary. The final protocol admits any digest, and each scan proof validates only
what it reads. Does one root still fix one multiset of valid rows that contains the previous root's?

The review found no way to break that. The argument:

1. The root fixes each position's page commitments and bounds, and the number of positions. Define each value from those alone, by
   the table in [the specification](../docs/row-proofs.md#guarantee). No rule relates two columns, so any such row is valid.
2. An accepted proof reads that value. The lookup's point is drawn after the pages are fixed, so the weights of an invalid key cannot
   cancel. The limbs make each word a small integer, so a key is in at most one interval. Every threshold is an admitted value.
3. An omitted chunk holds no selected row, because a code outside its bounds is defined as the lower bound.
4. A merge keeps whole rows over all slots, assigned or not, and checks the bounds on both sides. So it can neither repair nor hide a value.

The cost of the design is availability. An owner can commit to rows for which some scans, or all, have no proof. It is then treated
like one that withholds a proof.

## Flaws that were fixed

| Flaw | Evidence | Fix |
| --- | --- | --- |
| **One owner could bypass the default rule.** It delays a true proof for 10 s and appends any rows. The next attempt accepted every claim that so many rows could explain. On a round it can aim that at one query | A lie that the rule otherwise rejects was counted after one appended row | The rule is applied to the difference, as if the appended rows were an owner. To keep that from repeating forever, an owner whose proof came last in two expired attempts is excluded if it needs another |
| **Bounds disclosed one row's diagnosis together with its drug.** Rows with both codes that did not fill a chunk were outside every stripe | With 16,385 rows, the last chunk's bounds were the two prefixes of one row | That chunk has the full range of drugs. A drug filter opens at most one more chunk of each segment |
| **An invalid proof cost the verifier 6.5 s for each megabyte**, and its author nothing. Overlapping bounds give each part 2^18 intervals, and the equation was evaluated only at the end. The registry verifies such proofs too | 2.65 MB of zero arguments on 1M rows: 17.3 s of CPU | The equation is evaluated after every 2^20 variables and pieces: 0.31 s |
| The cells of a proof had no limit but `row_count`. A cell takes 2 bits, and over 100 bytes in memory | Reading the code | At most 2^20 cells, checked while decoding |
| An empty tree item took 4 bytes, and about 100 in memory, before any check | Reading the code | Decoding rejects it |
| An analyst could raise a saved answer's number of proved owners with proofs of no scans, for owners that the statement does not select | Found while the second verifier was written | Only included owners count |
| The specification said that a key with a word outside its range stands for NULL. The words (a − 1, b + 2^56) are accepted as (a, b) | A cheating owner proved such a row | The specification. The meaning is the same in every proof |

The times are one run each of `stops_reading_costly_parts_after_an_invalid_one`, as thread CPU time in the test profile.

## Cheating provers that failed

`tests/consistency.rs` has them: an invalid key behind a condition that does not affect the result; merges that repair a key,
invalidate one, fill an unassigned slot or permute one column group alone; a tree that hides a column group; a key of two
words that is counted on the wrong side of a threshold; and a group renamed to a text that no row can have.

## Checked by reading

| Subject | Why it holds |
| --- | --- |
| Transcript | The digest binds the context, formats, scans, cells and trees. Every challenge of a session first commits all pending variables, and every byte read is absorbed |
| Messages with foreign components | The powers of σ isolate each message's own variables. τ follows all commitments, so none can carry a multiple of `U` |
| Parts and batches | Each argument has its own seed and its own private weight |
| Fractions | Each identity has its own pole, drawn after its tables. γ N keeps weights from cancelling in an invented interval |
| Wraparound | Counts, sums and the words that limbs spell are below 2^128 |
| Padding | It has tag 0, whose only interval is key 0, and no leaf includes that interval |
| Open-ended groups | Unclaimed groups share an exponent that no cell has, and counts are positive |
| Blinding | Page blinding depends on the content and the location. Arguments use fresh randomness, and 72 masks cover the 72 responses |
| Admission | The state compares the transition's base with the logged root. A check is skipped only for a version that a sealed state already has |
| Saved answers | The signature covers every input, and the unsigned format is refused for an upgraded network |

## Removing each check

A later run disabled, one at a time, each of the 30 constraints and explicit checks in the verifier of `vfq-row-proof`. At least one of
the crate's tests failed every time. The run did not cover the decoding of points, scalars and bounds, or what the transcript absorbs.

## Limits that remain

- A lie could remove a row under `HAVING` or `LIMIT`. [The rule now covers such rows](proof-rule.md#dropped-rows).
- A valid proof with overlapping bounds still costs the verifier as much as the invalid one did. Its author must then do the prover's work.
- An honest owner is excluded from an answer if its proofs outlast two checkpoints, and each time its appended rows exceed the rule.
- `segment_row_counts` is not compared with the layout, so `MAX_SEGMENT_COUNT` does not limit a dishonest owner's segments.

## Date bounds

Chunks got date bounds after that review. Another model, which had not written them, read the verifier's changes since then and
found no unsoundness. Dates differ from codes in two ways: NULL shares period 0 with 255 dates, and the last period extends beyond
the greatest key. Omission, the scan's lookup and the merge's lookup all take their range from `Bounds::get_key_range`, which covers both.

| Dishonest prover in `tests/date_bounds.rs` | Result |
| --- | --- |
| Omits a leaf or a subtree, for filters at and next to the edges of periods and of the domain, with `NOT`, `AND`, `OR` and `IS NULL` | Rejected exactly if the filter selects a key in the bounds, found by enumeration |
| Omits a leaf, an interior node or the root under other date bounds than the committed ones | The commitment differs |
| Commits to interior or root bounds that exclude a child's | The node can be omitted but not opened, so its rows stand for that node's lower bounds |
| Commits to NULL, or to a date one day outside its chunk's bounds | A scan that omits the chunk agrees with the lower bound. One that reads the date fails, also with another chunk's tag or another row's interval |
| Merges such a row into or out of its bounds, with the same keys on both sides | Rejected |
| Merges the key after the greatest from an unsorted segment into the last period | Rejected |

The last three have a control with a valid key, which is accepted. This review did not remove verifier checks, did not read the
prover's arithmetic kernels, and did not test what date bounds disclose.

## The encryption of challenges, and the tags of result roots

This is a second model's review, of code that it had not written: `keys/encryption.rs` in `vfq-core`, `fraud/challenge.rs` in
`vfq-verify`, `mac.rs` in `vfq-net`, and their callers. It found no way to decrypt a task, to forge a tag or to learn anything
about a key.

| Flaw | Evidence | Fix |
| --- | --- | --- |
| **The log showed the exact size of a challenged scan.** The cipher keeps lengths, and the size of every other field of a task follows from a logged root. Among known code lists, the size can identify the one asked for | Reading the code | The ciphertext is padded to a power of two, of at least 2 KiB. Scans of 0 to 100 codes now have one size. A challenge above 4 KiB counts up to twice as much against its quota |
| **A refused challenge left no entry in the owner's query log.** The owner does not see the claim, and answers exactly if the digest matches its cells. So a dishonest leader with one analyst's key can test a guess of any cell, whatever the disclosure limits | Reading the code | The scan is logged before the digests are compared. The test of a guess remains possible, and a wrong guess makes the owner overdue in public |

| Subject | Why it holds | Test |
| --- | --- | --- |
| Ephemeral keys of small or mixed order, or on the twist | Decryption encrypts again and compares, so even a right guess of the shared point is rejected | `rejects_a_chosen_ephemeral_key_even_with_the_matching_key_stream` |
| Malleability | The same comparison. The leader also derives the only ciphertext that a claim allows | `only_the_recipient_decrypts_and_only_unaltered_bytes` |
| A leader's key that the coordinator chooses | It must be on the curve. The scalar is a multiple of 8, a zero secret is refused, and only a hash of the secret leaves the owner | `shared_secret_does_not_depend_on_a_component_of_small_order` |
| A tag for another leader | The key derivation has both public keys. That also separates a key from its negation, which X25519 does not | `tag_for_the_negated_key_of_the_leader_is_invalid` |
| Replay of a tag | The leader computes the digest from its own network, round, lane, owner root and assignment. The digest names the owner, so a tag cannot be reflected | `a_coordinator_cannot_occupy_an_owners_position_with_the_answer_to_another_request`, except for the network and the lane |
| Replay of a challenge or an answer | Both are signed for one network. The task has the network, the owner and the root, and the answer has the challenge's log index | By reading |
| Guessable plaintexts | The only caller draws a salt of 256 bits. It enters the ephemeral key and the digest of the claim | By reading |
| One key for Ed25519 and X25519 | Each use of a shared point is hashed in a context of its own, and signatures take their nonces from the other half of the expanded seed. A signed digest has 32 bytes, which no checkpoint note or TLS message has | By reading. The joint use has no proof here |

These limits remain:

- There is no forward secrecy, and the log is permanent. Whoever later obtains an owner's key, even a replaced one, reads the scans
  and salts of its challenges, and can then guess small cells from their digests.
- The proving time is public. It shows the cost of a scan and the size of its result to one second.
- Whoever holds a registry node's key can forge any owner's tag for that node. While that node leads, they can get owners
  excluded through a coordinator. They cannot change a value, because clients check each owner's signature.
- Encryption to a key of small order hides nothing. The registry and the steward's tools refuse such keys. Refusing them in the
  cipher too was rejected: an owner that an older log had admitted could then not be challenged.
