//! The types that each system's functions take or return.

/// What a file keeps when it is renamed or written, and no copy of it has. Peers store it, so it must outlast a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub inode: u64,
    /// Tells apart two files that have had the same inode.
    pub generation: u128,
}

#[derive(Clone, Copy, Debug)]
pub enum Signal {
    /// Asks for an orderly stop.
    Stop,
    Kill,
    Pause,
    Resume,
}
