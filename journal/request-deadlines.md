# One deadline for a request, and cheap refusals

## Problem

The leader queued a request for up to 9.5 s, but its coordinator gave up after 5 s, and the client then signed a second one. A
coordinator learned of a refusal only by submitting the request every 250 ms, and a busy one skipped that. Each copy, repeat and
refusal cost the leader a signature check: about half of its time under overload. Each copy also cost a coordinator a search of all
open rounds, a tenth of its time, and every wait of 250 ms made it follow a further registry node.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How does a late refusal arrive? | The leader holds the call; it streams a second response; it names a deadline | The deadline, at which the coordinator asks once more. A held call looks like a paused leader after 500 ms, and a stream doubles the leader's messages |
| Whose deadline? | The client's, passed on; the leader's | The leader's. One coordinator could pass on a timeout of 0, unless the signed format changed |
| How does a refusal avoid the signature? | Check it after admission, on the consensus thread; let coordinators refuse | Coordinators refuse for 25 ms after `QueueFull`. Invalid signatures would otherwise occupy the consensus thread |
| A wait of at most 500 ms for all? | | No. It would refuse batches, and the backlog of an election |

## Figures

`experiments/overload/run.py`: 200 owners, 4 coordinators, 200 sessions, the simulated WAN, no row proofs, and 12 cores of a machine
whose load average was over 100. Each row is one run, of 8 s at 1,000 and 8 s at 2,000 statements a second between two times at 200. Cells
are for the second 4 s of each rate. "After" also has the changes to lanes and rounds of the same hour, and the changes above were not measured apart.

| On one core | | Answered of 1,000/s | Of 2,000/s | Their p99 at 2,000/s | Refusals' p99 at 1,000 and 2,000/s | Leader's CPU |
| --- | --- | --- | --- | --- | --- | --- |
| Coordinators | `8be4733d` | 569 | 820, after 596 | 3,599 ms | 763, 2,136 ms | 9.2 s |
| | After | 757 | 832, after 801 | 1,016 ms | 597, 340 ms | 7.0 s |
| Owners | `8be4733d` | 440 | 498 | 1,125 ms | 203, 361 ms | 11.1 s |
| | After | 465 | 520 | 1,019 ms | 132, 286 ms | 6.1 s |

No statement failed in any run, and latency was normal 4 s after the load. In the first 4 s of an overload, refusals' p99 was 1.2 to 2 s.
With batches of 300 statements and 443 statements a second in all, near the owners' capacity, all 10,640 were answered before and after.
No run made the leader the bottleneck: at 2,500 a second the generators saturated first, and both commits answered everything, up to 14 s late.

## What failed

- **A capacity of 0.5 s of estimated cost alone,** meant for elections. With cheap statements, thousands queued before the overload was
  recognized, and refusals took 5 s. The queue now also has a limit on the number of requests.
- **Waiting 2.5 s before three analysts' backlog counts as overload.** Batches and excess load look alike at the leader, and the
  longer start left goodput at 65% in the simulation's measured interval. Two analysts now get 2 s, and three 1 s.
- **Refusing by the whole wait.** At full utilization, three batches got 191 single statements refused. A single one now counts only
  the analysts with a lasting backlog.
- **Letting an analyst queue a whole window while others are refused.** It is served at a third of the rate, and waited 1.2 s. Half a
  window left goodput at 88% in `overload_is_refused_quickly_even_if_most_owners_keep_up`. The chosen 83% is tuned on that test, whose
  margin is thin (454 answers against 450), because the initial window is several times too large there and its backlog lasts 8 s.

## What remains

Three or more batches that saturate the network for over a second lose statements, because each refusal frees the session's next one.
Joining at normal load is the round trip, the wait for the round and its commit. This path holds no other wait.
