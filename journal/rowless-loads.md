# Loads that change no row

## Problem

A root covered only appended and retracted rows. A `replace` with regenerated keys, a newer version of an unchanged record and a deletion of
an absent key change neither. If a restored backup lacked such a load, the owner reported no loss, and the next upsert counted a record twice.
The same gap broke a recovery across an announcement: the log has an attribute's first row, which does not order loads that append none.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A digest of the key entries in the root | Entries depend on erasure, which drops tombstones, so a repeated load could never match. A digest alone also cannot tell a wrong replacement from an incomplete one |
| Count only the loads that change a key | The log would show whether an opt-out file had new keys, and the count depends on erasure too |
| A digest of every load | A recovery could no longer restore equal rows from other files, and could not repeat the loads of earlier releases with a key |
| **Count every rowless load as a change, and hash their inputs with the row secret** | Chosen |

A position has a third counter, so a rowless load has a change index. Confirmation, gaps, replacements and discards then apply to it without new
rules. The count shows only that a load ran. The digest omits options and identities, so a recovery may spell them differently.

Both are in `load_history`, up to 1 KiB that verifiers treat as bytes. It is empty until the first rowless load, and then about 35 bytes. If the load
before an announcement appended nothing, it also holds that change index and the earlier attribute count.

## Cost

An unchanged export now publishes a root. An owner that lacks only a rowless load answers nothing until that is repeated or the owner is reset,
although its rows are right. Serving while refusing loads would have been a further state of the recovery.

An assignment is [a rowless load too](lost-loads.md).
