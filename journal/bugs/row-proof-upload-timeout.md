# An owner was excluded while it uploaded its row proof

- **Found by:** A model tester of the core
- **Symptom:** With two or three analysts and an uplink of 0.5 to 1 Mbit/s, an honest owner was excluded as `no_row_proof` after 7 s.
- **Cause:** Its heartbeats waited behind the parts of proofs. The client then asked the second coordinator, which doubled the upload,
  and both coordinators ended the task after 5 s without a whole report.
- **Fix:** A second in which bytes of an incomplete frame arrive counts as a heartbeat. The deadlines of proofs are unchanged.
- **Test:** `waits_for_a_part_whose_bytes_arrive_slowly` fails without the fix. In four runs of the tester's script, 9 of 11 queries
  excluded the owner before, and 1 of 11 after.
- **Cost:** None beyond the wait. A dishonest owner could already send heartbeats.

## The owner was also excluded from rounds

- **Symptom:** That one query listed the owner as `stalled`. With eight small queries added to the script, 14 of 33 queries in three
  runs excluded it as `stalled` or `offline`.
- **Cause:** A reply waited behind two parts of 128 KiB and the kernel's queue, and the arriving bytes did not postpone the stall.
- **Fix:** The link sends a report in frames of 16 KiB, each once the previous one is written, and an owner's socket accepts writes only
  below 16 KiB of unsent bytes. While parts of any message arrive, a late owner is stalled only after 9 s. The protocol is unchanged.
- **Tests:** `reply_passes_the_parts_of_row_proofs` and
  `owner_whose_reply_waits_behind_another_message_is_stalled_only_at_the_transfer_age`. In three runs, 0 of 33 queries excluded the
  owner. Four were refused for its backlog of row proofs, and one of those challenged it.
- **Cost:** One more frame and acknowledgment for each 16 KiB. A query whose coverage is met still waits only for its grace period.
