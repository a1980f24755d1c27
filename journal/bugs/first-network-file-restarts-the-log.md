# Empty nodes that joined with the first network file signed a second log

- **Found by:** a tester of the registry.
- **Symptom:** Nodes that had kept only their keys signed a fork, unless a coordinator reached them within 3 s.
- **Cause:** `party join` took a network file without a checkpoint as proof that the key had never run.
- **Fix:** It also needs [the file that `party init` writes](../recovery-evidence.md#the-first-network-file) when it generates the key.
- **Tests:** `empty_nodes_with_the_first_network_file_sign_no_fork`.
- **Cost:** A new network needs node keys from this release.
  `party join` warns of other keys, which a model tester of answers found to fail without naming the cause.
