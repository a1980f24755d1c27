# Overdue reports

## The problem

In format 4, an owner became overdue for missing attestations, whatever their cause. Three dead certifiers of eight excluded 3 of 9 honest
owners. Those stayed excluded, since only the same five certifiers could release them, and the late three could never rebuild the period.
The log does not show whose fault a missing attestation is. Only the certifier knows whether it was able to attest.

## Options

None but the last was built.

| Option | Result |
| --- | --- |
| Count a certifier as able if it has attested another owner in the period | No new write. But a fallback often attests nobody, so liars would escape. And one that attests early and then fails, or has a backlog, still counts against the owner |
| Waive a period that the certifiers have lost | It frees a liar too |
| Keep the feed of each period with an overdue owner, so that a wiped certifier can rebuild it | A block's digest covers all owners' cells, so that is up to 70 GB a period. With 1 to 2% of the owners offline, most periods have such an owner |
| Copy an overdue owner's files from peers | They cannot be checked against the log, so three peers must agree. That fails in the very case of three lost disks |
| **Each certifier logs the late owners that it awaits. A majority makes one overdue, and it returns once attestations outnumber reports** | Chosen. A release needs less than a Certified result does, which still takes three attestations |

A report is the certifier's whole current list, and expires. So losing files, and failing, need no message of their own. An owner without any attestation
is never released, however many reports expire. The old rule still selects the late owners, once, at the deadline. Evaluating it again with each report would
make the slowest third overdue whenever a general delay ends.

Reports can arrive until the period expires, so an erasure now waits eight periods instead of five.

## Format 5

It changes no existing encoding, and roots keep format version 4. The reports follow the ledger in a snapshot, and enter its digest only if there are any.
The upgrade assumes a report by every certifier. Otherwise one attestation would outnumber none, and release a liar.

Two checks had taken the newest format for granted. An owner would have refused its journaled root, and a query at a pin from before the upgrade was
refused as not upgraded. The fixture of `42ba8e10` found the second.

## Cost and limits

- A certifier that awaits a late owner logs a report every 15 minutes, and at most one every 30 s.
- A liar stays included if only two of its certifiers are able, or three restart within the 20 minutes that each must offer the listing and the period then expires. Its lie is never Certified.
- Two dishonest attestations release a liar once two of the three honest certifiers have lost its files, or have been down for 30 minutes.
- If all five certifiers lose the period, or are replaced, the owner still needs `waive-period`.
- Three dishonest certifiers of an owner can still make it overdue, in a network of any size.
