# A simulated cluster refused a load that `d04b6dd` sustains

- **Found by:** A model developer, who measured [the cost of the fixes](../cost-of-fixes.md) at a higher rate than before
- **Symptom:** With 1,000 simulated owners and 100 queries a second, 55 to 65% were answered, at a median of over 3 s. `d04b6dd`
  answers all at a median of 139 ms.
- **Cause:** Since [the fix for slow disks](slow-disk-excludes-owner.md), a reply blocks its thread until another has written the
  query log. An owner in its own process waits alone. A simulated host runs about 30 owners on each thread, so their waits added up.
- **Fix:** At first, the replies of simulated owners did not wait. [The wait is now asynchronous](query-log-blocks-runtime.md),
  and they wait like any other owner.
- **Test:** Only that benchmark shows the loss of throughput. That entry has the test of its cause.
- **Cost:** See that entry.
