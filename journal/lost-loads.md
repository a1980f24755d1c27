# What a repair and a reset keep of a load

## Problem

A tester of owners found ten ways in which a recovery lost or doubled rows with exit code 0. They had three causes.

- A load could be half present. Damaged keys left it intact, a repair gave it another identity, and a reset cleared the identities of
  all later loads, also in other sources.
- A reset compared the number of retractions, and not the retracted rows.
- State that no root covered: assignments, and the confirmed loads while the roots after a reset repeat past states.

## Decision

A load is intact with its rows, keys and identity, or it is missing. A repair takes the identity of the damaged record. A reset keeps every
identity, and marks the loads that may have relied on a lost one. A root commits to the retracted rows, to assignments, and, if it
omits confirmed loads, to those.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A load that relied on a lost one is repeated | It runs again without touching later appends. If any other later load could be overwritten, it is refused | Keeping it a duplicate reports rows that are gone. Clearing the identities of its whole source doubles the appends outside its range. Undoing it at the reset drops intact rows and restores deleted ones |
| Only the keys are damaged, and the owner is reset | The rows stay, and the source needs a complete export | Dropping the rows is simpler, but they may be the only copy |
| Copies that an undo made of lost rows | They are lost with their load | Giving them a source needs the lost record, and they count twice if the file turns up |
| Coverage of `assign` | It is a rowless load, so the recovery's steps apply unchanged | A digest of all sources in the root does not say between which loads to repeat it |
| `assign` after a load that was compared with the rows | Refused | Keeping the keys lets one source retract another's rows |
| Repeating a load of an earlier release that skipped repeats | Skip by value, or take the end of the file, and let the root decide | Its fingerprints need the removed reader, and an erasure drops them |

The first plan was to delete `close_gaps`. The registry's row log has no holes, so a reset must renumber. What could go were its
special cases: the extra load for erased rows, the rows without a source, and the rule that some identities survive and others do not.

The extended model test found what the first version missed. A lost load and its lost undo leave the digest of the source unchanged, so a
load that names a lost row is now marked too. A repeated keyed append with a range was taken for a load of an earlier release. An assignment
that a reload had made unnecessary could not be repeated.

A second tester showed that a reset must also keep which loads have [the earlier rules](opt-outs-and-spellings.md#opt-outs). The count was only
in the roots, and the first root after a reset has no predecessor. The owner now copies it from the voided root into `rows` before it adopts the
reset, and renumbers it with the loads. Reading it from the voided root alone fails once a load is given up. A flag in each load would change
every load's record. `reset_keeps_the_rules_of_the_remaining_loads` tests it.

## What a reset accepts

The steward's reset is the acceptance of lost *appended* rows, which `status` has named. Lost deletions also need `accept-backup`.

An owner whose directory is empty at the reset is [not active until it has reloaded](bugs/reset-of-an-empty-owner.md).

## Cost

A root with retractions grows by about 13 bytes, and by 3 more if it had no load history. Damage in keys now stops answers until it is
repaired. A reset that gives up a load always rewrites `rows`.
