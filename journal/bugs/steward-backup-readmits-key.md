# A steward from an old backup admits a replaced key again

- **Found by:** A model tester of the operator's tools
- **Symptom:** The steward restores its directory with the old `network.vfq`, and repeats a `rotate`. The key in that roster has since
  been revoked and replaced, and gets answers again.
- **Cause:** Only `network.vfq` lists replaced keys. The registry's state holds each party's current key.
- **Fix:** From format version 3 on, the nodes list the replaced keys of members, owners and nodes outside the state root, under the
  digest in each seal. The steward checks that digest, and adds the keys to its file. An admission rule was rejected, because a
  recovery logs a key again when it undoes an unconfirmed rotation.
- **Test:** `old_backup_does_not_admit_a_replaced_key_again`
- **Cost:** A snapshot grows by about 35 bytes for each rotation. The snapshot and the seal's digest changed within the unreleased
  format version 3.
- **Open:** The list lacks keys that were replaced before the upgrade
  (`known_issue_old_backup_admits_no_key_that_was_replaced_before_the_upgrade`), because the released snapshots have no such field.
  It also lacks those of lost writes, and `--offline` cannot read it. The latest `network.vfq` has them all.
- **Failed attempt:** The steward read the enrollments after its file's checkpoint from a node's feed. On a new network of format
  version 2 it refused the replaced key. After 9.6 MB of entries it admitted the key again, because a feed resumes over at most
  8 MiB. Lifting that limit would make the first command after a restore, even a revocation, read the whole log since the backup,
  which grows by 13.4 GB a day at peak load. The change was removed.
