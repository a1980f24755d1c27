# What the verifier links

## Problem

An analyst must trust every line that verification links. At `bda02ec`, `vfq-core` had 38 public modules and 15,318 lines
without tests (`scripts/count-lines bda02ec`). They included the default views, cost estimates, row batches and the registry's
admission rules. A comment said which files a reviewer could skip, and nothing enforced it.

## Decisions

| Code | Choice | Why |
| --- | --- | --- |
| Default views, estimates, disclosure checks | `vfq-catalog` | They need only the schema, and no verified result depends on them |
| Row batches | `vfq-rows` | The verifier sees cells, never rows |
| Admission rules, authentication of writes | `vfq-replica` | See below |
| Tree encoders, the log's in-memory tree and its proofs | The feature `builders` of `vfq-core` | Another crate would need about 25 private constants and functions of the decoders |
| Audit, reports | `vfq-audit`, `vfq-report` | They use a session, and a session uses neither |

The rules were methods of `RegistryState`, which also held the recent requests and the open rounds. A state built from deltas
had those fields empty, so a client could ask it whether a round was open and always get no. An extension trait would have kept
that flaw. Now `Replica` wraps the state and owns those fields. The cost is that the state's setters are public. A verified state
gives out only shared references, so they cannot change one.

The lint stage builds `vfq-verify` alone. That showed one wrong guess at once: building an update looked like a server's job, but a
session is saved as an update.

The prover of row proofs is still in the crate of their verifier, and it is the largest part that verification links without
using. The encoder of a row scan's cells is also still in `vfq-core`.

## Hedged requests

The client, the registry client and the owner each had a loop over concurrent attempts with its own timers. They differ in which
peer comes next and which error is final, so one loop with a policy trait would have left each timer in its policy.
`HedgedAttempts` instead owns the attempts and both timers, and reports events. A failed attempt does not restart the hedge
timer: otherwise coordinators that fail just before each hedge could keep a client from ever widening its search.

Requests for row proofs do not use it. One such request serves many owners, each of which is hedged by itself.
