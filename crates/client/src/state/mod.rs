//! What a client remembers between calls. `Core` holds one of each, and none of them knows of `Core`.

pub mod adds;
pub mod archive;
pub mod bulk;
pub mod canvass;
pub mod coalesce;
pub mod demand;
pub mod forward;
pub mod gathering;
pub mod host;
pub mod keepers;
pub mod key_material;
pub mod lease;
pub mod outbox;
pub mod proxies;
pub mod rebuilt;
pub mod registry;
pub mod scans;
pub mod stages;
pub mod stored;
pub mod trust;
