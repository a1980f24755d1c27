# A reset published a replacement that repeated a later load

- **Found by:** A model tester of the owner.
- **Symptom:** After damage to one load, a reordered repeat of a later one, and a reset, the count was 600 instead of 300.
- **Cause:** A load into a gap is compared only with the loads before it. The logged root decides whether it is right, but a reset
  voids that root, and the owner then published the load unchecked.
- **Fix:** Before closing gaps, the owner discards each such load that no root has confirmed, unless it has exactly the hashes
  that the damaged load's own record states.
- **Test:** `reset_keeps_a_replacement_only_if_it_has_the_rows_of_the_damaged_load`.
- **Cost:** If that record is damaged too, a right replacement must be loaded again after the reset.
