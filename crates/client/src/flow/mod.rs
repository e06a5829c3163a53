//! Flow control. Servers say what they admit, and the client keeps within that. It reports delay, and infers nothing from it.
//!
//! All but [`admission`] are pure, and are given the time. See journal/decisions/admission.md.

macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static K: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var(concat!("X_", $name)).map_or($default, |it| it.parse().unwrap()));
        *K
    }};
}
pub mod admission;
pub mod budget;
pub mod controller;
pub mod estimator;
mod fading;
pub mod grant;
pub mod lag;
pub mod slow_start;
#[cfg(test)]
mod tests;
mod waitlist;
