# Unambiguous files were refused

- **Found by:** A model tester of data files.
- **Symptom:** The cases `decimal-over-28-digits`, `float-noise-near-zero`, `header-over-64-kib`,
  `notation-evidence-within-65536-rows`, `own-zone-abbreviation-at-fall-back` of `files` were refused.
- **Cause:** Limits of 128 bits, 28 decimal places and 64 KiB; a short first batch; and only the first of a repeated hour.
- **Fix:** Surplus decimal places are dropped before those limits, the header is sought in 1 MiB, the first batch is full, and
  both hours count.
- **Test:** `ordinary_files`.
- **Cost:** The first batch can be larger.
