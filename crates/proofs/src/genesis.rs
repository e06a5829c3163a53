//! What a federation's founders agree on, and the one thing that a verifier takes on trust.

use std::collections::BTreeMap;
use std::io::Read;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::BlsSignature;
use crate::codec::{self, List};
use crate::identity::Signature;
use crate::pool::{Pool, Roster};
use crate::registry::{Name, Predecessor, Registry};
use crate::settings::Settings;
use crate::table::Table;
use crate::version::{self, extended};
use crate::{BrokerId, Epoch, FederationId, Generation, Hash, Header, Height, Leaf, Round, Shards, Time};
use crate::{Federation, Rule};

/// A genesis file starts with this, and then one of [`version::GENESIS`].
const MAGIC: [u8; 11] = *b"harborline\0";

pub(crate) const DATES_MAX: usize = 1 << 13;

/// When [generations](crate::generations) began, newest first.
pub type Dates = List<Time, DATES_MAX>;

#[derive(Clone, Debug)]
pub struct Founding {
    pub name: Name,
    pub time: Time,
    pub settings: Settings,
    pub registry: Arc<Registry>,
    /// The root of each shard's imported rows, or none at all if the store starts empty.
    pub imported: List<Hash, { Shards::COUNT_MAX }>,
    pub predecessor: Option<Box<Predecessor>>,
    pub v2: FoundingV2,
    pub v4: FoundingV4,
}

extended!(Founding { name, time, settings, registry, imported, predecessor } + { v2 } + { v4 });

/// What protocol version 2 adds to a founding. Under version 1 every field has its default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FoundingV2 {
    /// The generation of the log's first federation: 0, unless that was restored from an export.
    pub first_generation: Generation,
    /// Set if no recovery of this log is known to have lost a block, and from version 4 only if none can have.
    pub keeps_heights: bool,
}

/// What protocol version 4 adds to a founding. Under earlier versions every field has its default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FoundingV4 {
    /// The federation whose closed log this one restores, if that log can [name its successor](crate::naming).
    pub named_by: Option<FederationId>,
    /// When the [generations](crate::generations) before this one began.
    pub earlier_dates: Dates,
}

/// A founding that makes sense, and what follows from it.
#[derive(Clone, Debug)]
pub struct Genesis {
    founding: Founding,
    federation: Federation,
    pool: Arc<Pool>,
    /// All good. The front of a file has none.
    pub(crate) signatures: BTreeMap<BrokerId, Signature>,
    /// See [`Self::last_signed`].
    pub(crate) last_signed: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadGenesis {
    #[error("this is not a genesis file")]
    NotGenesis,
    #[error("this genesis file is of version {0}, which is too new for this program: upgrade it")]
    TooNew(u8),
    #[error(
        "this genesis file is of version {0}, whose federations follow rules that this program no longer has. Nothing \
         was changed: use the release that its other peers run. To move to this one, `export` its rows with that \
         release, and found a new federation that imports them"
    )]
    TooOld(u8),
    #[error("the genesis file is damaged ({0}): get a fresh copy from another peer")]
    Damaged(#[from] codec::Malformed),
    #[error("{0}")]
    Setting(&'static str),
    #[error("{0} has not signed it, and every founder must: pass it on for `harborline sign`")]
    Unsigned(Name),
    #[error(
        "brokers with only {signed} of the {total} stake have signed it, and a recovery needs over two-thirds: \
         pass it on for `harborline sign`"
    )]
    TooLittleStake { signed: u64, total: u64 },
    #[error(
        "the salvages are from voters with only {salvaged} of the {kept} stake that this recovery keeps, and it needs \
         two-thirds: get more salvages, or drop the brokers or peers that are gone for good"
    )]
    TooFewSalvages { salvaged: u64, kept: u64 },
}

impl Settings {
    pub fn check(&self) -> Result<(), BadGenesis> {
        let need = |holds, otherwise| if holds { Ok(()) } else { Err(BadGenesis::Setting(otherwise)) };
        // The archive sends an epoch's headers in one message.
        need((2..=Self::EPOCH_BLOCKS_MAX).contains(&self.epoch_blocks), "an epoch has 2 to 32,000 blocks")?;
        need((1..=Roster::CREW_MAX).contains(&self.crew.into()), "a crew has 1 to 5 members")?;
        need((1..=64).contains(&self.fold_period), "folds are 1 to 64 blocks apart")?;
        need(
            self.fold_periods_max.is_power_of_two(),
            "a quiet shard waits for 1, 2, 4, ... or 128 fold periods",
        )?;
        need(self.presence_epochs >= 2, "a heartbeat lasts at least 2 epochs")?;
        need(self.keeper_term_blocks >= 16, "a keeper's term has at least 16 blocks")?;
        need((1..=100).contains(&self.keepers_per_shard), "a shard has 1 to 100 keepers")
    }
}

