//! Keepers that serve, fold, fall behind, lose their disks and meet liars.

mod catching_up;
mod last_copy;
mod serving;
mod world;
