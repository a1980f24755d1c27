# Why some gaps of the trust model stay open

Model developers checked these by reading. A fix was built only where a section says so.

## Another analyst can remove owners from a saved answer

No fix is possible. An owner can be unreachable from one analyst alone, and nobody else can sign that fact. So a file that excludes
it must verify on its author's word, and the edited file has only contributions that its new author could have received. Binding
the file to the analyst who asked changes nothing, since the editor can ask the same statement and discard the same replies. The file
names its author and lists the owner.

## A table that takes 10 s has no fresh answer

No fix is possible while owners append. The table depends on contributions at a checkpoint, so it ends at least its computation's time
after that checkpoint. Stopping the freshness clock during the computation would answer, but with a checkpoint that breaks the promise
of 10 s. A later checkpoint cannot replace it, because 70 roots a second have changed. Faster evaluation only moves the limit. A pin's
roots do not change, so its answer takes a fresh checkpoint after the computation, and the error now suggests that.

## A monitor cannot check a challenge

The evidence is the scan and the owner's cells. A monitor reads only the log, which must not hold either, or any analyst could
publish any cells. A fix needs a zero-knowledge proof of signatures, Merkle paths and the encryption, which the row proofs'
system cannot express. Having followers check the evidence is possible, and would take a majority instead of the leader to forge a
challenge. It needs up to 64 MiB replicated outside the log, and would still not convince a monitor.

So no fix is possible in the current log format. A forger can encrypt any task and hash any cells, and the entry then differs from a
justified one only in a ciphertext and a salted digest. A monitor that could tell them apart would have broken one of the two.

## Challenges have no forward secrecy

An owner must be able to answer with only its key file and its rows, as after a lost disk. Whoever later has that key file and the
permanent log has the same inputs, and so can decrypt too. No fix is possible while both hold. Separate encryption keys, which the
owner logs and erases, would need a new log format. Losing one would then have to end its challenges, which lets a liar end them too,
or exclude an honest owner until the steward acts.

## A claim with a very long code list cannot be challenged

Admitting the challenge is worse: the honest answer may exceed the transport's limit, so any analyst could exclude an honest owner
for good. A higher limit only moves the boundary, and [a proof in several writes](audit.md) was rejected. A claim with many cells is
[challenged in part](bugs/many-cells-evade-challenge.md), but a total over a long code list has no part that the owner has claimed.
A complete fix is possible, and was not built: the leader would verify an answer as a stream, and keep its progress through a change
of leader.

Two smaller changes were tried for two sums by sex over 20,000 codes at 50 million rows, whose bound is 379 MiB. Neither was kept.

| Change | Result |
| --- | --- |
| Prove half of the code list | An honest owner's real proof of the half is rejected, because its cells are not the claimed ones. The owner would be excluded for good |
| Raise the limit to 384 MiB | The known issue's test passes, with a proving time of 8,378 s. But the transport admits 68 MiB of evidence, and a leader holds it in memory, so every registry node would need the higher limit first. The bound for 32,000 codes is 1,282 MiB |

The bound is loose for the rows that were measured. For a segment of 4,194,304 rows it is 31.4 MiB. A real proof had 1.7 MiB with 100,000
possible codes, and 3.2 MiB with 9 million, which projects to 21 and 39 MiB at 50 million rows. But the registry cannot see the rows, so
a lower bound needs an argument for all of them, and an error in it lets any analyst exclude an honest owner. None was found. The bound
also determines the proving time that the leader recomputes, so clients and leaders of different releases would disagree on challenges.
At 200 million rows, the bound exceeds the limit for 100 codes (183 MiB).

## One coordinator can hide owners while the other is late

A false `offline` beside a late coordinator gives the client the same messages as a true one beside a paused coordinator. The second
case must be answered, because one failed coordinator may fail no query, and some owner is always offline. Both possible changes were
built, measured with the two mock coordinators of the client's tests, and undone.

| Change | Result |
| --- | --- |
| Exit with 5 unless both coordinators report the owner | The known issue's test passes. `one_faulty_coordinator_causes_no_false_exclusion` and `invalid_proof_blocks_no_answer_while_the_other_coordinator_drops_replies` fail with exit code 5 |
| Wait 5 s instead of 1 s for the other coordinator | The known issue's test still fails. With one silent coordinator and one offline owner, the median of 600 queries at 30 a second rises from 1.0 to 10.6 s on 3 cores, because they queue |

A third coordinator for each owner would allow a vote. It is a new assignment and protocol, and was not built.

## An owner that colludes with a coordinator delays queries

One coordinator reports that the owner has failed, and the other that it is working. Either the second colludes with the owner, or
the first lies or has lost its link, while an honest owner works through its queue. The client receives the same messages until the
proof arrives. If it waits for a time T, colluders can deliver each proof just before T. If T is below an honest owner's time, one
coordinator can exclude that owner. Remembering earlier failures does not help, since colluders that deliver late never fail. So the
delay can be removed only by allowing a wrong exclusion, which is worse. The timeout bounds it, and the steward can revoke both.

## The log shows the scan of a fraud proof

This is [fixed](bugs/leader-forges-suspension.md) by the signatures of a quorum. The first attempt lacked them:

Reporting every fraud with `ReportDetachedFraud` was built. The known issue's test then passed, and so did the other 55 tests of
audits. It was undone, because only the leader would ever see the evidence of a suspension: a session deletes it after the receipt.
Followers and monitors could check no fraud proof, although the monitor promises to, and nobody could tell a true suspension from one
that a leader has forged. Today that holds only for the rare proofs above 1 MiB. The change would not close the leak either, since the
current log format admits a logged fraud proof from any analyst. A monitor needs the scan and the cells to verify a row proof, so
having both properties needs the zero-knowledge proof that challenges lack.

