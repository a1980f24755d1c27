# A coordinator could use up an owner's limits with invented scans

**Found by:** A model developer, who listed it as a known issue.

**Symptom:** After forged tasks in an analyst's name, the owner withheld that analyst's results through every coordinator, and was excluded.

**Cause:** An owner gets no signed request, and all coordinators shared `analyst_scans_per_minute`.

**Not fixed.** Commit `4dab0728` gave one coordinator half of the limit, and the rest only for scans that a second one sent too. A model tester then showed
that with one of two coordinators paused, an analyst's first 8 scans excluded an owner whose limit was 10. An owner sees the same requests from a lone
honest coordinator as from a forger, and its link to a coordinator does not show whether the analyst can use that one. The ordinary fault matters more, so
the change is reverted.

| Other option | Why not |
| --- | --- |
| A whole limit for each coordinator | An analyst's ordinary retries would double a limit that protects privacy |
| A part for each | A call above that part could never be answered |
| Signed requests at the owner | A signature covers all scans of a request, also those that the owner must not see. Checking 300 a second at 4,000 owners would take about 60 cores |

`upload_bytes_per_second` and the owner's time have the same gap. Refusals cost bandwidth too, and a coordinator can cause any number of them. If they
count, they displace results. If they do not, honest traffic above half of the limit exceeds it. A row proof also borrows without a bound. Neither variant was built.

**Tests:** `analyst_has_its_whole_rate_limit_through_one_of_two_coordinators`, `known_issue_forged_task_uses_up_no_limit_of_an_owner` and
`known_issue_forged_task_uses_up_no_bandwidth_of_an_owner`.
