# Review of retraction proofs

## Problem

Retraction lets an owner remove committed rows. A flaw would let it remove a row twice, remove one that never existed, or prove two multisets for one
root. The author's tests cover the attacks that the author thought of. So a model that had written none of the code read the verifier, the registry's
rules and the client against [the specification](../docs/row-proofs.md), and wrote a dishonest prover for each doubt.

No accepted proof of false cells was found. That is no proof of soundness, and zero knowledge was examined only for the bounds.

## Findings

Times are of single runs of a test build, on a shared machine.

| Finding | Evidence | Remedy |
| --- | --- | --- |
| The first commitment after format 1 dropped rows without the quota. Its transition has no base, but the logged root has rows | A root went from 100,000 rows to 1 | The quota applies whenever a root is logged. The owner waits for it too |
| Bounds located a purged row | Before and after the purge of one of 20,000 rows, the first differing bound was that row's chunk | Decoy rows, below |
| A small transition decoded to 33 million column groups, because repeated ones take no bytes | 300 kB took 2.2 s to reject | At most 2^21 groups in a list, and repeated lists are not sorted again. The largest permitted lists took 13 ms |
| With a pending retraction, one segment with 4,096 groups made every part of an invalid scan proof costly. Only variables counted toward an early rejection | 4.4 MB of zeros in 16 parts took 6.4 s | Opened values count too, so the verifier stops after the first part |

## The leak of purged rows

The author had reported it for owners with under 65,536 rows, where a merge follows the compaction. It affected every size: one compaction
halves a segment of 3 million rows, and the next joins the halves, which restores the first boundaries.

| Option | Verdict |
| --- | --- |
| Never repeat a segment's range | Needs the whole history of layouts, and a small owner could never sort its rows again |
| A secret rotation of the sorted order | The chunk that wraps around spans all codes, and stripes lose their alignment |
| Leave 256 to 511 secret, random rows out of the order (chosen) | They shift the bounds exactly as purged rows do. Each proof opens one or two more chunks of such a segment |

Segments of earlier releases must be sealed again byte for byte, so only a gap in a segment's range of row indexes selects decoy rows.
A purged row at either end leaves no gap, and that case is a known issue. Extending each range over adjacent purged rows would close it. But
then a purge changes the location of a segment that it does not replace, such as one that is appended between two parts.

## Attacks that failed

| Attack | Test |
| --- | --- |
| Two equal rows outside any subsets of their bounds, and one retraction: 36 roots with 15 batches of filters each, against the specified multiset | `every_accepted_proof_agrees_on_the_row_that_a_retraction_cancels` |
| Marks that cancel too many, too few or other rows in another part | `rejects_marks_that_do_not_cancel_across_parts` |
| An unmatched retraction that only one scan of a batch selects | `rejects_an_unmatched_retraction_that_any_scan_of_a_batch_selects` |
| Matching, purging or merging across a column group that only one side lists | `rejects_a_match_or_a_purge_if_only_one_list_has_a_column_group` |
| Omitting a sorted retraction, and with it all marks | `rejects_a_proof_that_omits_a_selected_chunk_of_sorted_retractions` |
| Every division of both lists into prefix and suffix, where both hold the same segments | `no_opening_applies_a_part_to_other_segments` |
| A part under another owner, list or role, with a fitting digest | `argument_of_a_part_is_bound_to_its_owner_and_to_the_roles_of_its_segments` |
| One compaction twice, and `Clear` with an append or at the limit of a counter | `forged_retractions/transitions.rs` |
| Scan proofs and transitions of version 1 against pending retractions | `rejects_a_scan_proof_of_version_1_against_a_root_with_retractions`, `rejects_a_transition_of_version_1_from_a_root_with_retractions` |
| An earlier proof after a retraction that appends conceal | `earlier_proof_carries_over_appends_but_not_retractions` |

The two verifiers also name the same owners for three further statements: by owner with `HAVING`, and with extremes beside sums.

## Read, but not tested further

- A total's message can hide values on other generators. Each message has its own power of σ, so they change no variable, and the totals must still add up on `G[0]`.
- `Clear` takes no token if `row_count` is 0. No proof can count a row of such a root.
- A partial proof confirms the groups that an owner has claimed for a large cell, not the whole cell. If a cell joins several groups of a
  scan, the owner can still omit one. That is an under-report, which the printed bound allows.
- In a table by owner, one false record can set an owner's `MIN` or `MAX`. The row is marked as that owner's claim.
- An owner can raise its quota by appending invented rows, and can exclude itself as `compaction_pending`. Both are public.
- `page_count` omits the groups that a segment does not list, although a proof with marks reads them as the identity. So it understates the work for
  sparse groups. A valid proof of that kind still costs the verifier about 1.4 s for each MB.
- The registry limits the segments that a root declares, not those of its commitment. An owner with more only loses its own proofs.

## Replaced tests

| Test | Verdict |
| --- | --- |
| `merge_policy_keeps_layouts_short_and_rewrites_rows_rarely` | The same limits and seed. A merge now takes one version for each part, which is stricter |
| `merges_keep_room_for_any_number_of_wide_appends` | It lets a full root wait for a merge, as the owner does. Without waiting, 64 segments last for 404 appends |
| `long_layout_merges_fewer_segments_than_a_short_one` | It had been deleted, and no other test forbade waiting. Restored with its 256 appends |
| `stops_reading_costly_parts_after_an_invalid_one` | The same 128 parts and the same assertion, within the new limit on overlaps |
| `rejects_padding_that_counts_as_a_row` | As strict. The added row keeps the bound on counts from answering first |
| The merge forgeries | As strict: they commit to a total of zero, so the argument must reject them. Another owner and dropped column groups no longer reached the argument, and now do |
| `row_proofs_are_divided_into_parts_at_the_same_width` | As strict. The widths moved because its owner now has marks |

## Purged rows at the end of a segment

Decoy rows depended on a gap in the segment's range, and a purged first or last row leaves none. Extending ranges over adjacent purged rows, or
up to the last purged one, changes a segment that is appended between two parts. A flag for each segment would have to travel in roots, histories
and challenges. Instead, every sorted segment has decoy rows once `purged_count` is above 0. So an owner's first compaction replaces all its sorted
segments, its last part gets a version without loads, and it is planned again if a load has appended a sorted segment meanwhile. An owner that appends
16,384 rows more often than it can compact therefore never finished: with 700,000 rows, 60 successive loads of 17,000 left all 100,000 retractions pending,
and they were purged 3 s after the last. So once the compaction has been planned again, further large loads wait for it, for one compaction in an owner's life.
