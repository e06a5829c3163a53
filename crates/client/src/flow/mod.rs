//! Flow control. Servers say what they admit, and the client keeps within that: it never infers an overload from delay.
//!
//! All but [`admission`] are pure, and are given the time. See journal/decisions/admission.md.

pub mod admission;
pub mod budget;
pub mod controller;
pub mod estimator;
pub mod grant;
#[cfg(test)]
mod tests;
