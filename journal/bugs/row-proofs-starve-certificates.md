# One analyst's row proofs made an owner overdue

- **Found by:** a model tester of certificates and proofs.
- **Symptom:** An owner of one core and 400,000 rows missed the first deadline of a period of 10 s, beside three loops of queries with row proofs.
- **Cause:** Certificates [stay at niceness 10](../certificate-priority.md), and several row proofs ran at niceness 3.
- **Fix:** From one period after a period's end until its certificates are proved, new row proofs start at niceness 10 too. The certificate keeps its work, and gets the share that
  a restart at niceness 3 gave it. Pausing row proofs would have made them miss their own deadlines.
- **Tests:** `row_proofs_rank_with_a_certificate_only_while_it_is_late`.
- **Cost:** Meanwhile, the row proofs of that process rank below the slow lane.
