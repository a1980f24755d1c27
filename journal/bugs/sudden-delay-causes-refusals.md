# A sudden delay causes refusals

**Found by** a model reviewer, in the model of `round_tests.rs`.

**Symptom.** At 30% of the capacity, a delay of every lane by 700 ms got 2,222 of 3,000 statements refused.

**Cause.** The window took all latency above its minimum for a queue. The allowance covered 500 ms, and two late lanes kept a third from starting.

**Fix.** A queue grows lane by lane, so a jump from a normal latency by a whole permitted one has another cause. It now adds to the base latency, up to 2 s, until a lane is faster.
A lower capacity can cause such a jump too, so it decays while requests wait. This replaces the [earlier rule for jumps](../round-length.md#a-sudden-delay).

That exposed a second fault. A late lane shrank the window from its nominal size, which was four times its load, so a true overload took 5 s to reach any refusal.
It now shrinks from at most twice the cost in flight. The three cases of `overload_is_refused_quickly_even_if_most_owners_keep_up` answered 436, 454 and 560 statements without that, and 507, 463 and 568 with it.

**Tests.** `sudden_delay_of_up_to_a_second_causes_no_refusal` and `pause_before_an_overload_leaves_no_longer_queue`.

**What remains.** A random delay of 0 to 500 ms can begin without a jump. At two of three times of onset, about 1,700 statements are then refused. These attempts failed:

| Attempt | Result |
| --- | --- |
| A jump also counts while requests wait | 460 are refused, and three analysts' floods get others refused |
| A jump also counts from a high latency, or if the cost in flight does not explain it | Large rounds make such jumps, and 1.5 times the capacity caused no refusal |
| The delay falls slowly | No change |
| Any excess over the base latency counts as a jump | No change, and true overload builds a longer queue |

**Cost.** After a sudden loss of capacity, admitted statements can wait up to 2 s longer, for up to 12 s.
