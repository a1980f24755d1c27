# An answer saved after a key rotation did not verify

A model tester of the clients found it with `clients/save_after_key_rotation`. `certify_answer` signed with the session's current
key, which the answer's older checkpoint does not list. It now fails instead, so the analyst must run the query again.
`key_that_is_newer_than_an_answer_cannot_certify_it` failed before the fix.
