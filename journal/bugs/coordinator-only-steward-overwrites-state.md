# A steward that reached only coordinators overwrote the only copy of a lost root

- **Found by:** A model developer, as a cost of [an earlier fix](coordinator-only-steward-saves-nothing.md)
- **Symptom:** An owner had published more rows on a shortened log than its root in `state.vfq` had. A view change then replaced
  that file. Each such change also took 12 s.
- **Cause:** Without a direct connection, the steward compared row counts instead of checkpoints.
- **Fix:** Views and resets verify a consistency proof from a coordinator, and no longer dial the registry. No command replaces the
  file of the current epoch without a proof. That includes `retire` and `upgrade`, which did so if a block was damaged.
- **Test:** `steward_that_reaches_only_coordinators_keeps_a_saved_root_that_the_log_has_lost`
- **Cost:** While no node can build that proof, changes are logged but not saved, with a note. A new epoch ends that.
