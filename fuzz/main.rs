//! Hands libFuzzer's inputs to the target that `HARBORLINE_FUZZ_TARGET` names.

#![no_main]

use std::sync::LazyLock;

static RUN: LazyLock<fn(&[u8])> = LazyLock::new(|| {
    let name = std::env::var("HARBORLINE_FUZZ_TARGET").expect("HARBORLINE_FUZZ_TARGET names a target");
    hostile::TARGETS.iter().find(|target| target.name == name).expect("there is such a target").run
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| RUN(bytes));
