# Network format 4

## The problem

Four redesigns each change the log or the state: retractions, the removal of views, a result path with tags and blocks, and
certificates with pins. Registry membership and the steward's key change it too. Every format that is released must replay for ever,
and formats 1 to 3 had already left version branches in eight crates. So all of these share one new format, whose parts are
specified here before they are built. The last column says which exist, and [the log format](../docs/log-format.md) describes those.
Until the release, format 4 may change without a migration.

## The specification

No existing variant or field changes its encoding. New entries, writes, actions and roles are appended to their enums.

| Part | Log | State | Built |
| --- | --- | --- | --- |
| No views | `Upgrade(4)` removes all views. The genesis, announcements and the steward add none | The tables `views` and `renewals` stay, empty | Yes |
| Retractions | A root has counters, a second list of segments and no view slots. The transition's base has the counters. `SetRetractionQuota` | Two token buckets and the last day's count in the owner's record. `period_ms` in the limits | Yes |
| Key rotation | None | The owner's replaced keys, so that it can recognize its earlier roots | Yes |
| Result blocks | The entry `ResultBlocks`: (round, lane, manifest digest, coordinator, owners, root over the block digests), signed by the coordinator, and `repeated_owners`, which nodes compute. One for each coordinator, lane and seal. `ResultRoots` is refused. A manifest lists each scan's requests, and a request has `is_exclusive` | Open rounds keep their manifest digest, their routes, the owners in entries and each coordinator's latest entry, outside the state root | Yes |
| Smaller sync | None | An owner's row commits separately to the root's summary and digest and to the retraction limits, and no longer to the root's signature. A flag in the record's extension selects that form, and the upgrade sets it in every row. See [root summaries](root-summaries.md) | Yes |
| Claims | A claim is a logged root, a signed result root and an opening, without an entry. The key must be the owner's current one, and the subject of a challenge or fraud report names it. See [checks and evidence](result-evidence.md) | None | Yes |
| Certificates | The role `Certifier`. The write `Attest`: (certifier, key, period, log range, checkpoint, exceptions, owners), signed. The steward's `WaivePeriod`. `Challenge` is refused | Certifiers in the catalog's table of coordinators. A ledger of periods outside the state root. A flag in the owner's record for `certificate_overdue`. See [certifiers](certifiers.md) | Yes |
| Patients | None: `patient_id` is a reserved announced attribute, in slot 9 of proof version 2 | None | Yes |
| Pins | The steward's `CreatePin { name, lifetime_ms }`, at most 16, and `RemovePin`. An owner's `DropPin`. A round request and a manifest can name a pin | A table `pins` in the catalog: name, expiry, the size and state root that the next seal writes, and the owners that have dropped it. Snapshots hold the pinned states. See [pins](pins.md) | Yes |
| Membership | A key set can list `nodes`: stable indexes, learners and addresses. `InstallKeySet` promotes or demotes at most one. See [membership](registry-membership.md) | The key set | Yes |
| The steward's key | A key set holds the chain of rotations: (anchor count, first index, new key, recovery keys, threshold), each signed by the current key or by a threshold of recovery keys. The network identifier stays that of the first key. See [the steward's key](steward-key.md) | The key set | Yes |

## How to add a field without changing old hashes

| Option | Result |
| --- | --- |
| A second set of types for the state, converted at the upgrade | About 1,900 lines of `state/` twice, and every reader needs both for old saved answers. Rejected without building it |
| A mark before the first field, as formats 2 and 3 use | It needs a first field with an impossible value. Kept for roots. The limits and the owner's record have none |
| Bit 32 of a 32-bit varint announces an extension | Chosen for those two. It costs 4 bytes, and nothing while the extension has its default, so the upgrade changes no record |

A root of format 4 drops the 21 view slots, which were 672 bytes. Root patches existed to avoid sending those, so they went too:
146 lines, and 200 bytes of change indexes for each owner in every copy of the state.

## Buckets that appends do not change

The quota refills by a tenth of the appended rows. Storing its level would change the owner's record with each of 70 roots a second,
and a changed record is sent whole to every session. So the record holds the use at the last retraction, with the clock and the size
of the row log then, and the level is computed. The bucket of retracting roots is one timestamp: the time from which it is full.

The first version charged a root without a base. That was wrong: after a reset, an owner keeps its row indexes but cannot seal
erased rows again, so its first root starts with `retracted_count = purged_count > 0`, and retracts nothing that was logged.

## Challenges and erasure

An owner that has erased rows cannot prove a root that holds them. The state does not know when a root was replaced, and a list of
such times would grow with every root. Instead, the age limit of one day applies to a claim's checkpoint, and only if the owner has
compacted since that root. Every other root can be challenged at any age, as before.

## Retractions after a reset

An owner with announced attributes needs one root for each attribute's first row after a reset, so only its first root was exempt from the quota.
The record now keeps the voided `retracted_count`, up to which neither bucket applies. That ends with the first root that has every attribute, so
an owner cannot save it for later without visibly lacking one. Roots also gained [`load_history`](rowless-loads.md).
