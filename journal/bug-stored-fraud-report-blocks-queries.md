# A fraud report that could not be uploaded failed every later query

- **Found by:** A model tester of the fixes for slow evidence
- **Symptom:** At 128 kbit/s, with a stored proof of 528 kB, each query exited with 5 after 124 s. `1427fc7` had the same fault
  with `--timeout 20`.
- **Cause:** A query waited for the reports of earlier queries, whose timeout had grown beyond the query's own.
- **Fix:** It waits for those for a quarter of its timeout. The report continues, and its proof stays stored until it is logged or
  rejected.
- **Test:** `slow_earlier_report_leaves_the_query_its_time_and_continues`, which covers only the wait
- **Cost:** On such a link, each short process takes that long until the proof is reported or removed from
  `SESSION_FILE.unreported`.
