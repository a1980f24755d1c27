# An owner that was reset with an empty directory answered from its first load

- **Found by:** a tester of owners.
- **Symptom:** During the reload, answers counted a part of the owner's rows, and reported full coverage.
- **Cause:** The first root after the reset was usable, and replaced the only record of how many rows the owner had.
- **Fix:** The first root of an empty owner copies the position of the voided root. Each later root carries it, and ends its load history
  with a marker, until the loads [have its contents](reload-compares-counts.md) or the operator runs `accept-backup`. The registry keeps such an owner in the state
  `Restoring`, so no answer or pin uses it, and coverage counts its earlier rows.
- **Taking back a file:** An earlier procedure resets the owner and loads every file but a wrong one, with exit code 0 for each. After the
  first file that is indistinguishable from a plain reload, so the loads are published and succeed, with a note, instead of exiting with 5.
  Taking back a file needs `accept-backup`, because nothing distinguishes it from an unfinished reload.
- **Limits:** An owner that has loads at the reset, even damaged ones, is active at once as before, because `status` has named the missing rows.
- **Tests:** `owner_reset_with_an_empty_directory_waits_for_all_loads`, `incomplete_reload_is_published_only_if_it_is_accepted`.
- **Cost:** About 20 bytes in the root of an owner that loads files. After such a reset, a smaller export needs one more command.
