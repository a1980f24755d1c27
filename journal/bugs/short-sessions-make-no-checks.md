# `vfq query` made no random checks

- **Found by:** a model's review of the code.
- **Symptom:** an owner's small lies were never checked by analysts that use only commands or short scripts.
- **Cause:** the first check of a process was due after 30 s, and ran in the background.
- **Fix:** the time of the next check is stored beside the session file. If it is due, the first query of a process waits up to 3 s for the proof. A contradiction excludes and reports the owner, and a missing proof is challenged.
- **Test:** `first_query_of_a_process_makes_the_random_check_that_is_due`.
- **Cost:** about once a minute, one command waits for a row proof, and up to 3 s more for a challenge. It is one sample, so it deters only habitual lying.
