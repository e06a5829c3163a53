//! The watches that feeds are built on.

pub mod facility;
pub mod follower;
pub mod lapses;
