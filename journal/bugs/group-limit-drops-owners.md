# The group limit dropped the wrong owners, with exit code 0

**Found by:** A model tester of the verifier.

**Symptom:** In `verifier/group_limit_drops_small_owners`, two owners of 50,000 groups were excluded, and one of 1,040,000 was
kept.

**Cause:** Rounds compared the bytes of cells, which can be compact. The client returned the remainder if its coverage sufficed.

**Fix:** Rounds compare the number of cells. The client fails with exit code 2, unless the coverage threshold is 0.

**Tests:** `the_group_limit_drops_the_owner_with_the_most_cells_not_bytes`.

**Cost:** Beyond the limit, cells are decoded once more. An owner that invents a million groups fails the statement.
