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
twice too. The second version also looked up the new file's sample in up to a million stored rows. It still missed
scattered rows under a fifth of the new file, and excerpts of larger files.

**Comparing all rows.** A load now stores its range of dates, and a new file is compared with all stored rows of the
files that overlap it. A new day reads none. The hard part is the null hypothesis:

| Test | Verdict |
| --- | --- |
| A larger sample against an estimated collision rate | Not built: with many rows, any error of the estimate is significant |
| The same, with the weight of at most 64 rows | Kept, as the only test that finds 8 to 20 rows |
| A row that occurs k times is stored k times with probability at most 1/sqrt(2πk) | Kept. It needs no estimate, and finds a repeated date in any columns |
| A row that occurs twice in all is on both sides with probability at most 1/2 | Kept. It needs no estimate, and found 400 rows among 400,000 new and 10 million stored ones |

Two of my versions gave false matches in the seeded test. Comparing only the dates that both sides have makes sparse
files look alike, so the dates between those count too. And an estimate of zero equal rows from 16 stored ones matched
a pair with correlated columns at seed 29; adding 1 fixed that, and raised the smallest detected overlap from 4 rows to 8.

**Error rates.** `VFQ_TEST_SEED_COUNT=300 cargo test -p vfq-ingest row_comparison` gives no false match in 90,300
independent synthetic pairs, and no miss in 3,600 repetitions. The two fixes above came from the first 30 of those seeds.

**Partial overlap is an error.** A file that omits stored rows and has others is a sliding window or a correction. The
two look alike, and adding a corrected row counts its record twice, so the owner has to say which it is.

**Cost.** A 50M-row export with 500 more rows takes 59 s and 0.6 GB on 4 cores, against 42 s for its first load. By
estimate, half of its 164 s of CPU is binary searches; an index on the top bits of the hashes was not tried.
