# Transfers within the limits never finished on slow links

**Found by:** A model tester of load.

**Symptom:** At 5 Mbit/s, an analyst got no result of 2.9 MB (`stress/analyst_downlink_never_gets_results`) and could not send 1.2
MB (`stress/analyst_uplink_cannot_send_request`). An owner that sent such a result was excluded from other queries
(`stress/large_result_blocks_owner_uplink`).

**Cause:** Only whole frames counted as progress. Hedges doubled each transfer, and pings and small replies waited behind it.

**Fix:** Arriving bytes postpone hedges and timeouts, within bounds. Servers send pongs while a frame arrives. A round request's
timeouts grow with its size. Owners send results in parts of 32 KiB.

**Tests:** `both_ends_notice_a_frame_that_arrives_slowly`,
`arriving_bytes_postpone_a_hedge_by_a_time_that_the_expected_size_bounds`,
`fetch_with_coverage_waits_for_a_retry_whose_bytes_are_arriving`, `other_replies_pass_between_the_parts_of_a_large_result`,
`owner_whose_reply_is_arriving_is_late_but_stalled_only_at_the_transfer_age`.

**Cost:** A new message in protocol `vfq/3`. A coordinator that trickles bytes can delay a query by up to 8 s, and a silent one
delays a request of 2 MiB by 4 s.

**Open:** A late result is also requested through the owner's second coordinator, so 2.9 MB at 5 Mbit/s still ends in exit code 5
(`known_issue_second_coordinator_divides_the_uplink_of_an_owner_with_a_large_result`).

**Failed attempts:** Two prototypes ran once each on the real programs, with `stress/large_result_blocks_owner_uplink`.

- The owner uploads one copy at a time. The query was answered after 9.1 s, instead of exit code 5 after 38 s. But with only the
  lane's first coordinator limited to 1 Mbit/s, the owner was excluded as `stalled`, where it is otherwise included after 5.8 s. That
  exchanges a refusal for an exclusion, which one coordinator can cause.
- A copy waits for the other only if its measured rate would miss the limit of 9 s anyway. The query still ended in exit code 5, after
  36 s. The likely cause is that two copies take 9.4 s, and that buffers make the measured rate too high.
