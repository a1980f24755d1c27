# An owner could choose costly work for a verifier

- **Found by:** A model's design review, by reading.
- **Symptom:** The leader verified the proof of any task in an answer to a challenge. A proof could also have more segments than
  a root may declare.
- **Cause:** The task's digest was compared after the proof, and the segment limit applied only to the declared list.
- **Fix:** The digest is compared first, and both verifiers reject more than 4,096 trees.
- **Test:** `answer_to_another_task_is_rejected_before_its_argument_is_read` and `rejects_more_segments_than_a_root_may_declare`
  failed before. No test reaches the reference verifier's check.
- **Cost:** The cells of an answer are decoded twice.
- **What remains:** Valid proofs with overlapping bounds are still costly. No attempt was made to bound them.
