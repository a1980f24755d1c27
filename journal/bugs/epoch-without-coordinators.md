# A new epoch lost the steward's changes that no coordinator remembered

- **Found by:** A model, which listed it as a known issue. A model developer found the second symptom on a running network
- **Symptom:** If all coordinators had restarted, `steward recover` restored no reset, view, retirement or upgrade. If a second disaster
  lost an epoch that no coordinator had seen, that epoch's restorations vanished, and the report listed nothing.
- **Cause:** Only coordinators held the lost state, and only in memory. A state of an earlier epoch is rightly ignored.
- **Fix:** Those commands and `steward recover` save the resulting state in `state.vfq`. A recovery treats it like a coordinator's.
  Without a coordinator's lost state, the report says what is unknown. `steward retire` and `upgrade` refuse a log that lacks the
  saved checkpoint. Resets and views rely on the session file for that.
- **Test:** `restores_a_reset_that_no_coordinator_remembers`, `restores_upgrades_and_retirements_that_no_coordinator_remembers`,
  `second_disaster_keeps_the_exclusion_of_an_epoch_that_no_coordinator_has_seen`, `retirement_on_a_shortened_log_keeps_the_saved_reset`
- **Cost:** One file of the state's size. `retire`, `upgrade` and `recover` download the state once more.
- **Open:** Later roots and suspensions are unknown (`known_issue_excludes_an_owner_whose_lost_root_no_coordinator_remembers`).
  Coordinators [now store their state](coordinator-restart-erases-lost-writes.md), so this needs the loss of those files too.
