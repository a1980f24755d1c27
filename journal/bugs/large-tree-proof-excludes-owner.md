# A large tree proof excluded its owner with `--standing-only`

**Found by:** A model developer, while fixing the size limits of results.

**Symptom:** `answers/honest_view_proof_is_invalid` with `--standing-only` listed an honest owner as `proof_too_large`. So did any
proof above 4 MiB.

**Cause:** Without a round as the alternative, the client took the limit for the owner's failure.

**Fix:** The query fails with exit code 2 if an honest owner could have such a proof (`examine_tree_proof`). That takes enough rows,
and either an estimate above 1/64 of the limit, scaled to the owner's rows, or an announced attribute whose keys the estimate only
guesses.

**Test:** `large_tree_proof_excludes_no_owner_with_standing_only_unless_it_is_implausible`. It replaces a known-issue test whose
owner had 2,000 rows at most and made the same report as the dishonest owner of the chaos tests, which must be excluded. No client
can pass both, so the new test keeps that case as an exclusion and adds one that an honest owner can cause.

**Cost:** A dishonest owner with over about 30,000 rows can fail such statements with `--standing-only`. The error names it. An
honest proof on base attributes that is over 64 times its estimate would still exclude its owner; none is known.
