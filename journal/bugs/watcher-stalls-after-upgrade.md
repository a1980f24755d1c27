# A running watcher loaded nothing after the upgrade

- **Found by:** A model tester of the operator's tools
- **Symptom:** A watcher of 0.1.0 or `d04b6dd` waited indefinitely for an owner whose status was ready. Answers lacked all later
  files.
- **Cause:** A watcher runs the program with which it started, and takes the refusal of that program for an owner that is not
  ready. The upgrade procedure did not restart it.
- **Fix:** A released watcher cannot be changed, so the procedure now restarts it. The owner logs the refusal, and shows it in the
  status to which the watcher refers.
- **Rejected:** `PartOf=vfq-owner.service` in its unit. The manual stops and starts the owner in several procedures, after which
  the watcher would stay stopped.
- **Test:** `status_names_a_released_watcher_that_the_owner_refuses`
- **Cost:** One upgrade step.
