# The proxy refused a parameter as a result of CASE

- **Found by:** A model tester of the clients.
- **Symptom:** SQLAlchemy's `case((age < 18, "child"), ...)` could not be prepared.
- **Cause:** A description knew such a placeholder only with an integer cast, and only in a cohort.
- **Fix:** It can be a text or a cast integer in any `CASE`.
- **Tests:** `test_parameters_are_results_of_case`.
- **Cost:** None.
