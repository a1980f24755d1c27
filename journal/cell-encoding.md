# The encoding of cells

## Problem

An analyst's link has 100 Mbit/s, and 4,000 owners each send a result. An answer above about 9 MB misses the target of one second by its
transfer alone, and about 1% of the realistic workload did. Those were tables of the most frequent codes, and dense tables such as
month by age band by sex. The first encoding wrote each cell as the gap between packed keys and the count, in adaptive exponential Golomb codes.

## Where the bits went

Bits a cell in results above 1 kB, for one owner of 3 million rows on the tuning workload of 17,776 statements. These figures and those of the
options come from a program that only counts bits.

| Shape | Keys before | Keys after | Counts before | Counts after | Estimated entropy of the counts |
| --- | --- | --- | --- | --- | --- |
| Dense tables | 1.85 | 0.10 | 8.76 | 6.08 | 5.0, for Poisson noise around the prediction |
| Diagnosis categories | 4.47 | 2.18 | 8.33 | 8.28 | 8.2, from the histogram of their bit lengths |
| Drug subgroups | 10.39 | 2.95 | 8.18 | 8.11 | 7.9, likewise |

The wrong guess was that keys were half of every table of codes. For diagnoses they were a third, and the rest is counts that no neighbor predicts.
Only 6 of the 324 results above 1 kB had a measure. It now takes 1.4 bits a cell for NULL values and 17 for the sum.

## What each change gains by itself

| Change to the first encoding | Mean result, bytes | p98 | p99 | p99.5 |
| --- | --- | --- | --- | --- |
| None | 98.2 | 950 | 1,799 | 2,248 |
| The field of counts adapts at once and then slowly. All later rows include this. | 97.6 | 950 | 1,793 | 2,252 |
| Keys as runs that omit shared digits | 92.3 | 907 | 1,417 | 2,072 |
| Measures predicted from the count and the mean so far | 95.9 | 950 | 1,793 | 2,252 |
| A grid, without predictions | 91.6 | 845 | 1,684 | 2,141 |
| A grid, predicted from the column's mean | 81.2 | 733 | 1,445 | 2,081 |
| A grid, predicted from the column's mean and the line so far | 78.2 | 664 | 1,315 | 2,045 |
| All | 69.9 | 605 | 1,073 | 1,446 |

Not kept:

- Rice codes with an escape after 4 zeros saved 2% of dense tables, and cost small results 1%.
- Folding differences at zero, since counts are not negative, saved 0.2% of the mean.
- A symbol for each key in place of runs cost tables of 40 to 1,000 bytes 0.2 bits a cell, and was as good for codes.
- Changing the rate of a moving average or a field's first state by one step moved the mean by at most 0.6%. So did a limit of 2 or 8 positions for each cell.
- Branch-free stores in the grid's decoder showed no clear gain, and allocated the grid before reading it.

An alphabet for each position of a code was not built. A shared table of code frequencies would predict counts by code, but the format would then depend on the data.

## Result

The cells of an answer in MB, on a workload that was not used for tuning (seed 4242, 18,548 statements). Each is 4,000 times the mean of ten
owners of 1 to 5 million rows, from `index_benchmark --each`. Signatures and hashes come on top, and did not change.

| Encoding | Mean | p98 | p99 | p99.5 | Largest | Above 8 MB |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.328 | 3.08 | 5.83 | 8.14 | 33.6 | 0.54% |
| After | 0.234 | 1.94 | 3.67 | 5.52 | 19.1 | 0.13% |

Of the 68 statements that remain above 6 MB, 54 are tables of the most frequent codes.

## Costs

- Results of up to 8 bytes grew by 1% on average, under 0.1 byte. Those of 8 to 40 bytes shrank by 12%.
- Both directions take about twice as long. In profiles on a heavily overloaded machine, encoding a mean result went from 1.1 to 2.3 µs, and decoding it from 0.9 to 1.9 µs.
  In the quietest run, decoding and adding a large result took 22 ns a cell for dense tables and 27 for codes, against 15 and 16.
- A cell can now take one bit, however long its key is. The limit on groups still bounds the decoder's memory, but fewer bytes reach it.
