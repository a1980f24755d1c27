# An earlier release could not restore a file after one recovery with the current program

- **Found by:** A model tester of the operator's tools
- **Symptom:** Once the current program had restored one file, 0.1.0 failed on that load's profile, and `vfq owner discard`
  refused the committed load. A later damage to a file that only 0.1.0 reproduces could not be repaired.
- **Cause:** The owner sent every profile to the earlier program.
- **Fix:** It omits those of a later version, which the earlier program treats like loads without a file.
- **Test:** `earlier_release_gets_only_the_summaries_that_it_can_read`
- **Cost:** The earlier program skips no repeats of such a load. A file that has some gives a mismatch, and then needs a reload
  into an empty data directory.
