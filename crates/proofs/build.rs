//! Decides whether `bls/pairing` compiles its vector code. Unoptimized, that takes 25 times as long as `blst`'s
//! assembly, which a program's debug build of the client would feel at every header.

fn main() {
    let setting = |name| std::env::var(name).unwrap_or_default();
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(vector_pairing)");
    if setting("CARGO_CFG_TARGET_ARCH") == "x86_64" && ["2", "3"].contains(&&*setting("OPT_LEVEL")) {
        println!("cargo::rustc-cfg=vector_pairing");
    }
}
