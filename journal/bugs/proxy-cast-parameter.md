# A cast parameter was truncated

- **Found by:** A model tester of the clients.
- **Symptom:** In `clients/cast_parameter_is_truncated`, asyncpg sent 10.5 as 10.
- **Cause:** The placeholder was described with the other operand's type.
- **Fix:** The cast's type takes precedence, and an integer use no longer narrows a fractional one.
- **Test:** `test_cast_determines_the_parameter_type` in `tests/test_proxy_consistency.py`.
- **Cost:** None.
