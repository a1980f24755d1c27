# A coordinator could use up an owner's limits with invented scans

**Found by:** A model developer, who listed it as a known issue.

**Symptom:** After forged tasks in an analyst's name, the owner withheld that analyst's results through every coordinator, and was excluded.

**Cause:** An owner gets no signed request, and all coordinators shared `analyst_scans_per_minute`.

**Fix:** One coordinator has half of the limit, rounded up. The rest needs the same scans from a second one, which clients ask after any
refusal. The total stays exact. While only one is connected, it has the whole limit.

| Other option | Why not |
| --- | --- |
| A whole limit for each coordinator | An analyst's ordinary retries would double a limit that protects privacy |
| A part for each | A call above that part could never be answered |
| Signed requests at the owner | A signature covers all scans of a request, also those that the owner must not see. Checking 300 a second at 4,000 owners would take about 60 cores |

**Not fixed:** `upload_bytes_per_second`, and the owner's time. Refusals cost bandwidth too, and a coordinator can cause any number of them. If they
count, they displace results. If they do not, honest traffic above half of the limit exceeds it. A row proof also borrows without a bound. Neither variant was
built. A coordinator that drops a request can still have a call above half of the rate limit refused.

**Tests:** `forged_tasks_leave_half_of_the_rate_limit_to_the_other_coordinators`,
`one_coordinator_has_half_of_the_limit_and_two_that_agree_have_all_of_it` and `known_issue_forged_task_uses_up_no_bandwidth_of_an_owner`.

**Cost:** Beyond half of the limit, a query takes a retry, or a second round if its scan is shared. Owners without the limit pay nothing.
