# A grown file cannot restore a load that another lost load follows

- **Found by:** A model tester of the owner's fixes.
- **Symptom:** After the restore of a backup, reloading a grown file and a later file ended with exit code 2 each time.
- **Cause:** The owner knows where a lost load ended only if stored rows follow it. Otherwise it stores the grown file whole, and the
  order of the rows differs from the logged one.
- **Fix:** None: the logged root does not show the boundaries of loads. The error and the manual now name the cause, and say to load a
  copy with only the earlier rows first.
- **Tests:** `known_issue_grown_file_restores_a_load_that_another_lost_load_follows`,
  `refusal_of_a_grown_file_names_the_way_to_restore_its_earlier_version`.
- **Cost:** None.
