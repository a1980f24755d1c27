# What a value rests on

**Problem.** Testers showed small cells through a mask in ten ways. An outer `SELECT` saw only two numbers for each cell, so it guessed
what a difference or a sum leaves, and each guess had its own leak.

**Decision.** A value rests on the patients who contribute something other than zero to it, and its count is a lower bound on them.
Every cell carries a trace: that count, and the value as a product of linear combinations of aggregates. Inner and outer formulas
share the code that combines traces. An outer sum is one more aggregate, which remembers its parts, so `SUM(total) - SUM(part)`
cancels in each group. The patients that must remain of a difference are those of one aggregate less all those of the opposite sign.

| Option | Why not |
| --- | --- |
| Repair each outer operator | Two numbers cannot represent `total - women - men`, or a rate that a later `SELECT` subtracts |
| Subtract lower bounds on patients, as before | Their difference is no lower bound |
| Expand an outer sum into the formula that reads it | Quadratic for a window. The rule for nonlinear differences would also compare all groups' counts, and mask most differences of shares |
| Treat every outer sum as a whole | With shared patients, `1 - n / SUM(n) OVER ()` is masked for the largest group. It remains the fallback beyond 2^18 parts for all rows together |
| Mask the keys of a row that `HAVING COUNT(*) = 3` selects | The row's presence still answers the test. So the row is omitted, and the warning depends only on the statement |
| Refuse a mask that is added after the query | Old files with such a mask would not verify. They now verify with every value masked |

A plain scan does not say how many of its values are 0. So a masked sum gets a second patient scan, of the values other than 0. The
first one stays, because it gives the records without a key. Saved files fix their scans, so that is a new plan, `MaskedSums`.

A plain scan [counts the zeros without a key](bugs/mask-ignores-rejected-rows-and-unkeyed-zeros.md) too.

An outer aggregate also rests on [each test of each row](bugs/mask-ignores-case-conditions.md).

## Outer SELECTs

Two rounds of patches listed the operators that test a value, and testers found more: arithmetic, keys, and totals of means. So the
default is now the other way round. Any function of shown values is safe, so an outer aggregate rests on each input by itself. The
exceptions are a short list of *forms* (`record_counts/forms.rs`), which follow from the statement and not from the data. A value
of such a form is hidden only among values with the same operations and constants.

| Option | Why not |
| --- | --- |
| No exceptions | One small site would mask the documented `STDDEV(rate)`, and every share of a total |
| Decide by the value's product of aggregates | It omits roundings and cancels numerically, so the mask itself would depend on the small value |
| Let a heavier addend hide a lighter one | The remainder of `1000 * large + small` is the small value |
| Make each rate a new aggregate of the algebra | Two spellings of one mean would not cancel. A total keeps only how many patients remain without one group, and without all but one |
| One count for all rejected rows | It masked every outer group. A rejected row now stays as an absent one, which later keys and conditions treat like any other |

A wrong guess: only a difference can cancel a total. The generated test found that the sum of two means plus twice their standard deviation is twice the larger.

**Limits.** A reader who knows the large groups' values can subtract them from a plain statistic. `ORDER BY` with `LIMIT`, a quantile
and an overflow error compare a small value with others.

**Cost.** One more patient scan for each masked sum or mean. With an outer `SELECT`, the groups are traced on one thread, and their traces are kept until it ends.
On 98,288 groups, evaluation took 1.5 to 2.5 s of CPU with an outer sum or a window, and 0.76 s without one, in a test build on a loaded
machine. The previous release's optimized build took 0.7 to 0.8 s, and 0.48 s.
