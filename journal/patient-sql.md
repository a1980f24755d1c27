# Patients in SQL

## The problem

Fifteen of 25 published analyses needed a patient's identity. Analysts spell one cohort with `HAVING`, `IN`, `EXISTS`, joins or set
operations, while owners prove one kind of scan: a filter on rows, and a condition on up to eight aggregates for each patient.

## Options

| Option | Result |
| --- | --- |
| Match known statement shapes | Each combination of spellings needs its own pattern. Not built |
| Translate every table to a filter on `records` and named expressions | Chosen. A patient's aggregates are derived columns, so the existing conditions, `CASE` and groupings apply to them. `MIN`, `MAX` and flags become tests of counts |

## Decisions

- **Distinct counts never add across a patient's rows.** A `CASE` on one column becomes one partition. A filter is divided into
  several scans only if a grouping separates them. Any other plan is refused.
- **Rows without a key.** Scans skip them, while SQL makes them one patient. Instead of refusing every statement without
  `IS NOT NULL`, the plan counts the rows that would matter, and evaluation fails if there is one.
- **Sums over a cohort** come from a histogram, because a patient scan has no measures. That makes the column count as grouped.
- **Masking** first used the patients of a value's filter. That showed the sum of one person's 15 refills in a group of 31 patients,
  since the other 30 had NULL. Each aggregated attribute now has its own count of patients, which can cost one more scan.
- **Masking without the key** first counted records, so one person's 15 refills showed. Parsing such a statement as if it named the key
  would exclude owners without one, refuse merged groups and end its certification. A second query would see other owners and rows.
  Instead a masked plan adds patient scans for the holders, in the same round. They decide no value and no row, so certificates need
  not cover them. An unmasked plan is unchanged.
- **Differences in an outer `SELECT`** carry two counts, of patients and of records. Masking whenever the patients are equal would
  hide every `total / n - 1`.
- **One person's history.** A cohort's records cannot be grouped by both a code prefix and periods under a year. A least cohort size
  was rejected: an owner that omits a small cohort gives wrong totals, one that refuses it reveals its size and fails coverage, and
  two padded cohorts subtract to the one person anyway. No rule on exact counts stops a filter for each code, so that remains in the
  trust model, and is why owners opt in.
- **Identifiers.** The hash ignores case and number formats, since a spreadsheet that drops leading zeros would otherwise split a
  person silently. That can merge two people, which ingest detects only within one file.

## Result

Nineteen of the 25 analyses run as one statement, verify from a saved answer and equal DuckDB
(`crates/vfq/tests/cli/differential/analyses.sql`). Four of those omit their observation periods, and one its count of encounters.
The other six need observation periods, list sizes or episodes for their result itself.
