# A JSON correction that omitted a member counted as a repeat

- **Found by:** A model tester of the operator's tools.
- **Symptom:** A stored key without its `diagnosis_code` member was reported as already loaded.
- **Cause:** Records were compared only in the members that any row of the file had.
- **Fix:** They are compared in every attribute that the file states, which includes missing members.
- **Test:** `refuses_a_json_correction_that_omits_a_member`.
- **Cost:** An overlapping JSON export that drops a member needs `--changed-rows skip`.
