# Why four gaps of the trust model stay open

A model developer checked these by reading. No fix was built for any of them.

## Another analyst can remove owners from a saved answer

No fix is possible. An owner can be unreachable from one analyst alone, and nobody else can sign that fact. So a file that excludes
it must verify on its author's word, and the edited file has only contributions that its new author could have received. Binding
the file to the analyst who asked changes nothing, since the editor can ask the same statement and discard the same replies. The file
names its author and lists the owner.

## A monitor cannot check a challenge

The evidence is the scan and the owner's cells. A monitor reads only the log, which must not hold either, or any analyst could
publish any cells. A fix needs a zero-knowledge proof of signatures, Merkle paths and the encryption, which the row proofs'
system cannot express. Having followers check the evidence is possible, and would take a majority instead of the leader to forge a
challenge. It needs up to 64 MiB replicated outside the log, and would still not convince a monitor.

## Challenges have no forward secrecy

An owner must be able to answer with only its key file and its rows, as after a lost disk. Whoever later has that key file and the
permanent log has the same inputs, and so can decrypt too. No fix is possible while both hold. Separate encryption keys, which the
owner logs and erases, would need a new log format. Losing one would then have to end its challenges, which lets a liar end them too,
or exclude an honest owner until the steward acts.

## A claim with a very large proof cannot be challenged

Admitting the challenge is worse: the honest answer may exceed the transport's limit, so any analyst could exclude an honest owner
for good. A higher limit only moves the boundary, and [a proof in several writes](audit.md) was rejected. Challenging a subset of the
cells would fit, but 3,000 of 200,000 hold the one false cell in 1.5% of challenges, and a total over a long code list has no subset.
A complete fix is possible: the leader would verify an answer as a stream, and keep its progress through a change of leader.
