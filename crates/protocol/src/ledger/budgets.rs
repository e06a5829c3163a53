//! What each broker and key has spent of its budget of weight, as token buckets that refill in a day of the log's time.
//!
//! Only a bucket that is not full is stored. A broker that spends less in a block than it earns in that block's time is in
//! neither the state nor the delta.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashMapExt};
use proofs::codec::List;
use proofs::registry::Registry;
use proofs::transaction::BLOCK_TRANSACTIONS_MAX;
use proofs::{BrokerId, Hash, PeerId, Writer};

const DAY_MS: u128 = 24 * 60 * 60 * 1000;
/// More than three buckets for each peer that a registry can hold, and seven for each broker.
const DEBTS_MAX: usize = 4 << 20;

/// Weight times [`DAY_MS`], so that a millisecond earns a whole number and nothing is rounded.
type Tokens = u128;

/// One of a broker's separate allowances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(super) enum Fund {
    General,
    /// For giving things up and for the registry's actions, once the general fund is spent.
    Reserve,
    /// For the root key, once the other funds are spent.
    Root,
    /// For what peers say of themselves, such as heartbeats, so that a broker's own traffic never costs it its seats.
    Duties,
}

/// A broker's fund, or one key's share of that fund.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct Bucket {
    broker: BrokerId,
    fund: Fund,
    key: Option<PeerId>,
}

/// The weight that one block took from each bucket that it did not leave full, in order.
pub(super) type Charges = List<(Bucket, u32), { 2 * BLOCK_TRANSACTIONS_MAX }>;
/// What each bucket that is not full lacks, in order.
pub(super) type Debts = Arc<List<(Bucket, Tokens), DEBTS_MAX>>;

#[derive(Clone, Debug)]
pub struct Budgets {
    pub(super) debts: Debts,
    /// Each broker's daily weight, by its number. This follows from the registry.
    daily: Arc<[u64]>,
}

/// The charges of the block being decided.
pub(super) struct Tab<'a> {
    budgets: &'a Budgets,
    elapsed: Duration,
    /// Each bucket's tokens that are left, and the weight taken from it.
    open: HashMap<Bucket, (Tokens, u32)>,
}

fn tokens(weight: impl Into<u128>) -> Tokens {
    weight.into() * DAY_MS
}

/// The buckets that must all have room for `payer` to draw on `fund`.
fn buckets(Writer { broker, peer }: Writer, fund: Fund) -> impl Iterator<Item = Bucket> {
    let keys = [None, Some(peer)].into_iter().take(if fund == Fund::Root { 1 } else { 2 });
    keys.map(move |key| Bucket { broker, fund, key })
}

/// `digest`, extended to cover `entries`. With none it is unchanged, as protocol version 1 needs.
pub(super) fn digest_with<T: BorshSerialize>(digest: Hash, entries: &[(Bucket, T)]) -> Hash {
    if entries.is_empty() { digest } else { Hash::of("budgets", &(digest, entries)) }
}

impl Budgets {
    pub(super) fn new(registry: &Registry, debts: Debts) -> Self {
        let stakes = || registry.brokers().map(|(_, broker)| broker.stake);
        let total = stakes().map(u64::from).sum();
        Self { debts, daily: stakes().map(|stake| registry.budget().daily(stake, total)).collect() }
    }

    /// The weight that `broker` has left for ordinary transactions.
    pub fn left(&self, broker: BrokerId) -> u64 {
        (self.balance(Bucket { broker, fund: Fund::General, key: None }, Duration::ZERO) / DAY_MS) as u64
    }

    /// The weight that `bucket` holds when it is full, and earns in a day.
    fn size(&self, bucket: Bucket) -> u64 {
        let daily = self.daily.get(bucket.broker.0 as usize).copied().unwrap_or(0);
        match (bucket.fund, bucket.key) {
            (Fund::General, None) => daily,
            (Fund::General, Some(_)) => daily / 4 * 3,
            (Fund::Reserve | Fund::Duties, None) => daily / 16,
            (Fund::Reserve | Fund::Duties, Some(_)) | (Fund::Root, _) => daily / 64,
        }
    }

    fn earned(&self, bucket: Bucket, elapsed: Duration) -> Tokens {
        u128::from(self.size(bucket)) * elapsed.as_millis()
    }

    fn debt(&self, bucket: Bucket) -> Tokens {
        self.debts.binary_search_by_key(&bucket, |(each, _)| *each).map_or(0, |found| self.debts[found].1)
    }

    fn balance(&self, bucket: Bucket, elapsed: Duration) -> Tokens {
        (tokens(self.size(bucket)) + self.earned(bucket, elapsed)).saturating_sub(self.debt(bucket))
    }

