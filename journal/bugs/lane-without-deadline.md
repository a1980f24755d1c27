# One statement kept every owner busy long after its query had ended

**Found by:** A model tester of load.

**Symptom:** `stress/misestimated_scans_block_all_queries` took every owner offline for about 50 s, loads included.
`stress/costly_query_blocks_slow_lane` made them `stalled` for other analysts.

**Cause:** Only an estimate bounded a lane. The fast lane ran on the connection's task, and neither lane had a deadline.

**Fix:** The row index checks a deadline. A lane ends 5 s after its arrival, and a fast lane leaves the connection's task after
200 ms.

**Tests:** `a_lane_is_cancelled_once_no_coordinator_waits_for_it`, `slow_evaluation_in_the_fast_lane_blocks_no_other_request`.

**Cost:** A fast lane that takes over 200 ms is evaluated twice. While a costly statement runs, the other scans of its lane still
fail with it.
