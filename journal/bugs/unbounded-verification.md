# An owner could choose costly work for a verifier

- **Found by:** A model's design review, by reading.
- **Symptom:** The leader verified the proof of any task in an answer to a challenge. A proof could also have more segments than
  a root may declare.
- **Cause:** The task's digest was compared after the proof, and the segment limit applied only to the declared list.
- **Fix:** The digest is compared first, and both verifiers reject more than 4,096 trees.
- **Test:** `answer_to_another_task_is_rejected_before_its_argument_is_read` and `rejects_more_segments_than_a_root_may_declare`
  failed before. No test reaches the reference verifier's check.
- **Cost:** The cells of an answer are decoded twice.
- **What remains:** Valid proofs with overlapping bounds are still costly. A limit on the overlap within a segment would pass
  the known issue's test without removing the cost: 64 segments of 64 chunks gave the same 128 costly parts as one of 4,096 chunks.
  Honest segments overlap too. One of 2^22 uniformly random rows had 11 distinct bounds around one drug, and it has 64 stripes that
  can each have their own. Committed bounds cannot change, so a limit low enough to help would reject honest proofs and saved answers.
