# The auditor mostly samples the first query after an idle time

- **Found by:** A model tester of the core
- **Symptom:** With 8 statements in sequence every 10 s, 15 of 21 samples were of the first. Steady load is not affected.
- **Cause:** A sample is the first round after a random time, so a round's chance is proportional to the idle time before it.
- **Open:** No fix was tried. `known_issue_samples_cover_all_rounds_of_a_burst` shows it, with a seed and a paused clock.
  The documents promise no uniform samples, and now state this limit. The auditor
  could collect rounds for a few seconds and choose among them, but coordinators drop a round's results 1.5 s after their last use.