impl Founding {
    fn digest(&self) -> Hash {
        let digest = Hash::of(
            "founding",
            &(&self.name, self.time, self.settings, self.registry.root(), &self.imported, &self.predecessor),
        );
        let digest = if self.is_extended() { Hash::of("founding 2", &(digest, &self.v2)) } else { digest };
        if version::is_default(&self.v4) { digest } else { Hash::of("founding 4", &(digest, &self.v4)) }
    }

    fn federation(&self, id: Hash) -> Federation {
        let recoveries = self.predecessor.as_ref().map_or(0, |old| old.earlier.len() as u32 + 1);
        let generation = self.v2.first_generation.plus(recoveries);
        Federation { id: FederationId(id), settings: self.settings, generation }
    }

    /// The version of its genesis file, unless no version can hold it.
    fn file_version(&self) -> Option<u8> {
        let protocol = self.registry.protocol();
        let (_, version) = version::GENESIS.into_iter().find(|(each, _)| *each == protocol)?;
        let allows_v2 = protocol.has(Rule::ExtendedEncodings) || !self.is_extended();
        let allows_v4 = protocol.has(Rule::NamedSuccessors) || version::is_default(&self.v4);
        (allows_v2 && allows_v4).then_some(version)
    }
}

fn changed() -> BadGenesis {
    codec::Malformed("its digest is wrong".into()).into()
}

impl Genesis {
    pub fn new(founding: Founding) -> Result<Self, BadGenesis> {
        let settings = founding.settings;
        settings.check()?;
        founding
            .file_version()
            .ok_or(BadGenesis::Setting("its protocol version does not allow this founding"))?;
        if ![0, settings.shards.count()].contains(&founding.imported.len()) {
            return Err(BadGenesis::Setting("an import has one root for each shard"));
        }
        let last = founding.predecessor.as_ref().map(|old| (&old.last, old.table.root()));
        if !last.map_or(settings.origin == Height(0), |(last, table)| {
            last.is_well_formed()
                && last.header.height.next() == settings.origin
                && last.header.table == table
        }) {
            return Err(BadGenesis::Setting("a recovered log goes on from its predecessor's last block"));
        }
        if founding.predecessor.is_some() {
            // The draw's floor starts afresh from those who gave a salvage, so they must not be a small minority.
            let registry = &founding.registry;
            let (salvaged, kept) = (registry.line_and_attendance().1.present, registry.enrolled_stake());
            if 3 * salvaged < 2 * kept {
                return Err(BadGenesis::TooFewSalvages { salvaged, kept });
            }
        }
        let seed = founding.digest();
        let pool = Pool::draw(founding.federation(seed), Epoch(1), seed, &founding.registry, &[]);
        Self::with(founding, pool.ok_or(BadGenesis::Setting("no one can vote"))?.roster().clone())
    }

    fn with(founding: Founding, roster: Roster) -> Result<Self, BadGenesis> {
        let federation =
            founding.federation(Hash::of("federation", &codec::encode(&(founding.digest(), &roster))));
        let pool = Pool::of_any(federation, roster).map_err(|_| changed())?;
        Ok(Self { founding, federation, pool, signatures: BTreeMap::new(), last_signed: None })
    }

    /// Reads all of a genesis file, and checks that the first pool was fairly drawn.
    pub fn from_file(mut bytes: &[u8]) -> Result<Self, BadGenesis> {
        let front = Self::from_front(&mut bytes)?;
        let (registry, signatures): (Arc<Registry>, _) =
            BorshDeserialize::deserialize(&mut bytes).map_err(|error| codec::Malformed(error.to_string()))?;
        let dating = (!bytes.is_empty()).then(|| codec::decode::<(Time, Hash)>(bytes)).transpose()?;
        let is_whole = registry.is_whole();
        let mut genesis = Self::new(Founding { registry, ..front.founding.clone() })?;
        dating.iter().for_each(|(time, _)| genesis.date_signature(*time));
        genesis
            .with_signatures(signatures)
            .filter(|genesis| is_whole && genesis.id() == front.id() && genesis.dating() == dating)
            .ok_or_else(changed)
    }

