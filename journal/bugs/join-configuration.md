# `party join` reset or skipped the configuration

- **Found by:** A model tester of the operator's tools
- **Symptom:** Without the old network file it erased disclosure limits. With a file downloaded over the old one it updated
  nothing.
- **Cause:** It relied on the difference between two network files.
- **Fix:** Without a previous file, it replaces only the keys that describe the network.
- **Test:** `updates_the_configuration_and_keeps_edits_without_the_previous_network_file`
- **Cost:** None known.
