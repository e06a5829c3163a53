//! The rights and limits that a federation promises. They are stated afresh here, so that a mistake in the
//! peers' own rules cannot excuse itself.

/// A transaction commits no more than this many blocks after the block that follows its read.
pub const WINDOW_BLOCKS: u32 = 64;
pub const CHOICES_MAX: usize = 32;
/// A federation must take a transaction of this many keys and bytes, and may refuse a larger one.
pub const KEYS_PROMISED: usize = 1000;
pub const BYTES_PROMISED: usize = 256 << 10;

#[derive(Clone, Debug, clap::Args)]
pub struct Rules {
    /// The namespaces that any broker may write
    #[arg(long, value_delimiter = ',', default_value = "dock,trailer")]
    pub shared: Vec<String>,
    /// The shared namespaces in which no broker may write over another's row
    #[arg(long, value_delimiter = ',', default_value = "held")]
    pub held: Vec<String>,
    /// The number of the broker that may write over any held row
    #[arg(long)]
    pub steward: Option<u32>,
}

/// The rules of a local federation.
impl Default for Rules {
    fn default() -> Self {
        Self { shared: vec!["dock".into(), "trailer".into()], held: vec!["held".into()], steward: None }
    }
}

fn namespace(key: &str) -> &str {
    key.split('/').next().unwrap_or_default()
}

impl Rules {
    pub(super) fn is_held(&self, key: &str) -> bool {
        self.held.iter().any(|held| held == namespace(key))
    }

    pub(super) fn is_shared(&self, key: &str) -> bool {
        self.shared.iter().any(|shared| shared == namespace(key)) || self.is_held(key)
    }

    pub(super) fn may_write(&self, broker: u32, key: &str) -> bool {
        self.is_shared(key) || namespace(key).strip_prefix("@b") == Some(&broker.to_string())
    }

    /// The broker, if it may write over only its own row at this key.
    pub(super) fn holder(&self, broker: u32, key: &str) -> Option<u16> {
        (self.is_held(key) && self.steward != Some(broker)).then_some(broker as u16)
    }
}

fn is_path(text: &str) -> bool {
    text.len() <= 200 && text.contains('/') && !text.bytes().any(|byte| byte.is_ascii_control())
}

pub fn is_folder(text: &str) -> bool {
    is_path(text) && text.ends_with('/')
}

pub fn is_row(key: &str, value: Option<&str>) -> bool {
    is_path(key) && !key.ends_with('/') && value.is_none_or(|value| value.len() <= 16 << 10)
}
