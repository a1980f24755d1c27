# Opt-outs and the spellings of patients

## The problem

A deleted patient returned with the next export, because a list stored only its retractions. And the patient key, which must never change,
merges identifiers that differ in case, and splits other forms of one identifier. Testers showed both with ordinary files.

## Opt-outs

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where are they stored? | As the key entries of the list's load, which counts in the root even if it retracts nothing. Repairs, backups and resets then treat it like any load | A separate file is missing from backups, and no root covers it. A field in the header changes every load's record |
| What does a later load do? | It omits the rows, and prints their number | A refusal stops every scheduled export, which will have those patients for years |
| What does an omitted record's key get? | An entry without a row, which keeps its version | A tombstone would win the tie with the same record after a lift |
| How does one end? | `--lift-opt-outs`, which is a list too | `undo` alone publishes a whole list's patients to lift one, and is impossible after the erasure |
| Which patients does a list store? | All, so cumulative lists grow `rows` | With only the new ones, the undo of a list would lift patients whom a later one has |

A list of `42ba8e10` has no entries. Its retracted rows tell its patients, and an erasure stores those before it removes the rows.

**A wrong guess:** that new rules affect only new loads. A recovery repeats old loads, and must arrive at the logged root, including a patient
whom an old `replace` had restored. `rows` cannot say which loads are old, since it is what was lost. So the root records the change count
at which the new rules began. An operator may also load a fresh export into an empty directory, so a load that disregards an opt-out for
that reason is published only if the logged root verifies it. A reset [renumbers the count](lost-loads.md#decision).

A second tester of owners broke three repetitions. The tests are in `vfq-store/src/tests/patients.rs`, and for the last in
`vfq/tests/cli/owner/modes.rs` and `upgrade/format_4.rs`.

| Symptom | Cause | Fix | Rejected |
| --- | --- | --- | --- |
| Loading every file again after a reset deleted the rows of a patient whose opt-out was lifted | A known list applied again whenever it would change anything | A guard refuses a known list, or lift, that a later one has reversed | As a plain duplicate, a patient's second opt-out in an equal file would be ignored |
| A recovery omitted rows that the original loads had stored | A repeated old list got entries, also for patients without rows | It gets none, like the original. An old list that retracted nothing has no changes, so the root also counts such lists at the end of the old loads | Deciding by identity: the upgrade loads the same list again |
| An old `delete` whose list has the mapping's version column was neither a duplicate nor repeatable | The version became part of its identity and tombstones | The command ignores that column under the old rules, or if a load has the identity without it. That costs one more hash of the list | Telling operators to edit the mapping, which they cannot know to do for a duplicate |

If `42ba8e10` has erased a list's rows, its patients are unknown, but a recovery in an empty directory knew them again. It then omitted later
rows, or took the upgrade's repetition of the list for a duplicate, and missed the root. So the root has the end of the last such list, and
a repeated list before it is marked as holding for nobody. The two counts add 2 to 9 bytes to a root.

## Spellings

| Option | Result |
| --- | --- |
| Normalize more forms, or keep the case | Changes stored keys, which would split every such patient from their old rows. Not built |
| A spelling for each row, or for each load's patients | Follows undo exactly, but daily loads would store about one for each row. Not built |
| One record for each new spelling, outside any load | Chosen. A spelling counts while its patient has a live row or an opt-out, so undo needs no bookkeeping |

A plain number needs no record: it is its own bare form, so the rows' column is the index. That also covers old rows. The bare form has a
64-bit hash, because 48 bits would give an owner with 10 million UUIDs a false refusal with a probability of about one in six.

A confirmation covers only the patients of its load, so two sources that always differ in case would be refused daily. Hence the two mapping keys.

## Cost

CPU seconds of the command and the owner, in release builds. The figures are medians of three runs on a machine too loaded for wall times.
The file has 10 million rows of 1 million patients, and the later loads follow a list of 10,000 opt-outs.

| Load | Numbers, before | After | UUIDs, before | After |
| --- | --- | --- | --- | --- |
| The first | 21.2 | 22.1 | 29.1 | 29.6 |
| Its dry run | 13.7 | 12.9 | 18.0 | 21.5 |
| The list | 0.5 | 0.5 | 0.6 | 0.7 |
| A dry run of 10,000 new rows | 0.1 | 0.2 | 0.2 | 0.6 |
| A dry run of a complete `replace` | 15.1 | 15.3 | 21.7 | 23.5 |
| `rows`, in MiB | 90 | 90 | 90 | 109 |
