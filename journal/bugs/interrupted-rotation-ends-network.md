# An interrupted `rotate-key` prevented every recovery

- **Found by:** A model tester of the registry.
- **Symptom:** The command was killed after its rotation was logged, and the registry then needed `steward recover`. No command
  succeeded. With recovery keys, `--offline` signed a chain that no epoch could start with.
- **Cause:** `recover` used the key in `network.vfq`, which servers no longer admitted, and only a working registry could complete the
  rotation. The offline rotation signed a second rotation to the stored key.
- **Fix:** The signed key set is stored before it is sent. Commands that need no registry continue as if it was logged, and use the old
  key to tell the nodes and to read copies. A rotation with other options first completes the interrupted one, and then takes a new key.
- **Same mistake elsewhere:** `--set-recovery-keys` or `--recovery-key` after an interrupted plain rotation only completed that one.
  Nodes that had lost a rotation refused the new key, although coordinators reported its key set.
- **Tests:** `crates/vfq/tests/cli/interrupted_steward.rs` kills each kind of command at each write and request, with the registry up and down.
- **Cost:** One more file during a rotation.
