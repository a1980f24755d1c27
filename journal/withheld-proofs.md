# Owners that withhold row proofs

An owner with true claims could answer every challenge and ignore every analyst. It stayed active, so each query that needed
its proof waited for the client's timeout of 15 s or more. [The protocol](../docs/protocol.md#owners-that-withhold-row-proofs)
states the rules that now prevent this.

## Who remembers

| Option | Verdict |
| --- | --- |
| The session | Helps no one-shot query and no other analyst |
| The registry, after several answered challenges | Any analyst can cause those, so it could get an honest owner excluded |
| The owner's two coordinators (chosen) | They see the delay themselves, and together they can already exclude the owner. The client needs no new message |

## What they measure

These options were rejected by argument, before they were built.

| Measure | Flaw |
| --- | --- |
| A deadline for each task | A burst makes an honest owner miss it, and a dishonest one replies just before it |
| Busy time, less a credit for each proof | An allied analyst earns the owner unlimited credit with costly tasks, since a coordinator verifies no proof |
| Waiting time divided by the number of waiting analysts | With 20 analysts, every client times out before any task is due |
| The time since an analyst's last proof | The owner ignores every tenth task for free |
| Any one analyst's missed deadline | The cost estimate is up to 40 times too low for some scans, and the analyst chooses the scan |
| Background probes during a refusal | The owner recognizes a repeated task and answers it. An honest owner that is slow at that scan would never recover |

So only the oldest tasks of two analysts are timed, all lateness draws on one budget, and a penalty spreads to other analysts
only as far as two have seen it. After a refusal the budget is empty, so the next query is the probe, and waits only for its deadline.
A unit test simulates ten analysts for an hour. For delays of 1 to 1,000 s, they wait under two minutes beyond deadlines in all.

No rule can tell a dishonest owner that meets every deadline from a slow honest one.

At first, the proofs of saved answers had the same deadline. They run at a low scheduling priority, and on a machine with eight times
as many runnable threads as cores, a test's honest owner missed it. Their deadline is now the client's timeout.
