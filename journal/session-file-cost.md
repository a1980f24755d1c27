# The session file, and the analyst's remaining costs

## Problem

`vfq bench` had no session file, so its figures omitted two costs that follow an answer's last byte. Each stored checkpoint took four syncs and two renames, and a
query stores two. And if another query or a sync had stored a checkpoint meanwhile, the query waited a round trip for a consistency proof. In the realistic
workload at 300 statements a second, 28% start within 250 ms of another of their session.

## Options

| For | Option | Verdict |
| --- | --- | --- |
| Writes | Overwrite both copies in place, one after the other | Chosen. A copy takes 0.12 ms instead of 0.62 on a VM's disk (100 writes each, without the product). The format is unchanged. Readers take the lock and the later copy, and repair the other |
| | Sync only one copy before the answer | A power loss and one damaged file would take the session backwards |
| The round trip | Store the checkpoint, and compare it later | Two answers on different branches would both be returned, which is a weaker promise |
| | Each coordinator links a log proof to the last one that it sent | The stored checkpoint is usually another coordinator's |
| | Each log proof carries the leaves since the last | Sixteen copies of the same hashes |
| | One coordinator streams the leaf hashes while operations overlap | Chosen. The client builds the same proof that it would request, so it trusts nothing new. Separate processes still need the request |

The benchmark now gives each session a file. With 200 owners, the simulated WAN, 1,341 realistic statements in 10 s and no row proofs, two alternating runs on a busy machine gave these
times in ms. The machine's load explains differences of 30 ms between runs, so the last column compares statements within a run: the 153 that start within 150 ms of another of their session, and the others.

| Variant | p50 | p99 | Extra mean time of overlapping statements |
| --- | --- | --- | --- |
| No session file | 159, 187 | 336, 344 | -2, 14 |
| Renames, with all sessions on one busy disk | 1,057, 943 | 3,329, 3,789 | 196, 118 |
| In place | 165, 148 | 320, 315 | 35, 34 |
| In place, with leaf hashes | 177, 204 | 294, 379 | 6, 10 |

Both runs with leaf hashes had a higher p50 than those without. Two runs cannot separate that from the load.

## The command line

A count on 1,000 owners, with the owners' WAN but none for the analyst, in a build for tests on a busy machine (medians of 15 to 25):

| Interface | Total, ms | Added to the query |
| --- | --- | --- |
| `vfq bench`, whose link adds 40 ms | 133 | |
| Python | 95 | 1.0 |
| The proxy | 98 | 1.0 |
| `vfq query` | 238 | 150 |

Python and the proxy keep a session, and `vfq query` opens one. In one traced run, about 100 ms passed between reading the stored state and finishing the sync, and 18 ms went to rewriting the state. A command now rewrites it only once it is 10 s old.
The table is after that change, whose gain was not measured by itself.

**The sync remains the largest gap.** It waits for a batch of nonces and a seal, for up to 150 ms by the timers. On a WAN, the connection adds three round trips and the sync one. A round is fresh by itself, so a
command could start from a state without a nonce. That was not built: planning errors, pins, statements that ask no owner and a stale coordinator would each need a second attempt after a real sync.

## The analyst's processor

A profile of `vfq bench` on 1,000 owners and 16 coordinators, at 17 statements a second from 60 sessions, before the client's assessment of reports became incremental:

| Work | Share of the process, % |
| --- | --- |
| Reading row proofs | 18.5 |
| Links, with TLS and the simulated WAN | 11.0 |
| State updates, with their checkpoints | 7.4 |
| Decoding and adding cells | 5.1 |
| Checkpoints' signatures | 4.4 |
| Writing the session file | 3.4 |
| Evaluating tables and the rule for row proofs | 3.3 |
| Parsing SQL, twice for each statement | 2.6 |
| Tags | 1.9 |

Nothing dominates, and **the targets of 10 ms and 400 kB at full size are not met by these changes.** Both figures grow with a lane's entries, each of which brings a log proof and usually a checkpoint with four signatures.
The next steps would be to skip the key set's signature, to verify only the checkpoints that no link shows to be a prefix of another, and to replace the links by leaf hashes.
A table in which any cell may need a row proof also decodes all cells a second time after its last byte.