    /// Starts on a block that is dated `elapsed` after its parent, and has about so many transactions.
    pub(super) fn tab(&self, elapsed: Duration, transactions: usize) -> Tab<'_> {
        Tab { budgets: self, elapsed, open: HashMap::with_capacity(transactions) }
    }

    /// The budgets after a block that is dated `elapsed` after its parent, under the same terms and stakes.
    pub(super) fn after(&self, elapsed: Duration, charges: &Charges) -> Self {
        let charged = charges.iter().map(|(bucket, weight)| (*bucket, tokens(*weight)));
        let mut owed = Vec::from_iter(self.debts.iter().copied().chain(charged));
        owed.sort_by_key(|(bucket, _)| *bucket);
        let debts = owed.chunk_by(|a, b| a.0 == b.0).filter_map(|parts| {
            let (bucket, sum) = (parts[0].0, parts.iter().map(|(_, part)| part).sum::<Tokens>());
            Some((bucket, sum.saturating_sub(self.earned(bucket, elapsed)))).filter(|(_, debt)| *debt > 0)
        });
        Self { debts: Arc::new(List::first_of(debts)), daily: self.daily.clone() }
    }
}

impl Tab<'_> {
    /// Takes `weight` from `fund` if both the broker and its key have that much left there.
    pub fn charge(&mut self, payer: Writer, fund: Fund, weight: u32) -> bool {
        let Self { budgets, elapsed, open } = self;
        let has_room = buckets(payer, fund).all(|bucket| {
            open.entry(bucket).or_insert_with(|| (budgets.balance(bucket, *elapsed), 0)).0 >= tokens(weight)
        });
        for bucket in buckets(payer, fund).filter(|_| has_room) {
            let (left, taken) = open.get_mut(&bucket).expect("it was just opened");
            (*left, *taken) = (*left - tokens(weight), *taken + weight);
        }
        has_room
    }

    /// The seconds until `fund` can pay for `weight`, if nothing else is spent. Zero if it can now.
    pub fn wait_seconds(&self, payer: Writer, fund: Fund, weight: u32) -> u32 {
        let wait = |bucket| {
            let (size, taken) = (self.budgets.size(bucket), self.open.get(&bucket).map_or(0, |open| open.1));
            let needed = self.budgets.debt(bucket) + tokens(taken) + tokens(weight);
            let short = needed.saturating_sub(tokens(size) + self.budgets.earned(bucket, self.elapsed));
            short.div_ceil(1000 * u128::from(size.max(1))).try_into().unwrap_or(u32::MAX)
        };
        buckets(payer, fund).map(wait).max().unwrap_or(0)
    }

    /// A charge that the block's own time earns back changes no state, and is left out.
    pub fn into_charges(self) -> Charges {
        let lasting = self.open.into_iter().filter_map(|(bucket, (left, taken))| {
            (taken > 0 && left < tokens(self.budgets.size(bucket))).then_some((bucket, taken))
        });
        let mut charges = Vec::from_iter(lasting);
        charges.sort_unstable();
        List::new(charges).expect("a transaction is charged to two buckets at most")
    }
}

#[cfg(test)]
mod tests {
    use proofs::registry::Budget;

    use super::super::weight::BLOCK_WEIGHT_MAX;
    use super::*;

    /// Charges each broker's one key its share of five full blocks a second, for so many hours of each of three days.
    fn affords(shares: &[f64], hours: u64) -> bool {
        let (step, sum) = (Duration::from_secs(60), shares.iter().sum::<f64>());
        let daily = vec![Budget::default().daily(1, shares.len() as u64); shares.len()].into();
        let mut budgets = Budgets { debts: Debts::default(), daily };
        (0..3 * 24 * 60).all(|minute| {
            let mut tab = budgets.tab(step, 0);
            let mut busiest = (0..20).zip(shares).filter(|_| minute / 60 % 24 < hours);
            let is_paid = busiest.all(|(broker, share)| {
                let weight = (300 * BLOCK_WEIGHT_MAX) as f64 * share / sum;
                tab.charge(
                    Writer { broker: BrokerId(broker), peer: PeerId(broker) },
                    Fund::General,
                    weight as u32,
                )
            });
            budgets = budgets.after(step, &tab.into_charges());
            is_paid
        })
    }

    #[test]
    fn default_budgets_allow_a_daily_peak_of_full_blocks_with_a_few_brokers_far_busier_than_the_rest() {
        let zipf = Vec::from_iter((1..=3000).map(|rank| 1.0 / f64::from(rank)));
        assert!(affords(&zipf, 6));
        assert!(!affords(&zipf, 24));
        assert!(affords(&[1.0; 4], 24));
    }
}
