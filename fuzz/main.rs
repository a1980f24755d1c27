//! The libFuzzer entry point of every target.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| vfq_fuzz::run_target(env!("CARGO_BIN_NAME"), input));
