# Other analysts' row proofs excluded a healthy owner

**Found by:** A model tester of the core.

**Symptom:** An owner of 4 million rows on one core proved for 12 analysts at once. After 80 to 105 s, both coordinators logged that
it withholds row proofs, and answers listed it as `no_row_proof` with exit code 0.

**Cause:** A deadline allowed for 6 times the cost of one proof, but the owner divides its processor among up to 14.

**Fix:** The cost counts once for each analyst that waits for the owner at this coordinator, at most four times. An owner that is
over its tolerance still gets only the plain deadline.

**Test:** `deadline_grows_with_the_analysts_that_share_the_owner` fails with a factor of 1. In three runs of the reproduction, no
coordinator gave up a proof. In one of them, on a core that other programs also used, one of 195 queries listed the owner as
`stalled`. Its cause was not established; a starved lane thread is likely ([an open fault](costly-lane-excludes-owner.md)).

**Cost:** While four analysts wait, an owner can withhold a default proof for 24 instead of 6 times its cost, until it is over its
tolerance. A refusal for a backlog still challenges the owner, which adds to its load.
