# A parameter compared with a literal cast to `TEXT` was refused

- **Found by:** A model tester of the proxy fixes
- **Symptom:** Through R and psqlODBC, `$1 > '10'::TEXT` with `"9"` was refused as ambiguous. `1427fc7` answered it.
- **Cause:** The check of quoted numbers saw the literal without its cast.
- **Fix:** A literal with a cast is not checked.
- **Test:** `literal_with_a_cast_makes_no_comparison_ambiguous`
- **Cost:** None known.
