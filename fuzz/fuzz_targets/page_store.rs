#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| pagegate_fuzz::check_page_store(input));
