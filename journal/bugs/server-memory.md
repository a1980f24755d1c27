# Servers' memory grew under load

**Found by:** A model tester of load.

**Symptom:** A registry node rose from 40 MB to 140 MB in ten minutes. One statement took 0.6 GB at each coordinator.

**Cause:** No leak was found. With 500 owners and 25 minutes of load, including three overloads, the leader rose from 56 MB to a
peak of 137 MB after 13 minutes, and ended between 104 and 114 MB. A node keeps up to two intervals of 16 MiB of its Raft log, and
the rounds of the last 10 s.

A coordinator holds each result until its readers have it. Two statements with over a million groups at 60 owners added 66 MB to
each, which is 0.55 GB at 500 owners. `MAX_RESULT_MEMORY_BYTES` bounds the results at 1 GiB; no run reached that.

**Fix:** None. The manual now lists the coordinator's limit.
