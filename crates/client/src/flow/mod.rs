//! Flow control. Servers say what they admit, and the client keeps within that. It reports delay, and infers nothing from it.
//!
//! All but [`admission`] are pure, and are given the time. See journal/decisions/admission.md.

pub mod admission;
pub mod budget;
pub mod controller;
pub mod estimator;
mod fading;
pub mod grant;
pub mod lag;
#[cfg(test)]
mod tests;
mod waitlist;
