# An owner was excluded while it uploaded its row proof

- **Found by:** A model tester of the core
- **Symptom:** With two or three analysts and an uplink of 0.5 to 1 Mbit/s, an honest owner was excluded as `no_row_proof` after 7 s.
- **Cause:** Its heartbeats waited behind the parts of proofs. The client then asked the second coordinator, which doubled the upload,
  and both coordinators ended the task after 5 s without a whole report.
- **Fix:** A second in which bytes of an incomplete frame arrive counts as a heartbeat. The deadlines of proofs are unchanged.
- **Test:** `waits_for_a_part_whose_bytes_arrive_slowly` fails without the fix. In four runs of the tester's script, 9 of 11 queries
  excluded the owner before, and 1 of 11 after.
- **Cost:** None beyond the wait. A dishonest owner could already send heartbeats.
- **Open:** That one query listed the owner as `stalled` after 14 s. By reading, its result
  waited behind other analysts' proofs (`known_issue_reply_passes_the_parts_of_row_proofs`). Not tried: smaller parts, which
  coordinators now reject.
