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
