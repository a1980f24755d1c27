# Tests that could not see bugs

**Found by:** Model reviewers of the tests.

**Symptom:** Tests passed although the behavior that they name was broken.

**Cause:** Most had been loosened for loaded machines, by accepting a second outcome or by replacing a default. The chaos checker
exempted whole classes of answers where only a narrow case is legitimate.

## Fixes

Each test was seen to fail with a temporary mutation of the product. None found a bug in the unchanged product.

| Test | Weakness | Now | Mutation |
| --- | --- | --- | --- |
| `query_is_logged_before_it_is_answered` | A timeout of 600 s replaced the default | Default options. Only a reply that took 40 ms is excused | A default timeout of 0 |
| `reply_waits_for_the_query_log_again_after_the_disk_has_recovered` | New | A FIFO blocks the write before and after a recovery | `is_disk_slow` is never cleared |
| `assembles_parts_and_reports_absent_and_silent_owners` | It accepted `Unconfirmed` | Exact. Mock owners keep their links active | Every stalled owner is unconfirmed |
| `owner_that_is_evaluating_a_costly_lane_is_not_excluded` | Its statement always failed, and it accepted that | A slow lane of 4.5 s must give the complete answer | No progress reports; a slow query fails |
| `a_lane_is_cancelled_once_no_coordinator_waits_for_it` | It accepted an exclusion or any error | `Unavailable`, and then another analyst uses both lanes | No progress reports |
| `deferred_save_writes_its_file_although_stdout_is_a_closed_pipe` | New | The real command | The error of printing returns before the save |
| `a_repeated_round_and_its_row_proof_count_once_against_the_rate_limit` | New. The older test of the limit allowed 5 scans a minute | Both allow 1 | A charge covers one round |
| `both_verifiers_reject_a_tree_proof_from_the_same_word_count` | The reference counted no dictionary keys, and one word for each group key | Both sides of `MAX_PROOF_WORDS` | The fast verifier allows one more word |

The round tests now apply the default rule for row proofs, unless they test limits with replaced cells or hundreds of scans.

The chaos checker has four more checks, each with unit tests on built histories:

- A slow query may lack a required proof only if that owner has recently appended at most 5% of the included rows, without a reset.
- Two answers to one statement from the same owners at one checkpoint are equal.
- An answer from views counts no lie that the owner tells only in rounds.
- The proof rule applies to the count of a row that one owner's contribution has dropped.

It raised no false alarm in four runs on four cores. One was overloaded, so that 956 of its 1,202 answers rested on earlier proofs.
With a client that ignores dropped rows, and a workload that drops some, it reported four missing proofs. The other three checks
were seen to fail only on built histories.

**Cost:** The deferred save waits for 22 s, beside the other tests of its binary.

## Left

| What | Why |
| --- | --- |
| The client's session tests ask for no row proofs by default | With the default rule, 81 of 89 passed. The other eight count bytes, need an unproved contribution, or use an attribute that the mock cannot prove |
| The audit tests fetch claims without row proofs | They need a false claim that the client has accepted |
| The grace periods of 3 s and 5 s | A loaded machine exceeds the default of 50 ms. No round test failed because of the default in one run with it, and the chaos tests use it |
| The test of a denied auditor forges all views | It tests the denial. `audit_finds_one_false_value_in_one_view_or_only_in_results` forges one view |
| The DuckDB comparison has long timeouts, and repeats after overload | It compares values, and still fails on any other error |
| The checker accepts a small injected lie | P3a does not exclude it |
| The checker's scan has no `MIN` and `MAX`, and the generated load drops no deciding row | A fault test's workload must not change. `--workload` can add statements that drop rows |
| The checker cannot tell whether a slow query really proved an earlier root | Answers do not list such proofs |
| Only the reference rejects a root of over 900 million rows | The registry admits no such enrollment, so it takes the steward and a registry quorum |
| The reference's group limit is untested, and its dates and cells are not independent | Not reached. The latter needs an author who has seen neither verifier |
