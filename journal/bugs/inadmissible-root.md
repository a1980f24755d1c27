# An owner signed a root that the registry could never admit

- **Found by:** A model tester of answers.
- **Symptom:** The owner resubmitted one root forever, also after a restart (`answers/merge_proof_too_large`,
  `answers/segment_limit_stops_publication`).
- **Cause:** It checked neither the size of a merge's proof, which grows with the distinct codes, nor the number of segments. With
  205 column groups, no five segments fitted one merge.
- **Fix:** A merge whose proof is too large is replaced by a smaller one. A long layout merges as few as two segments, and a full
  one adds rows only after a merge. No root beyond a limit is journaled, and a start replaces one that was.
- **Test:** `owner_replaces_a_journaled_root_with_too_many_segments_and_merges_to_make_room`,
  `owner_without_an_admissible_merge_keeps_answering_and_recovers_by_a_reset`, `long_layout_merges_fewer_segments_than_a_short_one`.
- **Cost:** One wasted merge proof after each start of such an owner. Segments of the largest merge size can still fill a root, and
  only a reset then makes room (`known_issue_merges_keep_room_for_any_number_of_wide_appends`).

## No merge policy can keep room for any number of appends

This is an argument, and no code was written for it. The registry admits a root with at most 4,096 segments, and a merge of at most
2,048 pages: chunks of 256 rows, times the column groups. With 205 groups, a merge has at most 9 chunks, or 2,304 rows. A segment comes
from one append or one merge, and each confirmed load is an append, so small loads never give a larger one. Whatever the owner merges,
a root then holds at most 4,096 x 2,304 = 9,437,184 rows. The test allows 64 segments, or 147,456 rows, and asks for 257,000.

Both limits are admission rules that every node and verifier applies. Higher ones need a new network format, and only move the bound.
None can be dropped, because they bound the size of a root and the work of verifying one. The owner keeps its rows and answers
meanwhile, and a reset publishes all of them in segments of up to 4,194,304 rows.
