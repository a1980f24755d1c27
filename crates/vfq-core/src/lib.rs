//! Schema, query model, log entries, registry state rules and encodings. No I/O and no clock.
