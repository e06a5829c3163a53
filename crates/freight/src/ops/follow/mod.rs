//! What feeds are built on: watches, lapses and a backlog.

pub mod backlog;
pub mod facility;
pub mod follower;
pub mod lapses;
pub mod recall;
pub mod tags;
