# A coordinator aborted on an overdue time in the future

**Found by:** A model engineer, by reading. One of 16 coordinators had just aborted at full size with `overflow when subtracting durations`, without a backtrace.

**Symptom:** The process ends while an owner is late on a costly lane.

**Cause:** An owner counts as overdue from the end of its oldest lane's estimate. An estimate that ends within 10 ms explains no delay, so a
status in that interval subtracted a later time from the present.

**Fix:** The overdue time is at most the present.

**Tests:** `owner_is_never_overdue_since_a_future_time`.

**Cost:** None.
