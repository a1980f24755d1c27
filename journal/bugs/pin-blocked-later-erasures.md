# A pin kept rows on disk that it did not hold

- **Found by:** A model tester of the owner.
- **Symptom:** A row that was loaded and deleted after a pin kept its values until the pin ended.
- **Cause:** Erasure took a prefix of the retractions, which ended at the least `purged_count` of any pin.
- **Fix:** Erasure skips single rows that a pin holds, and takes them when it ends. The erased leaves tell which rows remain, so no format changed.
- **Tests:** `pin_delays_the_erasure_of_only_its_own_rows`, `pin_does_not_delay_the_erasure_of_later_rows`.
- **Cost:** The owner reads the leaves of its erased rows at each start and each change of pins. A load whose erasure has spared rows cannot be
  undone.
