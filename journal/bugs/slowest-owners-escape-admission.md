# The slowest owners escape admission

**Found by** a model developer, at 1,000 statements a second with 4,000 owners.

**Symptom.** For the first 15 s of the overload, the leader admitted about 900 statements a second, and their median latency was 8 s on every generator. Then 0.12% of the healthy owners were
excluded, 15 statements failed, and refusals took 10 s, because they hit second attempts.

**Cause.** A lane left the leader's window with nine tenths of its owners. Answers wait for the rest too, and nothing bounded their backlog. That this was the cause at full size is an inference from the latencies.
The simulation shows the same exclusions with 3 slow owners of 40.

**Fix.** An entry is late if it adds owners more than 0.75 s after the lane has left the window. Once that lag has grown by 0.75 s more, it limits the cost in flight for a second, in proportion to that lag. One coordinator could delay its entries, so the limit needs
an eighth of them, and at least two.

The first version limited any lag above 1.5 s. A model tester showed that two of 40 owners with a round trip of 1.8 s then got half of all statements refused.
So did two that shared 100 kbit/s, and two dishonest ones could have done that to 4,000. A limit now also needs three late owners, and 1% of the lane's.

**Tests.** `overload_of_a_tenth_of_the_owners_is_refused` and `distant_owners_cause_no_refusal`.

**Cost.** A few overloaded owners now get queries refused that do not ask them. A hundredth of the owners can do that on purpose. Fewer overloaded owners cause no refusal, and are awaited or excluded as before.
