"""The independent promise check, which uses only public interfaces. See docs/promises.md."""
