# One clock jump hid a rewritten log from the monitor

- **Found by:** A model tester of the core
- **Symptom:** The registry's clock was a day ahead for 2 s. After all nodes were later restored from a backup, `vfq monitor --state`
  exited with 5 instead of 4.
- **Cause:** A shorter log counted as rewritten only if its last seal was newer than every replayed one.
- **Fix:** The state file also retains the hashes of seals, at a density that halves with each doubling of their age. A signed log
  with another leaf at the last such index is rewritten. Retaining every seal would grow the file without bound.
- **Test:** `reports_a_rewrite_whose_seals_are_older_than_a_replayed_one` failed before.
- **Cost:** The file grows by up to 80 kB, and by 20 kB for each doubling of the log. After a clock jump, a loss of over 1,024 seals
  shows only once 0.2% of them have been replaced.
