# One certificate across retractions

## Problem

Each retracting root started a span, and each span read and proved all rows again. An owner may retract eight times at once, and then once a period. So a period cost
two to nine times the fixed part, Certified took 951 s with four owners, and an owner of 50 million rows exhausted its budget after four retractions and withheld its results.
A profile of one span is flat: the innermost loop has 11% of the time, and nothing else 5%. The number of spans was the only large factor.

## Options

| Option | Result |
| --- | --- |
| Delay a retracting root that the budget cannot afford | Not built. It delays corrections by up to a period, and saves nothing for small owners |
| A larger budget | Not built. Nine spans of 50 million rows are charged 2,350 CPU s and 228 MB |
| Negative weights for later retractions, matched with any row of the span | Unsound. An owner retracts an invented row, and appends it later. The versions between them count it -1 times |
| The same, matched only with the first root's rows | Sound, but a correction of a recent row would still start a span |
| A second marked column, with the version of each retraction's row | Another lookup for every row |
| **Number the runs of retractions from the last, and mark a row with the number of its retraction** | A row's allowed marks are then one range from 0, which the existing lookup checks. The mark is both the numerator and a word of the denominator |

The mark must be in the denominator: otherwise two rows with mark 1 cancel one retraction with mark 2. The marks no longer are a factor of the row sum, which saves a leaf.
The prover still omits the first root's retractions and their rows from its passes. Later retractions join the small batch of appended rows, with weight -1.

A span has at most 32 later retracting roots, so that marks fit a byte. Only an owner that restores its rows after a reset can exceed that in a period.

## Measurements

`certificate_benchmark --retractions 100`, with 3 million rows and realistic statements. Single runs on a loaded machine, in CPU seconds.

| Retracting roots among 180,000 statements | Before: spans; proving; verifying; size | After |
| --- | --- | --- |
| None | 1; 47 to 51; 4.0 to 4.2; 1.4 MB | 1; 48; 4.3; 1.4 MB |
| 1 | 2; 71; 5.9; 2.8 MB | Not run |
| 8 | 9; 208; 12; 12.4 MB | 1; 46; 4.1; 1.4 MB |

The figures for 2 and 9 spans are multiples of one measured span of 90,000 and of 20,000 statements. 48 s are 0.08 cores.
One span of 50 million rows with 300 statements and two retracting roots took 387 s on twelve loaded threads, where the budget charges about 264.

**No second reader has reviewed this argument yet.** The tests forge marks above their range, of another run, and in sums.
