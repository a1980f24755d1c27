# Links and `..` gave files the wrong partition

- **Found by:** A model reviewer of outside contracts.
- **Symptom:** `../visits.csv` got the partition of the working directory. A link to a partition loaded it again with NULL.
- **Cause:** Partitions were read from `std::path::absolute`, which resolves neither.
- **Fix:** Each path is resolved once. Both the target's directories and the link's count, since a link can also lead out of a partition,
  into a store of files. The identity of the unresolved path takes precedence if it is stored.
- **Tests:** `partition_comes_from_the_resolved_path`.
- **Cost:** None.
