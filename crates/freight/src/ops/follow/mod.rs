//! What feeds are built on: watches, lapses, former plans and a backlog.

pub mod backlog;
pub mod facility;
pub mod follower;
pub mod former_plans;
pub mod lapses;
pub mod recall;
pub mod tags;
