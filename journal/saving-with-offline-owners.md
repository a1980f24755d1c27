# Saving an answer while owners come and go

## Problem

Saving an answer that is on screen needs a row proof from each included owner. The save asked once, and failed if any was offline.
With 2% of 4,000 owners offline at any time, some always are. A model tester saw 3 of 3 saves and 38 retries fail, because each
retry began without proofs.

## Options

| Option | Verdict |
| --- | --- |
| Exclude the offline owners | Changes the values that the analyst has seen |
| Cache proofs in the session | Needs a size limit and an eviction rule. Python also saves through a new session once the first is closed |
| **Keep them in the answer, and ask again each second until the timeout** | Chosen. The proofs live exactly as long as they are useful |

The statements of a group share the kept proofs, since Python selects a statement anew for each save. A proof is kept when it is
verified, so a cancelled save loses none.

Only an owner that is offline, unreachable or overloaded is awaited. One that refuses is challenged and fails the save at once, as
before.

## Wrong guess

The first plan reused the query's loop, which excludes an owner without a proof and applies the rule again. An exclusion can move
a quantile and change what the others must prove, which is wrong here. The save has its own loop.
