# SQLAlchemy could not reflect the table

- **Found by:** A model tester of the clients.
- **Symptom:** `autoload_with` failed with "no such table: pg_constraint".
- **Cause:** An empty catalog was simplified away, except as the optional side of a join, where it needs a table.
- **Fix:** The catalogs have the tables and functions that SQLAlchemy 2.0 and 2.1 read.
- **Tests:** `tests/test_sqlalchemy.py`.
- **Cost:** The tests need SQLAlchemy.
