# The servers' program had call sites of the dishonest owner's hooks

- **Found by:** A model review of the known bugs
- **Symptom:** None at run time. Without the feature `simulation` nothing could install a hook, but the trait and its calls were compiled.
- **Cause:** Only the option that holds the hook depended on the feature.
- **Fix:** The trait `Interceptor` and every use of it depend on the feature.
- **Test:** The lint stage builds the servers' program, in which any remaining use is a compile error, and checks that no crate of it has
  the feature. No test fails at run time without this change.
- **Cost:** None.
