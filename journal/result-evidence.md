# What an analyst checks, and what remains as evidence

## The problem

An analyst checked a signature and two Merkle paths for each of 4,000 owners. Those were 80% of an answer's bytes, and most of its
72 ms of CPU time. The signatures also served as evidence in fraud proofs and in saved answers, although almost none was ever used so.

## The checks

Each owner now tags its result for the analyst, and the log commits to one digest for each coordinator and scan.
`query_benchmark` makes the client's calls on one thread, with 4,000 owners and 32 coordinators:

| Mean CPU time in ms, 150 statements of seed 4177 | Plan and bind | Authentication | Cells | Log proofs | Finish | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Signatures, from [the earlier entry](analyst-cpu.md) | 1.2 | 54.0 | 5.0 | 4.2 | 1.3 | 65.7 |
| Tags and blocks, two runs | 1.7, 1.9 | 3.5, 3.6 | 7.8, 8.1 | 1.6 | 2.4, 2.8 | 16.9, 17.9 |

An answer has 0.29 MB. The second row is from the `quick` profile, without link-time optimization, on 32 cores at a load average
above 200. The code for cells and for finishing was the same as in the first row and took 1.6 to 2 times as long, so the row overstates.
Tags and cells took 11.3 ms there against a goal of 7, which remains to be measured with a release build on an idle machine.

A block's results are ranges of its body, so no owner costs an allocation. Cells are added up while the log proof is in transit, and
the sum is rebuilt if another entry's result is counted instead.

Every rule has a test with the party that it stops (`vfq-verify/tests/verification`). In the tests of tags, the coordinator
logs what it has altered. Otherwise the block's digest would reject the change, whether or not the tag does.

## One history

Each entry's checkpoint extends the round's, but two of them could lie on branches that split later, and each branch could have another
first result of an owner. A log proof therefore carries the chain of links from the round's checkpoint. Every checkpoint that a chain
passes is a prefix of its end, so an honest round leaves one tip, and only several tips cost a request. A chain of one link is also the
evidence of a fork. A longer one only shows that there is one, and the client then asks for a direct proof.

## Claims

A claim used to include the entry that logged its result root, because whoever obtains a replaced key can sign anything. Result roots
are no longer logged, so the key must be the current one instead. Evidence is verified on any recent state, and only the facts in its
`EvidenceSubject` are checked at its log position.

| Option | Result |
| --- | --- |
| Compare the key while verifying the evidence | A rotation between verification and admission would make monitors reject an honest log |
| New actions with the key | Two more variants in every match, and the old ones stay for replay |
| The key as a flagged extension of `reset_count` | Chosen. Old entries keep their bytes, and challenges get the rule too |

The client fetches an opening only when a row proof differs or is missing, and for random checks. Fetching one with every row proof
would put a request and a signature on the path that sets the p99.

## Saved answers

A tag convinces nobody else, so a file needs either openings or row proofs. Openings expire after 10 s, but `save` must work for 24
hours, and fetching 4,000 of them with every answer would restore the old cost. So a file has only row proofs, and saving always
proves. The options that used to save without proofs still work, and now take longer. A file can no longer show what an excluded
liar had claimed: that is in the log's fraud proof.

The reference verifier lost its rounds, consistency proofs and the rule for row proofs, since every saved owner is proved. Its plain
version of that rule is the only independent check of the fast one, so it stays as a test.

## The row-proof task

The task polled every owner each 50 ms, and its rules could be tested only through sockets or one owner at a time. It is now a machine
with named timers. Three rules changed:

- A request is cancelled as soon as none of its tasks needs it, so the loser of a hedge leaves the owner's queue.
- A batch is verified when it is complete, has 64 proofs or is 250 ms old. Each batch has a fixed cost of 10 to 20 ms, and an answer
  with 12 proofs used to pay that 3 to 6 times.
- A batch of queries waits for its owners without any estimate of whether it will finish. The query's timeout bounds it.

Proofs start when the contributions are logged. Starting them from unlogged blocks would gain the time of one seal, but evaluates every
answer twice, and an owner's share can change with each late block. It was not built.
