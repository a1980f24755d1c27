# A recovery without the coordinators' copies lost pins and their drops

- **Found by:** A model's review of the journal
- **Symptom:** After `recover --accept-loss`, a study's pin was gone, or prevented an erasure for which its owner had dropped it.
- **Cause:** Pins and resets pass through a coordinator, so the steward stored no copy of them. An owner kept no record of
  `drop-pin`.
- **Fix:** After such a write, the steward stores a coordinator's copy. An owner lists its drops in `data/dropped-pins`, and
  repeats a lost one at its next start, which each epoch causes.
- **Tests:** `scenario_recovery_keeps_a_pin_and_its_drop_without_the_coordinators`
- **Cost:** Those commands download the state once. A copy that does not provably continue the steward's is not stored. A pin whose state no
  party holds cannot be restored.
