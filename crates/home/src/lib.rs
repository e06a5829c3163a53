//! A peer's own folder: its genesis file, settings and secrets, beside the `data` that it stores.
//!
//! Secrets are readable only by their owner, and no error repeats one. One folder runs one process at a time.

mod clock;
pub mod lock;
pub mod peer_rows;

use std::fs::{self, File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use links::{CannotListen, Listener};
use proofs::registry::Registry;
use proofs::{Address, BrokerId, CertifiedHeader, Contact, FederationId, Genesis, PeerKey, SecretKey, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use store::{Directory, Files, Store};
use system::fs::{link_folder, sync_folder, sync_name, try_lock, try_lock_shared};
use system::private;

pub use self::clock::{date, now};
use self::lock::once_let_go;
pub use self::lock::{hold, lock, lock_holder};

/// Where commands look when they are not told.
pub const DIR_DEFAULT: &str = ".harborline";

/// The mark of a folder whose peer has voted in no federation after the one that its secrets name, which is none for
/// a founder. The file holds its own birth, so one that comes from a backup counts for nothing.
const NEVER_VOTED: &str = "never-voted";

/// An operator makes this file where the folder may go back in time unnoticed, as in a virtual machine's snapshot.
pub const MAY_ROLL_BACK: &str = "may-roll-back";
/// Vouches for the gateway's list of revocations. An empty one says that the list may be old.
pub const REVOKED_STAMP: &str = "revoked.stamp";
/// The browsers that are signed in over TLS.
pub const SESSIONS: &str = "sessions.toml";

/// How the name of a folder begins that has what is left of an earlier federation.
const RETIRED: &str = "retired-";

#[derive(Clone, Debug)]
pub struct Home(PathBuf);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub name: String,
    /// Its broker's number.
    pub broker: u32,
    /// Where they reach it, as `host:port`, or as `via/` and its relays if it is behind NAT. If this is changed, the
    /// peer tells the registry.
    pub address: Option<String>,
    /// Whether it relays for peers behind NAT.
    #[serde(default)]
    pub relay: bool,
    /// Peers to ask the way, each as `key@host:port`.
    #[serde(default)]
    pub contacts: Vec<String>,
    /// The gateway's port on loopback.
    pub http_port: u16,
    /// The most cores that the peer keeps busy.
    pub threads: std::num::NonZero<usize>,
    /// The most that it sends to other peers and their clients, in kilobytes a second.
    pub upload_kb_per_s: Option<std::num::NonZero<u32>>,
    /// How long the gateway tries before it gives up on a read, or calls a write undecided.
    pub patience_seconds: u16,
    /// The most disk that its part of the archive may take. What does not fit goes to other peers.
    #[serde(default = "Settings::archive_megabytes")]
    pub archive_megabytes: u32,
    /// Whether keys that are not enrolled may read from this peer. That shows them every broker's rows in its shards.
    #[serde(default)]
    pub answers_strangers: bool,
    /// The HTTP proxy that webhooks are posted through, as `http://host:port`.
    pub webhook_proxy: Option<String>,
    // This is required and quoted, and stays last, so that a file that was cut short never parses.
    /// Where it listens for other peers and clients, as `host:port`.
    pub listen: String,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Secrets {
    /// The federation that they are for.
    #[serde(with = "hex")]
    pub federation: [u8; 32],
    #[serde(with = "hex")]
    pub identity: [u8; 32],
    #[serde(with = "hex")]
    pub voting: [u8; 32],
    /// Only an older release's folder has this. It is read past, so that the genesis file can say what is wrong.
    #[serde(default, skip_serializing, rename = "witness")]
    pub _witness: serde::de::IgnoredAny,
    /// What opens its broker's loads. A peer that the root key has granted it to finds it in the log instead.
    pub sealing: Option<Seed>,
    /// What programs must show to the gateway.
    pub token: String,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seed(#[serde(with = "hex")] pub [u8; 32]);

impl Secrets {
    pub fn new(federation: FederationId, identity: [u8; 32], voting: [u8; 32]) -> Self {
        let token = hex::encode(rand::random::<[u8; 16]>());
        Self {
            federation: federation.0.0,
            identity,
            voting,
            _witness: serde::de::IgnoredAny,
            sealing: None,
            token,
        }
    }

    pub fn with_sealing(self, seed: Option<[u8; 32]>) -> Self {
        Self { sealing: seed.map(Seed), ..self }
    }

    /// How this peer comes by its broker's sealing keys.
    pub fn for_freight(&self) -> freight::Secret {
        let sealing = self.sealing.map(|seed| freight::SealingKey::from_seed(seed.0));
        freight::Secret::new(&SecretKey::from_seed(self.identity), sealing)
    }

    pub fn key(&self) -> PeerKey {
        SecretKey::from_seed(self.identity).peer_key()
    }
}

impl Home {
    pub fn at(dir: impl Into<PathBuf>) -> Self {
        Self(dir.into())
    }

    pub fn create(&self, genesis: &[u8], settings: &Settings, secrets: &Secrets) -> Result<()> {
        make_private(&self.data())?;
        self.set_genesis(genesis)?;
        self.set_up(settings, secrets)
    }

    pub fn set_up(&self, settings: &Settings, secrets: &Secrets) -> Result<()> {
        self.set_secrets(secrets)?;
        write_toml(&self.0.join("settings.toml"), settings)
    }

    pub fn set_secrets(&self, secrets: &Secrets) -> Result<()> {
        make_private(&self.0)?;
        write_toml(&self.0.join("secrets.toml"), secrets)
    }

    /// Gives a folder that lacks its settings the `new` secrets, and has `prepare` say that they have signed nothing.
    /// Secrets that are there already are kept and returned. They are from a try that was cut short, or a peer's own.
    pub fn begin(&self, new: Secrets, prepare: impl FnOnce(&Secrets) -> Result<()>) -> Result<Secrets> {
        if self.0.join("secrets.toml").try_exists()? {
            let (held, sealing) = (self.secrets()?, |it: &Secrets| it.sealing.map(|seed| seed.0));
            ensure!(
                held.federation == new.federation
                    && (new.sealing.is_none() || sealing(&held) == sealing(&new)),
                "nothing changed: {} has the secrets of another broker's or federation's peer. Choose another --dir",
                self.0.display()
            );
            return Ok(held);
        }
        ensure!(
            !self.data().try_exists()? || stored_in(&self.data())?.is_empty(),
            "nothing changed: {} has the data of a peer whose secrets are gone. Choose another --dir",
            self.0.display()
        );
        self.set_secrets(&new)?;
        prepare(&new).map(|()| new)
    }

    /// Replaces its keys by new ones that nothing has ever known, and writes over the old file.
    pub fn erase_keys(&self) -> Result<()> {
        let (path, old) = (self.0.join("secrets.toml"), self.secrets()?);
        let mut file = OpenOptions::new().write(true).open(&path)?;
        write_toml(
            &path,
            &Secrets { identity: rand::random(), voting: rand::random(), sealing: None, ..old },
        )?;
        file.write_all(&vec![0; file.metadata()?.len() as usize])?;
        Ok(file.sync_all()?)
    }

    pub fn set_genesis(&self, genesis: &[u8]) -> Result<()> {
        write_private(&self.0.join("genesis"), genesis)
    }

    /// A founder's has none until it accepts one.
    pub fn has_genesis(&self) -> bool {
        self.0.join("genesis").try_exists().unwrap_or(true)
    }

    /// The same, as an error that says what to do.
    pub fn check_has_genesis(&self) -> Result<()> {
        ensure!(
            self.has_genesis(),
            "{} has no genesis file: give it one with `harborline accept`",
            self.0.display()
        );
        Ok(())
    }

    /// Where all that is left of its present federation goes, if that is recovered. Once this folder exists, the peer has
    /// retired for good: a salvage that it has given would otherwise vouch for the end of a log that has gone on.
    pub fn retired(&self) -> Result<PathBuf> {
        Ok(self.retired_from(read_front(&self.0)?.id()))
    }

    pub fn has_retired(&self) -> Result<bool> {
        Ok(self.retired()?.try_exists()? || self.salvage()?.try_exists()?)
    }

    fn retired_from(&self, federation: FederationId) -> PathBuf {
        self.0.join(format!("{RETIRED}{}", hex::encode(&federation.0.0[..4])))
    }

    /// What it has left of the federations that `genesis` was recovered from.
    pub fn retired_before(&self, genesis: &Genesis) -> Vec<peer::Retired> {
        let open = |(id, _)| {
            let dir =
                Some(self.retired_from(id)).filter(|dir| dir.join("data").try_exists().unwrap_or(true))?;
            let old =
                read_front(&dir).inspect_err(|why| tracing::warn!("cannot serve the old blocks: {why:#}"));
            Some(peer::Retired { genesis: old.ok().filter(|old| old.id() == id), data: dir.join("data") })
        };
        genesis.lineage().filter_map(open).collect()
    }

    /// The file that it gives the other brokers when it retires.
    pub fn salvage(&self) -> Result<PathBuf> {
        Ok(self.retired()?.with_extension(format!("{}.salvage", hex::encode(&self.secrets()?.key().0[..4]))))
    }

    /// A folder that cannot be looked at may hold a peer, so nothing is written over it.
    pub fn exists(&self) -> bool {
        self.0.join("settings.toml").try_exists().unwrap_or(true)
    }

    pub fn dir(&self) -> &Path {
        &self.0
    }

    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    /// The gateway's index of its broker's appointments. The log has all that is in it, so it may be deleted at any time.
    pub fn index(&self) -> PathBuf {
        self.0.join("appointments.index")
    }

    /// Which token asked for each of the gateway's transactions.
    pub fn authors(&self) -> PathBuf {
        self.0.join("authors.db")
    }

    /// Where the gateway leaves that file if it is damaged.
    pub fn damaged_authors(&self) -> PathBuf {
        self.authors().with_added_extension("damaged")
    }

    /// Has `fill` make the peer's `data`. One that is there already is kept as it is, since the peer may have run with
    /// it, unless it is marked as the remains of a try that was cut short.
    pub fn make_data(&self, federation: FederationId, fill: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        // The mark is inside, so that it never comes to stand for another `data` that is put in this one's place.
        let (data, mark) = (self.data(), self.data().join("unfinished"));
        make_private(&data)?;
        if !mark.try_exists()? && !stored_in(&data)?.is_empty() {
            return Ok(peer::check(&data, federation)?);
        }
        let clear = || {
            let remove =
                |path: PathBuf| if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
            anyhow::Ok(stored_in(&data)?.into_iter().try_for_each(remove)?)
        };
        write_private(&mark, &[])?;
        clear()?;
        let filled = fill(&data);
        if filled.is_err() {
            clear()?;
        }
        let unmarked = fs::remove_file(&mark).and_then(|()| sync_folder(&data));
        filled.and(unmarked.with_context(|| format!("cannot remove {}", mark.display())))
    }

    /// Makes what is in `data` the `data` of the folder `retired`. If that is cut short, it can be run again.
    ///
    /// A `data` that is a disk of its own, or a link, stays where it is. Its files then go to a folder in it, to which
    /// `retired` gets a link.
    ///
    /// The rest of the peer's folder may have gone back to a backup while `data` went on. Files that are already the
    /// `successor`'s stay where they are, and those of any federation but it and the `old` one are refused.
    pub fn set_data_aside(&self, old: FederationId, successor: FederationId) -> Result<()> {
        let retired = &self.retired_from(old);
        let (data, aside) = (self.data(), retired.join("data"));
        let sync = |dir: &Path| Directory(dir.into()).sync_names();
        // It may have been lost since the salvage was given.
        make_private(&data)?;
        let is_linked_to = Directory(data.clone()).names()?.iter().any(|name| name.starts_with(RETIRED));
        let owner = Store::federation_of(&Directory(data.clone()))?.unwrap_or(old);
        ensure!(owner == old || owner == successor, "it holds the data of another federation, {owner}");
        if owner == old && !data.is_symlink() && !is_linked_to {
            match system::fs::rename(&data, &aside) {
                Err(error) if matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::CrossesDevices) => {
                }
                moved => return Ok(moved.and_then(|()| sync(retired)).and_then(|()| sync(&self.0))?),
            }
        }
        let name = retired.file_name().context("it has no name")?;
        let within = data.join(name);
        make_private(&within)?;
        // This tells the successor's files from the old ones even if their WAL is lost.
        let whole = within.join("whole");
        if !whole.try_exists()? {
            for file in stored_in(&data)?.into_iter().filter(|_| owner == old) {
                system::fs::rename(&file, within.join(file.strip_prefix(&data)?))?;
            }
            sync(&within).and_then(|()| sync(&data))?;
            write_private(&whole, &[])?;
        }
        link_folder(&Path::new("../data").join(name), &aside)?;
        Ok(sync(retired)?)
    }

    /// Only for a peer whose keys are new, or whose WAL is sound as it retires.
    pub fn mark_never_voted(&self, secrets: &Secrets) -> Result<()> {
        let files = Directory(self.0.clone());
        let write = || {
            files.truncate(NEVER_VOTED, 0)?;
            files.write(NEVER_VOTED, 0, &self.mark_for(secrets)?)?;
            files.sync(NEVER_VOTED)?;
            files.sync_names()
        };
        write().with_context(|| format!("cannot write {}", self.0.join(NEVER_VOTED).display()))
    }

    fn mark_for(&self, secrets: &Secrets) -> std::io::Result<Vec<u8>> {
        Ok(codec::encode(&(secrets.key(), secrets.federation, Directory(self.0.clone()).birth(NEVER_VOTED)?)))
    }

    pub fn is_marked_never_voted(&self, secrets: &Secrets) -> bool {
        let found = fs::read(self.0.join(NEVER_VOTED));
        !self.may_roll_back()
            && found.is_ok_and(|found| self.mark_for(secrets).is_ok_and(|mark| mark == found))
    }

    pub fn may_roll_back(&self) -> bool {
        self.0.join(MAY_ROLL_BACK).try_exists().unwrap_or(true)
    }

    /// Comes before anything takes the word of a stopped peer's WAL, its list of revocations or its sessions.
    pub fn heed_may_roll_back(&self) -> Result<()> {
        if self.may_roll_back() {
            self.doubt_disk()?;
            write_private(&self.0.join(REVOKED_STAMP), &[])?;
            remove_if_present(&self.0.join(SESSIONS))?;
        }
        Ok(())
    }

    /// Has a stopped peer take its folder for a copy, which may lack its last votes. The peer then votes only once the
    /// log has moved without it, or on its operator's word.
    pub fn doubt_disk(&self) -> Result<()> {
        let remove_note = || {
            let note = Directory(self.data()).beside()?;
            note.names()?.iter().try_for_each(|name| note.remove(name))?;
            note.sync_names()
        };
        remove_note().with_context(|| format!("cannot remove the note beside {}", self.data().display()))?;
        self.unmark_never_voted()
    }

    /// The file is emptied first, since a backup that is made of hard links shares it.
    pub fn unmark_never_voted(&self) -> Result<()> {
        let files = Directory(self.0.clone());
        let remove = || {
            files.truncate(NEVER_VOTED, 0)?;
            files.sync(NEVER_VOTED)?;
            files.remove(NEVER_VOTED)
        };
        remove().with_context(|| format!("cannot remove {}", self.0.join(NEVER_VOTED).display()))
    }

    /// For a peer that has its gateway's port, to hold for as long as it has.
    pub fn say_listening(&self) -> Result<File> {
        let path = self.0.join("listening");
        let file = private::create_new(&path).or_else(|error| match error.kind() {
            ErrorKind::AlreadyExists => File::open(&path).or_else(|_| {
                // Root may have left it.
                fs::remove_file(&path).and_then(|()| private::create_new(&path))
            }),
            _ => Err(error),
        });
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        once_let_go(|| try_lock(&file)).with_context(|| format!("cannot lock {}", path.display()))?;
        Ok(file)
    }

    /// Whether this peer has its gateway's port. While it has not, any user of the machine may.
    pub fn is_listening(&self) -> bool {
        File::open(self.0.join("listening")).is_ok_and(|file| try_lock_shared(&file).is_err())
    }

    pub fn log(&self) -> PathBuf {
        self.0.join("peer.log")
    }

    /// Only a member of the first pool reads the founders' rows, so no other peer's memory depends on their number.
    pub fn genesis(&self, key: &PeerKey) -> Result<Genesis> {
        self.check_has_genesis()?;
        let front = read_front(&self.0)?;
        if front.pool().find(key).is_some() { read_genesis(&self.0) } else { Ok(front) }
    }

    /// The same, if the peer may run with it.
    pub fn fit_genesis(&self, secrets: &Secrets) -> Result<Genesis> {
        let genesis = self.genesis(&secrets.key())?;
        ensure!(
            !self.has_retired()?,
            "this peer has retired, so that its federation can be recovered: give it the new genesis with `harborline \
             accept`"
        );
        self.check_secrets(secrets, &genesis).map(|()| genesis)
    }

    pub fn check_secrets(&self, secrets: &Secrets, genesis: &Genesis) -> Result<()> {
        ensure!(
            secrets.federation == genesis.id().0.0,
            "the secrets and the genesis file in {} are of different federations: put back the genesis file of {}",
            self.0.display(),
            hex::encode(secrets.federation)
        );
        Ok(())
    }

    /// Whether its genesis file is one of `files`, which takes far less work than decoding it.
    pub fn check_genesis(&self, files: &[Vec<u8>]) -> Result<()> {
        if !files.contains(&read(&self.0.join("genesis"))?) {
            bail!(
                "{} is a peer of another federation, {}",
                self.0.display(),
                self.genesis(&self.secrets()?.key())?.id()
            );
        }
        Ok(())
    }

    /// The header that its invitation pinned.
    pub fn pin(&self) -> Result<Option<CertifiedHeader>> {
        let path = self.0.join("pin");
        let Some(bytes) = path.try_exists()?.then(|| read(&path)).transpose()? else { return Ok(None) };
        let pin =
            codec::decode(&bytes).ok().and_then(|(leaf, block)| CertifiedHeader::vouched(leaf, block).ok());
        pin.map(Some)
            .with_context(|| format!("{} is damaged: remove it to start from genesis", path.display()))
    }

    pub fn set_pin(&self, pin: &CertifiedHeader) -> Result<()> {
        make_private(&self.0)?;
        write_private(&self.0.join("pin"), &codec::encode(&(pin.leaf(), pin.id())))
    }

    pub fn contact(&self) -> Result<Option<Contact>> {
        let key = self.secrets()?.key();
        Ok(self.settings()?.address()?.map(|address| Contact { key, address }))
    }

    /// The peer itself, and then those that it was told of.
    pub fn contacts(&self) -> Result<Vec<Contact>> {
        Ok(self.contact()?.into_iter().chain(self.settings()?.contacts()?).collect())
    }

    pub fn settings(&self) -> Result<Settings> {
        read_toml(&self.0.join("settings.toml"), |error| error.message().trim_end().to_owned())
    }

    pub fn secrets(&self) -> Result<Secrets> {
        check_private(&self.0.join("secrets.toml"))?;
        // The parser's own words may quote the line.
        read_toml(&self.0.join("secrets.toml"), |_| {
            "it should hold federation, identity, voting and token".into()
        })
    }
}

impl Settings {
    pub fn archive_megabytes() -> u32 {
        20_000
    }

    pub fn address(&self) -> Result<Option<Address>> {
        let address = self.address.as_deref();
        let relays = links::relays_of(address.unwrap_or_default());
        ensure!(
            !self.relay || address.is_some() && relays.is_empty(),
            "only a peer that can be dialled can relay: correct `relay` or `address` in settings.toml"
        );
        let read = |text: &str| match relays.is_empty() {
            true => text.parse().ok(),
            false => links::via(&relays).filter(|address| **address == *text),
        };
        address.map(|text| read(text).context("the address in settings.toml is malformed")).transpose()
    }

    pub fn contacts(&self) -> Result<Vec<Contact>> {
        let contacts = self.contacts.iter().map(|contact| contact.parse());
        contacts.collect::<Result<_, _>>().context("a contact in settings.toml is malformed")
    }

    pub fn http_address(&self) -> String {
        format!("127.0.0.1:{}", self.http_port)
    }

    pub fn gateway_url(&self) -> String {
        format!("http://{}", self.http_address())
    }

    /// The peer's two ports, if both are free.
    pub fn free_ports(&self) -> Result<[u16; 2], CannotListen> {
        let free = |address: &str| once_let_go(|| Listener::bind(address)).map(|free| free.address().port());
        Ok([free(&self.listen)?, free(&self.http_address())?])
    }

    pub fn patience(&self) -> Duration {
        Duration::from_secs(self.patience_seconds.into())
    }
}

/// What a peer may have stored in `data`. A disk that is mounted there comes with files of its own.
fn stored_in(data: &Path) -> Result<Vec<PathBuf>> {
    let files = fs::read_dir(data).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let files = files.with_context(|| format!("cannot read {}", data.display()))?;
    let is_other = |name: &str| {
        name == "lost+found" || [".", "unfinished", RETIRED].iter().any(|it| name.starts_with(it))
    };
    Ok(files.iter().filter(|it| !it.file_name().to_str().is_some_and(is_other)).map(|it| it.path()).collect())
}

/// A text file as UTF-8. Editors and PowerShell save with a byte-order mark, and perhaps in UTF-16.
pub fn open_text(path: &Path) -> Result<impl std::io::Read + use<>> {
    let file = fs::File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(encoding_rs_io::DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file))
}

pub fn read_text(path: &Path) -> Result<String> {
    std::io::read_to_string(open_text(path)?)
        .with_context(|| format!("cannot read {} as text", path.display()))
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// A secret that other users could have read is refused, so that its owner finds out.
pub fn read_private(path: &Path) -> Result<Vec<u8>> {
    check_private(path).and_then(|()| read(path))
}

fn check_private(path: &Path) -> Result<()> {
    let is_shared = path.is_file()
        && private::is_shared(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        !is_shared,
        "other users can open {}, which holds a secret: run {}",
        path.display(),
        private::command_for(path)
    );
    Ok(())
}

pub fn make_private(dir: &Path) -> Result<()> {
    private::create_folder(dir).with_context(|| format!("cannot make {}", dir.display()))
}

pub fn read_genesis(dir: &Path) -> Result<Genesis> {
    let path = dir.join("genesis");
    let genesis = read_draft(&path)?;
    genesis.check_signed().with_context(|| format!("cannot use {}", path.display())).map(|()| genesis)
}

/// A whole genesis file, whoever has signed it.
pub fn read_draft(path: &Path) -> Result<Genesis> {
    Genesis::from_file(&read(path)?).map_err(|why| anyhow!("cannot use {}: {why}", path.display()))
}

pub fn read_front(dir: &Path) -> Result<Genesis> {
    read_front_of(&dir.join("genesis"))
}

pub fn read_front_of(path: &Path) -> Result<Genesis> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    Genesis::from_front(&mut std::io::BufReader::new(file))
        .with_context(|| format!("cannot use {}", path.display()))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path, explain: fn(&toml::de::Error) -> String) -> Result<T> {
    let text = String::from_utf8_lossy(&read(path)?).into_owned();
    toml::from_str(&text).map_err(|error| {
        let line = error.span().and_then(|span| text.get(..span.start)).unwrap_or("").split('\n').count();
        let (path, why) = (path.display(), explain(&error));
        anyhow!("{path} is damaged at line {line} ({why}): mend it, or restore a copy")
    })
}

/// Settings that a peer need not have.
pub fn read_optional_toml<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let exists = path.try_exists().with_context(|| format!("cannot read {}", path.display()))?;
    exists.then(|| read_toml(path, |error| error.message().into())).transpose()
}

pub fn remove_if_present(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Writes `value` as [`write_private`] does.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write_private(path, toml::to_string(value)?.as_bytes())
}

/// If root runs this command, and `dir` has a peer whose secrets are another user's: that user. The folder's owner may be anyone.
fn user_other_than_root(dir: &Path) -> Option<u32> {
    system::fs::other_owner_for_root(&dir.join("secrets.toml"))
}

/// Replaces the file whole, so that neither a reader nor a crash finds half of it. In a peer's folder, the file is that peer's user's.
pub fn write_private(path: &Path, bytes: &[u8]) -> Result<()> {
    let draft = path.with_added_extension("draft");
    let write = || {
        // One that is there already may be another user's, or open to them.
        _ = fs::remove_file(&draft);
        let mut file = private::create_new(&draft)?;
        file.write_all(bytes)?;
        if let Some(user) = user_other_than_root(&path.with_file_name("")) {
            system::fs::give(&file, user)?;
        }
        file.sync_all()?;
        system::fs::rename(&draft, path)?;
        sync_name(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// A file that a user names for a command's output may be a key that cannot be made again.
pub fn check_absent(path: &Path) -> Result<()> {
    ensure!(
        path.symlink_metadata().is_err(),
        "nothing changed: {} exists. Name another file, or remove that one",
        path.display()
    );
    Ok(())
}

/// Makes a file whole, and never in place of another.
pub fn write_new(path: &Path, bytes: &[u8]) -> Result<()> {
    check_absent(path)?;
    let write = || {
        let mut file = private::temporary(&std::path::absolute(path)?.with_file_name(""))?;
        file.write_all(bytes)?;
        system::fs::save_as_new(file, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// A broker's name, or its number if `registry` lacks it.
pub fn broker_name(registry: &Registry, id: BrokerId) -> String {
    registry.broker(id).map_or_else(|| id.to_string(), |broker| broker.name.to_string())
}
