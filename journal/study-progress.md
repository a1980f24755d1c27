# The progress of a study

## Problem

Testers stalled a study for good in five ways: a batch that took an owner over 5 s, a rate limit, an upload limit, a certifier's key
rotation and an expired period. All had one cause. The unit of progress was a batch of 64 statements for all owners, which was either
repeated whole or kept for good.

## Decision

The unit is one owner's result for one scan. A query at a pin asks only for those that it lacks. A study stores them, and discards
one only if it can no longer be attested. A change of the pin's owners, a divided batch and a resumed run all just run the batch's
query again, which starts from the stored results.

How many scans an owner gets at once is a window, as in TCP. It halves after any round that lacks one of the owner's results, whatever
the reason, and grows by what the owner delivers.

## Options

| Option | Why not |
| --- | --- |
| Size batches by the estimated cost | Owners publish neither their limits nor their speed |
| Halve a batch that fails | It asks every other owner again. And the leader merges 32 concurrent batches into one lane, so even batches of one statement can exceed 5 s. So the window belongs to the session |
| A certifier attests again after its rotation | It has deleted the settled owners' files, and the ledger would need keys. Asking again also covers revoked certifiers |
| Ask again for all that precedes a certifier's key | It discards results that the new key is about to attest, so frequent rotations would starve a study. A result is lost only once the log has three attestations that do not certify it |
| Ask again for what is uncertified at the timeout | Runs with a timeout below one period would never finish |
| Store partial batches in `pending.vfq` | That file verifies as an answer, needs the network for its proofs, and has no time for each round, which expiry needs |
| Keep the timeout for each batch | Under a limit of 60 scans a minute, 32 batches need 34 minutes before the first one ends |

A slow link is the same problem for one result, which cannot be divided. After a round that ends while its frame is arriving, the next
round's timers stand still during transfers, for 15 s and then twice as long each time. Without a bound, one coordinator could hold a
round open by trickling bytes. The coordinator also had to change: the log proof waited behind its blocks, which ended the subscription after 10 s.

## Measurements

Each run had separate processes on one heavily loaded machine: five owners, one of them limited to 500 scans a minute, two coordinators and five
certifiers. At random, one of those was killed, paused or given a new key. Each study had 720 statements, ended in its first run, and had DuckDB's values.

| Largest owner | Cohorts | Period | Faults | Time |
| --- | --- | --- | --- | --- |
| 300,000 rows, two seeds | 20 | 15 s | 16 | Under 240 s, with the setup |
| 8 million | 4 | 15 s | One every 12 s or so, for 400 s | 608 s, with the setup |
| 50 million | 2 | 120 s | 19, none at that owner | 824 s, mostly its two row proofs |

The first attempt stalled, for a sixth cause: an owner declined some of a batch's row proofs for its backlog, and the client then cancelled the others.
Eight busy pins had a second cause too, [in the leader](bugs/pins-wait-for-minutes.md).

With 30 owners and killed certifiers and coordinators, an owner with one false record was suspended, and the Certified count was true in both runs.
Without faults, 2,000 statements at 200 owners took 24 s against 27 s before, with equal processor time. The file had 4.2 MB against 3.8 MB. That is one run each.

## What remains

- Row proofs are stored only with their whole batch.
- One scan that exceeds an owner's 5 s, or the burst of its upload limit, fails as it does alone.
- A row proof starts again after its owner restarts, or a coordinator is replaced. One that takes over 900 s needs a longer `--timeout`.
- Coordinators count the wait of a row proof for its pin's turn as a delay of the owner.
- A waived result is asked for again only once its period has expired.