## An owner can show an auditor stricter limits

The owner then sends the auditor exactly what an honest owner with those limits sends, and that one must pass. So no audit can tell
them apart unless the log holds each owner's limits, which is a new format and was not built. It would gain little: an owner that
recognizes the auditor can as well answer it truthfully, so only samples of other analysts' rounds find its lies in either case.
A sample has both replies, and [reports the difference](bugs/sample-passes-selective-refusal.md).

## An owner that lies in an exception is not suspended

The analyst holds cells and a tag under a key that it shares with the owner, and an entry that only the coordinator has signed. An analyst and a
coordinator can produce all three against an honest owner, so no node may sign that report. The owner's signature would convince, but
it reaches the analyst only through the colluding coordinator. Requiring it with every answer means 4,000 signatures and paths for each query,
which tags replaced to reach the peak load. Excluding the coordinator instead would also exclude an honest one, whenever certifiers have
missed the content of its entry.

The same holds for a coordinator that withholds the opening of a lie that a row proof has exposed: the analyst has only the tag.
Asking the owner again gives it the chance to tell the truth.

## A lie at a pin after a key rotation is not suspended

A claim has one record of its owner, from the pinned state, and so names the pinned key. The result is signed by the current key. Accepting the pinned key
would let whoever obtains a replaced key frame the owner. A fix is possible, and was not built: the claim needs the current enrollment
too, which changes its encoding in fraud files and needs a second decoder for the logs of format 4. The owner cannot cause the
gap by itself, since the steward replaces keys. Its lie still fails the query, and it cannot certify that period.

## One dishonest registry node can fork the log

Five nodes that sign while two are down need quorums of three, and two of those can share one node. With f dishonest nodes and c others
down, a quorum q of n needs q ≤ n − c and 2q − n > f, so n = 5 and c = 2 leave f = 0. `min_signatures = 4` is the other
choice. A dishonest leader can also refuse writes while it sends heartbeats, which only a Byzantine consensus protocol would end.
Likewise, three of five certifiers must suffice while two are down, so three dishonest ones suffice too.

## An analyst's key forges that analyst's tags

A tag is symmetric, so whoever can check one can compute one. Only signatures differ in that, at the cost given above for exceptions. Keeping
`SESSION_FILE.keys` out of the file system would gain nothing, because the key file beside it yields the same keys.

## Exact counts disclose

- **Bounds.** A proof omits a subtree because public bounds exclude the filter. Bounds are the prefixes of rows at fixed ranks, and a rare one can
  fall there. Without them, every proof reads all rows. Hiding them needs range arguments for each omitted subtree, which is another proof system.
- **Cohorts.** Each statement of a reconstruction is one that a study legitimately asks, such as a cohort's visits for one code by month. An owner
  could refuse it only by its result or by earlier statements. [A least size fails](patient-sql.md), and a privacy budget needs noise, while answers must be exact.
- **Masks.** The analyst verifies each owner's exact cells, so a mask on its own machine hides nothing from it, and a saved answer needs the
  cells to verify. Coordinators and certifiers check the same cells. `vfq summarize` omits them and the wholly masked rows. Two exact answers
  around a deletion always subtract to the deleted rows.

## Proofs have no security proof

Models have reviewed [row proofs](row-proof-review.md), [retractions](retraction-proof-review.md) and [certificates](certifiers-review.md). They
skipped the certificate prover's arithmetic, and examined zero knowledge only for bounds. No test can show or close this gap, and no formal proof was attempted.

## A liar that is not certified can stay included

Its lie is never Certified in any of these cases. Each remedy would exclude honest owners for the failure of others.

| Case | Argument |
| --- | --- |
| Over a third of the others are uncertified too | Colluders give the log the same reports as honest owners behind overloaded relays or machines. A certifier knows that it has offered a listing, but not that it was delivered. Enforcing the deadline would turn a general delay into an outage for all analysts |
| Most of its certifiers cannot attest | Two reports are what two dishonest certifiers can send about an honest owner. A minority must not exclude one |
| A new epoch | Certifiers delete the periods of the earlier epoch, whose log may have lost their entries. An honest owner that was only offline could then never catch up. A fix is possible and was not built: a key set would name the prefix that each epoch keeps, and certifiers would keep the periods within it. Only the steward starts an epoch, and can revoke the liar |

## Lies that a Committed answer accepts

An owner's own row of a table by owner, and a different answer to a repeated query, are unproved contributions. Only a row proof tells them from true ones.
Requiring one from every owner for such tables [was built and undone](bugs/per-owner-rows-unbounded.md), since it took 10 to 17 s on 500 owners. A session could compare
its own answers, but an owner sees who asks, so it would lie only to another analyst. Certificates find both within a period.

They do not for patient scans and large filters. A certificate batches sums over rows, and a distinct count needs a witness table for each scan, so covering those
costs one row proof for each result: 141 ms instead of 73 µs at 3 million rows. Large filters expand into exponentially many conjunctions. Samples are what fits the budget.

## A valid proof or result can be costly

A million distinct keys, and a retraction beside segments of different column groups, both occur at honest owners. A limit that stops a dishonest owner would exclude
those. For the second, a new proof version could open only each segment's own groups. It was not built.

## A column of 50 million distinct texts

Its key table is charged 2,000 CPU s in every period in which it is asked, and a period gives four cores 1,200. Borrowing from later periods would answer once and then
withhold again, or miss deadlines. A fix needs a key table that is committed once with the segment, which is a new row commitment. It was not built.
