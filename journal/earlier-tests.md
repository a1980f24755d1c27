# Tests that were loosened, missing or unreliable, and scripts that no longer start

## Scripts of earlier bugs

These 15 reproductions stop in their set-up, mostly on removed commands. Each has a committed successor.

| Script | What must hold | Test |
| --- | --- | --- |
| `archive_links_abandoned_history` | A node links no cold file of a history that an epoch has abandoned | `links_no_cold_file_of_another_history`, `replaces_the_blocks_of_an_abandoned_history` |
| `epoch_lost_view` | Owners publish again by themselves after a disaster has lost a write that their root depends on | Views are gone. For the remaining kinds of write: `recovers_each_kind_of_write_alone`, `recovers_the_upgrade_with_the_writes_that_depend_on_it` |
| `upgrade_old_program_rollback` | An earlier release refuses the upgraded data | `files_that_hold_the_log_or_the_state_have_later_versions_than_in_earlier_networks`, `writes_a_format_version_that_earlier_releases_refuse`. They compare versions, and start no earlier program |
| `upgrade_promoted_view` | The statement of an on-demand view of 0.1.0 is answered after the upgrade | `released_network_opens_whole_and_keeps_one_history_through_the_upgrade`, which now runs it |
| `live_backup_mixes_two_loads` | A copy with a column of an aborted load counts as damage, and a reload repairs it | `column_of_an_aborted_load_in_a_live_copy_counts_as_damage` |
| `live_backup_suspends_honest_owner` | The same while the derived files remain, so that the owner signs no wrong value | That test for the detection, and `reset_publishes_the_rows_that_remain` for damage beside intact derived files. No test combines the two |
| `old_backup_republishes_removed_file` | A backup from before a reset publishes no removed row | `backup_from_before_a_reset_does_not_publish_removed_rows`, `short_backup_from_before_a_reset_does_not_publish_removed_rows` |
| `rejected_load_keeps_disk_quota` | A rejected load frees its space | `aborted_load_frees_its_space_although_another_was_confirmed_meanwhile` |
| `reset_hides_lost_rows` | A cumulative export restores the records that a reset gave up | `complete_export_restores_the_rows_that_a_reset_gave_up`, `cumulative_export_skips_no_record_after_a_reset_with_damaged_keys` |
| `skip_equal_drops_unequal_row` | A column that is empty in a whole file matches no stored value | `column_that_is_null_in_a_whole_load_matches_no_stored_value`, which is new. The earlier test was deleted with `skip-equal` |
| `bad_sector_on_leader_stops_network` | A leader with a bad sector does not keep winning elections | `leader_whose_disk_has_failed_leaves_the_next_term_to_another_node` |
| `block_repair_refetches_log` | A repair transfers each block about once | `fetches_each_block_of_a_truncated_file_in_a_run` |
| `uncommitted_blocks_served_as_history` | Without `missing.ranges`, a node serves no uncommitted entry | `serves_no_uncommitted_entry_after_the_list_of_missing_blocks_is_lost`, `confirms_no_block_after_the_list_of_missing_blocks_is_lost` |
| `large_fraud_not_suspended` | A fraud proof above 1 MiB suspends its owner | `fraud_proof_above_the_write_limit_suspends_the_owner_only_if_it_is_valid` |
| `stuck_recovery.sh` | Nodes with short logs recover although no disk has an old tile | `node_with_a_short_log_rejoins_although_no_node_has_the_tiles` |

## Loosened assertions

| Test | What it had lost | Now |
| --- | --- | --- |
| `results_without_a_log_proof_are_not_accepted_but_requested_in_a_new_round` | Exactly two rounds | Restored. It passed 24 of 24 runs at a load of about 100 on 32 cores |
| `owner_with_hidden_rows_underreports_only_filtered_scans_until_its_rows_are_proved` | The default grace period | It had been restored before `42ba8e10`, with a higher coverage |
| `serves_no_checkpoint_while_the_epoch_is_closed` | The receipt, since the closed status could win the race | The receipt is required if the epoch closes within 1 s. Later, the request may have timed out, and a repeat gets none |
| `results_of_slow_owners_do_not_prolong_the_wait_for_a_stalled_one` | The bound of 700 ms on the p99 | A p50 of 600 ms and a p99 of 1,100 ms. Two statements are the first of their lane since the stall, so their grace period starts anew |
| `overload_is_refused_quickly_even_if_most_owners_keep_up` | Nothing, but its bounds are close to its results | Unchanged. It is seeded and runs in virtual time, so only a change of the product can fail it |
| `fails_no_query_or_load_while_keys_and_nodes_change_and_every_process_restarts` | 10 queries a second, lowered to 2 | Restored. That takes about four cores, and passed twice on 12 cores of a busy machine |

## Fixes that had no test

| Fix | Test |
| --- | --- |
| Other events do not restart the timer of a rate-limited retraction (`9089b317`) | `later_loads_do_not_restart_the_wait_for_the_transition_bucket` |
| The chaos checker expects the earlier rows of a restoring owner (`75845baa`) | `expects_the_rows_from_before_the_reset_of_an_owner_that_is_restoring` |
| `steward rotate` refuses to replace a node while others still fetch blocks (`e509ca57`) | `scenario_wiped_node_is_neither_ready_nor_counted_without_the_history` |

## Tests that failed now and then

| Tests | State |
| --- | --- |
| Three chaos tests, [for lack of processor time](bugs/chaos-exceeds-processor.md) | Unchanged, and passed in the last three runs of CI on a loaded machine. On five cores, their load is still a known issue. The [violations of freshness](bugs/answer-aged-after-its-check.md) there are fixed |
| `concurrent_calls_keep_session_order_and_survive_a_coordinator`, `every_example_of_the_program_runs`, `isolated_coordinator_says_so_when_it_lists_an_owner`, `one_faulty_coordinator_neither_adds_an_exclusion_nor_blocks_a_true_one` | Each is thought to have failed once, and its output is lost, so the causes are unknown. They passed in those three runs. The last passed 24 of 24 more at that load |

Nobody has checked that each attack in the designs has a test, and seven scripts that were ported to the commands of `42ba8e10` are lost.
