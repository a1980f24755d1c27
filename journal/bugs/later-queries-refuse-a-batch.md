# Later queries made a session refuse its waiting batch

- **Found by:** a model tester of limits.
- **Symptom:** 40 tables at once, and 45 more at 10 a second, on 16 Mbit/s: 18 of the first 40 were refused after waiting 4.7 s.
- **Cause:** Under overload, the backlog was cut to the admissions of 3 s, whenever its queries had arrived.
- **Fix:** It keeps those that arrived within 0.5 s of a batch's start. Keeping all of the first 3 s would let the start of a steady overload wait six times as long.
- **Tests:** `later_overload_refuses_no_query_of_a_batch`.
- **Cost:** The first 0.5 s of a steady overload waits like a batch.
