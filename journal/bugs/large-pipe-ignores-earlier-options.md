# A pipe over 64 MiB added its overlap again after a change of options

- **Found by:** A model developer, as a limit of [an earlier fix](time-zone-doubles-grown-file.md).
- **Symptom:** With a new `--time-zone`, a pipe of 69 MiB added 645,831 rows instead of 500,000.
- **Cause:** Only converted rows were spooled, to keep unmapped columns off the disk, and they cannot be read with other options.
- **Fix:** The bytes are spooled, encrypted with a BLAKE3 keystream whose random key stays in memory. A pipe is then read like a file, also
  for a byte prefix and after an announcement.
- **Rejected, without code:** Refusing such a pipe. The earlier options stay recorded, so one new `--null` would stop the job for good.
- **Tests:** `large_pipe_is_compared_under_the_options_of_an_earlier_load`, `spool_returns_its_bytes_and_encrypts_them_with_its_own_key`.
- **Cost:** `TMPDIR` needs room for the whole pipe, and each pass parses it. With unchanged options, that pipe of a million rows took 5.3 s
  instead of 3.0 s, and 4.9 s as a file (one run each on 5 shared cores).
