# A restart of all coordinators erased the writes that a disaster had cost the log

- **Found by:** Model testers of recovery, as three known issues
- **Symptom:** A restored owner [counted without its lost rows](epoch-without-coordinators.md). A
  [lost reset](lost-reset-stops-owner.md) or an [early load](load-before-recover-stops-owner.md) stopped an owner.
- **Cause:** Coordinators held the state only in memory, and a power loss restarts them together with the nodes.
- **Fix:** A coordinator writes its state to a file in the background. After a start it keeps that file until the log provably has
  its checkpoint, or a new epoch begins. Meanwhile it offers the file to `steward recover`, which treats it like `state.vfq`. It
  relays no root or answer if the log lacks that checkpoint.
- **Rejected, not built:** Starting the mirror from the file would make every restart depend on an old block. Writing before each
  receipt would put the coordinator's disk in the path of every load.
- **Test:** `coordinators_keep_a_lost_root_through_restarts_on_a_shortened_log`,
  `restarted_coordinators_restore_a_reset_that_removed_rows`, `restarted_coordinators_confirm_no_load_before_the_restoration`
- **Cost:** A new file and a new request. While the state changes, up to one synced write a second, limited to 1 MB/s. After a loss,
  analysts and intact owners also wait for `steward recover`, as they do if the coordinators keep running.
- **Open:** The three known issues remain if no coordinator with such a file is running at `steward recover`, or for writes after
  the last file. A coordinator whose file has no lost write still relays an early load.
  If the nodes, the coordinators and the owner have all lost a root, no party can tell that it existed.
