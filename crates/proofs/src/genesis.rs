//! What a federation's founders agree on, and the one thing that a verifier takes on trust.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::BlsSignature;
use crate::codec::{self, List};
use crate::pool::{Pool, Roster};
use crate::registry::{Name, Registry};
use crate::table::Table;
use crate::{Epoch, FederationId, Hash, Header, Height, Round, Shards, Time};

/// A genesis file starts with this. The last byte is the format's version.
const MAGIC: &[u8; 12] = b"harborline\0\x01";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settings {
    pub shards: Shards,
    pub epoch_blocks: u64,
    /// How many candidates each seat has in an epoch.
    pub crew: u8,
    /// A shard's runs are folded this many blocks apart.
    pub fold_period: u64,
    pub keepers_per_shard: u8,
    /// Only in such a federation can a peer be told to lie.
    pub for_tests: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Founding {
    pub name: Name,
    pub time: Time,
    pub settings: Settings,
    pub registry: Arc<Registry>,
    /// The root of each shard's imported rows, or none at all if the store starts empty.
    pub imported: List<Hash, { Shards::COUNT_MAX }>,
}

/// A founding that makes sense, and what follows from it.
#[derive(Clone, Debug)]
pub struct Genesis {
    founding: Founding,
    federation: Federation,
    pool: Arc<Pool>,
}

/// The part of genesis that every check needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Federation {
    pub id: FederationId,
    pub settings: Settings,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadGenesis {
    #[error("this is not a genesis file")]
    NotGenesis,
    #[error("this genesis file is of version {0}, which is too new for this program: upgrade it")]
    TooNew(u8),
    #[error("the genesis file is damaged ({0}): get a fresh copy from another peer")]
    Damaged(#[from] codec::Malformed),
    #[error("{0}")]
    Setting(&'static str),
}

impl Default for Settings {
    fn default() -> Self {
        let shards = Shards::new(1024).expect("a power of two");
        Self { shards, epoch_blocks: 1000, crew: 5, fold_period: 32, keepers_per_shard: 20, for_tests: false }
    }
}

impl Settings {
    pub fn epoch_of(&self, height: Height) -> Epoch {
        Epoch(height.0.div_ceil(self.epoch_blocks).try_into().unwrap_or(u32::MAX))
    }

    /// The height of `epoch`'s closing block.
    pub fn closing(&self, epoch: Epoch) -> Height {
        Height(u64::from(epoch.0) * self.epoch_blocks)
    }

    /// The height whose block draws the pool that follows `epoch`.
    pub fn drawing(&self, epoch: Epoch) -> Height {
        self.closing(epoch).minus(self.epoch_blocks / 2)
    }

    fn check(&self) -> Result<(), BadGenesis> {
        let need = |holds, otherwise| if holds { Ok(()) } else { Err(BadGenesis::Setting(otherwise)) };
        need((2..=1 << 20).contains(&self.epoch_blocks), "an epoch has 2 to 1,048,576 blocks")?;
        need((1..=Roster::CREW_MAX).contains(&self.crew.into()), "a crew has 1 to 5 members")?;
        need((1..=64).contains(&self.fold_period), "folds are 1 to 64 blocks apart")?;
        need(self.keepers_per_shard > 0, "a shard needs a keeper")
    }
}

impl Genesis {
    pub fn new(founding: Founding) -> Result<Self, BadGenesis> {
        let settings = founding.settings;
        settings.check()?;
        if ![0, settings.shards.count()].contains(&founding.imported.len()) {
            return Err(BadGenesis::Setting("an import has one root for each shard"));
        }
        let federation = Federation { id: FederationId(Hash::of("federation", &founding)), settings };
        let pool = Pool::draw(federation, Epoch(1), federation.id.0, &founding.registry, &[]);
        Ok(Self { founding, federation, pool })
    }

    pub fn from_file(bytes: &[u8]) -> Result<Self, BadGenesis> {
        let (version, name) = MAGIC.split_last().expect("not empty");
        match bytes.strip_prefix(name).and_then(<[u8]>::split_first) {
            Some((found, rest)) if found == version => {
                let (founding, id): (Founding, FederationId) = codec::decode(rest)?;
                let genesis = Self::new(founding)?;
                let changed = || codec::Malformed("its digest is wrong".into()).into();
                if genesis.id() == id { Ok(genesis) } else { Err(changed()) }
            }
            Some((found, _)) if found > version => Err(BadGenesis::TooNew(*found)),
            _ => Err(BadGenesis::NotGenesis),
        }
    }

    pub fn to_file(&self) -> Vec<u8> {
        codec::encode(&(MAGIC, &self.founding, self.id()))
    }

    pub fn id(&self) -> FederationId {
        self.federation.id
    }

    pub fn federation(&self) -> Federation {
        self.federation
    }

    pub fn founding(&self) -> &Founding {
        &self.founding
    }

    pub fn registry(&self) -> &Arc<Registry> {
        &self.founding.registry
    }

    /// The pool of epoch 1.
    pub fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    pub fn table(&self) -> Table {
        match &self.founding.imported[..] {
            [] => Table::empty(self.federation.settings.shards),
            roots => Table::new(roots.to_vec()),
        }
    }

    /// The log's first leaf, which closes epoch 0.
    pub fn header(&self) -> Header {
        Header {
            height: Height(0),
            epoch: Epoch(0),
            round: Round(0),
            time: self.founding.time,
            lot: BlsSignature::NONE,
            table: self.table().root(),
            outcomes: Hash::ZERO,
            window: Hash::ZERO,
            registry: self.registry().root(),
            draw: Hash::ZERO,
            next_pool: Some(self.pool.digest()),
            body: Default::default(),
            transactions: 0,
            load: 0,
        }
    }
}
