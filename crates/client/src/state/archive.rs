//! The archive's epochs and stripes that were fetched lately.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use proofs::bundle::Catalog;
use proofs::pieces::Gathered;
use proofs::{Epoch, Height};
use protocol::archive::View;
use tokio::sync::OnceCell;

use crate::Error;

const REMEMBERED_MAX: usize = 8;

pub type Opened = Arc<(View, Catalog)>;

#[derive(Default)]
pub struct Archive {
    pub epochs: Remembered<Epoch, Opened>,
    pub stripes: Remembered<Height, Arc<Vec<Gathered>>>,
}

/// The last few things that were fetched. Those who want the same one at once share the work.
pub struct Remembered<K, T>(Mutex<VecDeque<(K, Arc<OnceCell<T>>)>>);

impl<K, T> Default for Remembered<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: PartialEq, T: Clone> Remembered<K, T> {
    pub async fn get(&self, key: K, fetch: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let cell = {
            let mut all = self.0.lock();
            let known = all.iter().position(|(other, _)| *other == key).and_then(|place| all.remove(place));
            all.truncate(REMEMBERED_MAX - 1);
            all.push_front(known.unwrap_or((key, Arc::default())));
            all[0].1.clone()
        };
        cell.get_or_try_init(|| fetch).await.cloned()
    }

    pub fn forget(&self, key: &K) {
        self.0.lock().retain(|(other, _)| other != key);
    }
}
