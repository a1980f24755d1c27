# Two or three coordinators for each owner

## The problem

With two coordinators, no single fault excludes an owner. Would a third be worth its connections?

## Measurement

`measure_exclusions_under_double_faults` in [the simulation](query-path-simulation.md) runs 400 owners with round trips of 40 ms,
and 40 queries with a threshold of 95% during the first 4 s of the faults. For three, apply `experiments/third-coordinator/three.patch`.

```text
cargo test --all-features --test simulation measure_exclusions -- --ignored --nocapture
```

Each cell has the answered queries, the share of healthy owners that answers and refusals list as excluded, and the p50.

| Faults | Two of 4 | Three of 4 | Two of 16 | Three of 16 |
| --- | --- | --- | --- | --- |
| None | 40, 0%, 104 ms | 40, 0%, 103 ms | 40, 0%, 104 ms | 40, 0%, 104 ms |
| One crash | 40, 0%, 104 ms | 40, 0%, 103 ms | 40, 0%, 105 ms | 40, 0%, 104 ms |
| Two crashes | 0, 0%, 3.8 s | 40, 0%, 104 ms | 0, 0%, 3.8 s | 40, 0%, 104 ms |
| Two pauses | 0, 0%, 4.8 s | 40, 0%, 302 ms | 0, 0%, 5.1 s | 40, 0%, 120 ms |
| A crash, and another lists every owner as offline | 0, 13%, 5.4 s | 40, 0%, 417 ms | 40, 0.25%, 412 ms | 40, 0%, 406 ms |
| A crash, and 5% of the primary links lost | 40, 1%, 196 ms | 40, 0%, 171 ms | 40, 0.5%, 196 ms | 40, 0%, 171 ms |
| Owners' connections | 800 | 1,200 | 800 | 1,200 |

The simulation charges no processor time. With three, both other coordinators ask a failed primary's owners.

## Choice

Two. The third gains nothing without a fault or under any single one, which is what the product promises to survive. It costs half as
many connections again, 12,000 for 4,000 owners, with their pings, buffers and handshakes after a restart. Each owner's cells can also
pass through one more party.

The price is larger than expected. I had guessed that two failed coordinators of 16 exclude the 0.8% of owners that they share. Instead
every query fails as unavailable, because a client excludes no owner of which no coordinator has reported anything. A network that must
survive two failed coordinators needs the third, and the patch shows that the machines need no other change. The assignment decides
which entries are admitted, so that would be a new format version.
