//! What a verifier accepts and refuses, with real keys.

mod archive;
mod batches;
mod callers;
mod certificates;
mod claims;
mod custody;
mod draw;
mod outcomes;
mod pieces;
mod signatures;
mod terms;
