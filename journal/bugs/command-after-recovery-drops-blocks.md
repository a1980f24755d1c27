# A command after an interrupted recovery overwrote the only copy of entries

- **Found by:** A model tester of the latest fixes
- **Symptom:** Monitors got status 503 for good, and no command reported a loss.
- **Cause:** Only `recover` gave the nodes the blocks of the steward's copy, but every command replaced that copy.
- **Fix:** Every command gives the stored blocks to the node from which it takes the next copy. The other nodes fetch them from that one.
- **Tests:** `command_after_an_interrupted_recovery_keeps_the_entries_of_the_stewards_copy`
- **Cost:** One more request in a command whose previous copy holds blocks.
