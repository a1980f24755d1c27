# A coordinator's state file cost 95 GB of writes a day

- **Found by:** A model tester, with 1,000 owners
- **Cause:** The state changes continuously, so the coordinator wrote at its limit of 1 MB/s.
- **Fix:** The limit is 100 kB/s, or 8.6 GB a day by calculation. It was not measured again.
- **Test:** `writes_less_than_10_gb_a_day`
- **Cost:** A file above 100 kB lags by 10 seconds for each MB. A disaster that restarts every coordinator can hide that many writes.