    /// Reads only the front of a genesis file, whose size does not depend on the number of peers. Its registry
    /// shows the brokers and the namespaces. That is enough for anyone but the members of the first pool.
    pub fn from_front(reader: &mut impl Read) -> Result<Self, BadGenesis> {
        Self::read_front(reader, false)
    }

    /// The same for a file that may be too old to run, and serves only to check an export. Older files are laid out
    /// alike, and one that is not fails to hash to the identity that it ends with.
    pub fn from_front_of_any_age(reader: &mut impl Read) -> Result<Self, BadGenesis> {
        Self::read_front(reader, true)
    }

    fn read_front(reader: &mut impl Read, may_be_too_old: bool) -> Result<Self, BadGenesis> {
        let [(_, oldest), .., (_, newest)] = version::GENESIS;
        let version = match <([u8; MAGIC.len()], u8)>::deserialize_reader(reader) {
            Ok((MAGIC, found)) if found > newest => return Err(BadGenesis::TooNew(found)),
            Ok((MAGIC, found)) if found < oldest && !may_be_too_old => return Err(BadGenesis::TooOld(found)),
            Ok((MAGIC, found)) => found,
            _ => return Err(BadGenesis::NotGenesis),
        };
        let front = <(Founding, Roster, FederationId)>::deserialize_reader(reader);
        let (founding, roster, id) = front.map_err(|error| codec::Malformed(error.to_string()))?;
        let genesis = Self::with(founding, roster)?;
        if genesis.id() != id || (version >= oldest && genesis.founding.file_version() != Some(version)) {
            return Err(changed());
        }
        // A table with rows hidden has the same root, and a smaller total of stake.
        if ![&**genesis.registry(), genesis.signers()].iter().all(|each| each.broker_table().is_whole()) {
            return Err(codec::Malformed("it leaves brokers out".into()).into());
        }
        genesis.federation.settings.check().map(|()| genesis)
    }

    pub fn to_front(&self) -> Vec<u8> {
        let founding = Founding { registry: self.registry().only_brokers().into(), ..self.founding.clone() };
        let version = founding.file_version().expect("checked when this genesis was made");
        codec::encode(&(MAGIC, version, founding, self.pool.roster(), self.id()))
    }

    pub fn to_file(&self) -> Vec<u8> {
        let dating = self.dating().as_ref().map(codec::encode).unwrap_or_default();
        [self.to_front(), codec::encode(&(self.registry(), &self.signatures)), dating].concat()
    }

    /// How a file ends if its signatures are dated. The hash shows damage.
    fn dating(&self) -> Option<(Time, Hash)> {
        self.last_signed.map(|time| (time, Hash::of("last signed", &(self.id(), time))))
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

    /// As it was at the founding. It hides its peers if only the front of the file was read.
    pub fn registry(&self) -> &Arc<Registry> {
        &self.founding.registry
    }

    /// The pool of epoch 1.
    pub fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    pub fn predecessor(&self) -> Option<&Predecessor> {
        self.founding.predecessor.as_deref()
    }

    pub fn table(&self) -> Table {
        let settings @ Settings { shards, origin, .. } = self.federation.settings;
        match (self.predecessor(), &self.founding.imported[..]) {
            (Some(old), _) => old.table.advance(origin, settings.cadence(), &[], &[]),
            (None, []) => Table::empty(shards),
            (None, roots) => Table::new(roots.to_vec()),
        }
    }

    pub fn leaf(&self) -> Leaf {
        Leaf {
            header: self.header(),
            before: self.predecessor().map(|old| old.last.after()).unwrap_or_default(),
        }
    }

    /// This federation's first header, which closes epoch 0.
    pub fn header(&self) -> Header {
        let protocol = self.registry().protocol();
        Header {
            height: self.federation.settings.origin,
            epoch: Epoch(0),
            round: Round(0),
            time: self.founding.time,
            lot: BlsSignature::NONE,
            table: self.table().root(),
            outcomes: Hash::ZERO,
            window: Hash::ZERO,
            delta: Hash::ZERO,
            registry: self.registry().root(),
            brokers: self.registry().brokers_root(),
            draw: Hash::ZERO,
            next_pool: Some(self.pool.digest()),
            body: Default::default(),
            transactions: 0,
            load: 0,
            weight: 0,
            quiet: u8::MAX,
            protocol,
            v2_since: self.predecessor().map_or(Height(0), |old| old.last.header.next_v2_since(protocol)),
            nonces: None,
            keys_changed: Height(0),
            delay_ms: 0,
            expelled: None,
        }
    }
}
