# An owner that stalled after a late reply delayed every query by 1.5 s

**Found by:** A model engineer, in traces of the slowest answers, after [a comparison](../cost-of-fixes.md#the-fixes-after-42ba8e10) had shown a slower tail.

**Symptom:** With 1,000 owners on a busy machine, one stall held 170 of 2,618 queries, for 944 ms on average.

**Cause:** A reply while the next request was due counted as progress until the owner was stalled, 1.5 s later. The coordinator listed it as
evaluating for that time, instead of overdue. The busier the machine, the more replies are late.

**Fix:** A reply is progress for 300 ms. A working owner sends its next reply or a report within 100 ms.

**Tests:** `reply_is_progress_on_the_overdue_requests_behind_it_for_300_ms`.

**Cost:** An owner that is silent for over 300 ms after a late reply gets only the grace period, like any other silent owner.
