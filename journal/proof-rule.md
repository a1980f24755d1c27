# When an answer needs row proofs

A row proof costs an owner about 0.1 to 1 s and the analyst about 9 ms. Proofs from 4,000 owners for each of 300 queries a
second would take over 100,000 cores, so a default answer proves only the contributions that could change a finding.
The [trust model](../docs/trust-model.md#when-a-row-proof-is-required) states the rule. These are its less obvious choices.

| Choice | Reason |
| --- | --- |
| A share is of the *other* owners' total | An owner could otherwise raise its own allowance by lying more |
| A sum counts by its absolute value | A negative lie is as harmful as a positive one |
| The rule is applied again after each exclusion | A large liar that is then excluded would otherwise hide a smaller accomplice |
| Only deciding cells and the total count | A top-20 table would otherwise need the proofs of every rare code |
| A proved answer is fresh when its contributions are complete | Thousands of proofs can take over 10 s, and they concern fixed roots |

## Dropped rows

The first rule covered only returned cells, so a lie of any size could remove a row: 100 false records fail
`HAVING COUNT(*) <= 2000`, and one negative amount drops a row from `ORDER BY SUM(amount) DESC LIMIT 10`.

| Option | Verdict |
| --- | --- |
| Apply the rule to every cell | Right, but each code in which a specialty clinic is large then costs a proof, even far below a top 20 |
| Evaluate the statement again without each large contribution | The fewest proofs, but two owners can keep a row out that neither's removal brings back, and it costs an evaluation for each owner |
| Bound each term over all subsets of the contributions (chosen) | One pass over the groups, and right for any number of liars. It never needs more proofs than the statement without `HAVING` and `LIMIT` |

## Saved answers

A holder could edit a file of release 0.1.0 by removing owners, because an exclusion needs no evidence. No owner or
registry node can attest that another owner was unreachable. So the analyst signs the file, and `vfq verify` names that
analyst. A signature by the registry was rejected: it would show the registry every result, and attest no more.
