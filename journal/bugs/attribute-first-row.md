# The log had the wrong first row for an attribute

- **Found:** by model testers of owners and of request histories. After an announcement during a load or an outage, or after a
  reset, `predating_rows` was wrong and the original files no longer restored the rows
  (`owner/announce_during_load_breaks_recovery`, `history/announce_during_outage`, `owner/reset_forgets_attribute_start`).
- **Cause:** the registry takes the first row from the last root without the attribute, but the owner committed to the attribute
  in whichever root came next.
- **Fix:** the owner makes that root hold exactly the rows that were loaded without the attribute. It interrupts a load in
  progress, publishes the stored rows, and then commits. `rows` records each first row, so the owner repeats these steps after a
  reset or a disaster. The registry's rules are unchanged.
- **Test:** `announcement_interrupts_a_load_that_lacks_the_attribute`, `unpublished_loads_predate_an_announcement`,
  `reset_keeps_the_first_row_of_each_attribute`.
- **Cost:** an announcement restarts a running load, and loads wait for its roots. After a reset there is one more root for each
  distinct first row, and answers at those count a prefix of the rows. A first row that is already logged wrongly stays so.
