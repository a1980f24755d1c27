# Counting each record once

**Problem.** A load was identified by the hash of its bytes. A file that was saved again, sorted, converted to Parquet or
exported with one more day was counted twice, and stored rows cannot be removed. The opposite error is as bad: with few
mapped columns, different patients have equal rows.

| Option | Verdict |
| --- | --- |
| A key column | Exact, but it stores something derived from an unmapped identifier, and many exports have none. Not built |
| Drop every row that equals a stored one | Loses records. Not built |
| A digest of all rows, and of each prefix | Misses an export that is sorted by patient. Not built |
| Compare every load with all stored rows | Reading 50M rows back takes 7 s of the owner's CPU, for each small append |
| Samples decide which files overlap, and an exact multiset difference decides which rows are new | Chosen |

**The test.** A load stores its 64 least row hashes with their multiplicities, and hashes of its first and last 16 rows.
Asking whether a sampled row *occurs* in the new file fails for few columns, where every row occurs. Asking whether it
occurs *equally often* works for any columns: under a Poisson model that has a probability of at most 1/e.

**What I missed.** The first version looked up only the earlier files' samples. An independent check loaded a year and
then its March, and got 10,862 rows for 10,000. The union of ten 3-row files, and a copy without one column, were counted
twice too. The new file's sample is now also looked up in the stored rows, up to a million rows or 200 times its size,
against an estimate of how often its rows collide. All those cases now count once or are refused.

**False matches.** None in 280 files of 3 to 20,000 independent synthetic rows from one owner and one period, with seven
mappings from all nine columns down to age and sex.

**Partial overlap is an error.** A file that omits stored rows and has others is a sliding window or a correction. The
two look alike, and adding a corrected row counts its record twice, so the owner has to say which it is.

**Cost.** A 50M-row export with 500 more rows takes 59 s and 0.6 GB on 4 cores, against 42 s for its first load. By
estimate, half of its 164 s of CPU is binary searches; an index on the top bits of the hashes was not tried.
