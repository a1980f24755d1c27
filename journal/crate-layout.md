# The layout of the code

## What the verifier links

An analyst must trust every line that verification links. At `bda02ec`, `vfq-core` had 38 public modules and 15,318 lines
without tests (`scripts/count-lines bda02ec`). They included the default views, cost estimates, row batches and the registry's
admission rules. A comment said which files a reviewer could skip, and nothing enforced it.

### Decisions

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

The prover of row proofs stayed in the crate of their verifier, and later moved behind its feature `prover`. The encoder of a row
scan's cells is still in `vfq-core`.

## Hedged requests

The client, the registry client and the owner each had a loop over concurrent attempts with its own timers. They differ in which
peer comes next and which error is final, so one loop with a policy trait would have left each timer in its policy.
`HedgedAttempts` instead owns the attempts and both timers, and reports events. A failed attempt does not restart the hedge
timer: otherwise coordinators that fail just before each hedge could keep a client from ever widening its search.

Requests for row proofs do not use it. One such request serves many owners, each of which is hedged by itself.

## A new reader's trace

A model that had not seen the code followed one query and one load, starting from the README and `docs/architecture.md`. It read
the two commands and the client's query loop whole, and the later steps by their module headers and function names.

| Hard to follow | Change |
| --- | --- |
| The architecture page named steps and crates, but no files. A query passes through four programs, and each hop is a socket, where a search for callers ends | A reading order in `vfq-client/src/lib.rs` |
| At a coordinator, a request does not lead to its round. That starts from the leader's proposal | Stated in the coordinator's `lib.rs` |
| At an owner, a stored load does not lead to its root. It notifies the publisher's task | The owner's `lib.rs` names the module of each step |
| Rounds entered the owner through a `Prover` in `link_prover.rs`, which proved nothing | `LaneService`, in `link_service.rs` |
| `run_query` repeats its attempt for four reasons, spread over 90 lines | Its comment lists them |
| The table of terms lacked *lane* and *segment* | Added |
| `scripts/count-lines` counted a directory that had been renamed, so the verifier's steps lacked 1,300 lines | They now add up to the total |
| The client has `rounds/`, `query/` and two `machine/` directories, and many files add methods to `Session` | Only explained |
| `docs/protocol.md` is about coordinators, and the protocol is in `docs/rounds.md` | None |

Every source file has a header, and those were enough to choose a file once the crate was known.

## Sizes against their targets

| Measure | `abfe360` | Now | Target |
| --- | --- | --- | --- |
| Lines of Rust under `src/`, without test files | 133,200 | 167,400 | 143,000: **missed** |
| The same without inline tests, the simulator, the fuzz targets and the reference verifier | 109,900 | 139,300 | |
| Import cycles, as counted below | 35 | 10 | 10 |
| Source files of over 500 lines | 11 | 7 | |
| Crates that branch on the network's format, outside tests | 9 | 5 | 1: **missed** |
| Lines that verification links, without the prover and `unsafe` | | 28,000 | An afternoon: **missed** |
| The reference verifier, which checks the same saved answers | 3,800 | 4,600 | |
| Uses of the client's `Unavailable(String)` | 24 | 25 | Fields: **missed** |
| Words of the README | 3,264 | 838 | 900 |
| Words in `docs/` | 40,000 | 46,200 | 35,000: **missed** |

The design review counted 132,000 lines without test files. No method that was tried reproduced the 143,000 from which the target
comes. The new features outweigh the removed views: certificates and certifiers add 6,100 lines, row proofs 4,500, the registry 3,400
and SQL 3,300.

**Cycles.** The review counted 36 and gave no method. The nearest match was the number of groups of files in which each imports all
others, directly or not. It ignores test files and imports between a module and its descendants, and does not follow re-exports. That count
had risen to 39. Moving a shared type or constant to the lower file, or to a file of its own, removed 30, while other work added one. Stricter counts remain high:

| Count | `abfe360` | Before the moves | After |
| --- | --- | --- | --- |
| Groups | 35 | 39 | 10 |
| Groups, following re-exports | 42 | 47 | 23 |
| Pairs that import each other | 57 | 64 | 30 |
| Pairs, following re-exports | 77 | 98 | 67 |

The largest groups are the SQL parser (12 files, since its grammar is recursive), the owner's `Context` (10) and the index's
evaluation (6). No check keeps these counts down.

**Terms.** A *seal* is a log entry, and an owner *encodes* a segment. The registry's `Replica` is now `RaftReplica`, and the client's
`Snapshot` is `TimedState`. *Lane* keeps two meanings, since it is the standard word in SIMD kernels, which never see a round.

**Plumbing.** The custom cipher went with the challenges. Ingest's spool of a pipe still uses a keystream from BLAKE3, with a key that
never leaves the process. `h2` was not tried, and `vfq-net` still multiplexes by itself.

**The manual.** A comparison of all sentences between pages found almost no repetition: the closest pairs are format definitions and
one-line summaries with a link. A search for diary phrases in the manual and the comments found none. Reaching the target would mean
deleting rules, or not counting the specifications, which have about 16,500 words. Outside the upgrade guide and the benchmarks, only the
changelog's headings and upgrade steps, and the names of fixtures, name commits.

**Copied code.** 41 pairs of places share six or more identical lines. The long ones are deliberate: the reference verifier and
the readers of earlier formats must not change with the code that they resemble. Most others are tests, or signatures of trait methods.
