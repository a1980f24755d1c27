# Wrong input that equals correct input

These cases had tests that asserted the faulty behavior. They are known issues again. In each of the first six, the owner receives the same
bytes as in a correct load. So any rule that refuses the one refuses the other, and only a declaration from the exporter can separate them.

| Wrong input | The correct input with the same bytes | What separates them |
| --- | --- | --- |
| An export that is truncated at a line | The export after its last records were deleted | `--expect-rows`, or compression, whose end is checked |
| Changed records with regenerated keys | New records | `replace`, which needs no key |
| A record that has moved into the range of a `replace`, whose stored row has no key | A new record in the range | One complete export with a key |
| [A footer with valid values](bugs/footer-with-valid-values.md) | A last record | `--footer-lines` or `--footer-pattern` |
| ICD-9's `E8889` | ICD-10-CM's `E88.89` | A column with the code's system, and `--delete-if` |
| [A zeroed sector of plain numbers in Parquet](bugs/zeroed-sector-in-parquet.md) | A column with those zeros | Page checksums |

## What was tried or considered

- **Confirming every loss.** A guard without a threshold would stop each nightly export that has one deletion or reversal. Jobs would then pass `--confirm`
  by themselves, and lose the guards that work.
- **A lower share of equal rows.** [The measured feed](load-modes.md#rows-that-are-equal-by-chance) had 13 of 15 correct nights refused even at 25%.
- **Refusing a Parquet file without checksums.** PyArrow and DuckDB omit them by default. CSV has none either.
- **Refusing ambiguous codes.** ICD-10-CM uses them, and [a narrower rule](file-patterns.md) already refused correct files.
- **The keys of earlier releases.** This part has a fix that was not built. Release `abfe360` stored a fingerprint of each key of a job with `--id-column`, so
  a moved record could be found. That needs its removed reader, whose spellings of a key changed between versions, and an erasure drops the fingerprints.
  Rows that were loaded without a key have none.

## The first row commitment

Release 0.1.0 logged a Merkle root of BLAKE3 hashes, salted with the owner's secret. Binding the first commitment to it means proving one hash for each
row in zero knowledge, and the row proofs cannot express a hash. Revealing the rows to a verifier breaks their confidentiality, and a sample
finds no small change. The gain would be small, because nothing checked that the rows of 0.1.0 were real. The number of rows is bound, and so is every later commitment.

## What an erasure leaves

- **The old blocks.** Overwriting the unlinked file was considered and not built. An operator may copy `rows` while the owner runs, and a copy in progress
  would then get zeros with exit code 0. That trades a leak for a lost backup. It also removes nothing from flash storage or a copy-on-write file system.
- **The salted hash.** The logged root of the row log covers each erased row for good, so the owner needs its hash to extend that log. The salt follows from the
  owner's first key, so that the original files alone can restore a lost disk. Random salts could be erased, but a lost disk would then always need a reset.
