//! A peer's keys, settings, tokens and webhooks in one file, which only its broker's root key opens.
//!
//! Old voting keys can help to forge the log, so no copy of them should lie in the clear. A backup is a random key that
//! is sealed to the root key, as a grant is, and then an `age` file under that key. So making one needs only the public key.
//!
//! Anyone can make one, then, but not with a given peer's secret key in it, and no part of a backup can be changed without
//! opening it. So `restore` must be told which peer's key to expect.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use age::scrypt;
use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use freight::SealingKey;
use home::{Home, Secrets};
use operator::members::root::Keys;
use operator::members::{PROOF_TIME_MAX, sibling};
use proofs::registry::Topic;
use proofs::{BrokerId, Hash, PeerKey, Value};
use tokio::time::timeout;

use super::Which;
use crate::cli::upgrade::is_consent;

const FORMAT: &[u8] = b"harborline backup 1\n";
/// What the sealed key is bound to, so that no row of the log can pass for one. No namespace has this name.
const PURPOSE: &str = "@/backup";
/// The passphrase is 256 random bits, so it needs no stretching.
const WORK: u8 = 1;
const STAMP: &str = home::REVOKED_STAMP;
const SECRETS: &str = "secrets.toml";
const SETTINGS: &str = "settings.toml";

/// `data`, and the notes of how the peer has voted, are left out, since an old copy of those could have it vote twice. So
/// are browsers' sessions. Old backups have these names, so none may ever be taken off the list.
const FILES: [&str; 16] = [
    SECRETS,
    "genesis",
    "pin",
    "enrolled",
    sibling::INVITING_FILE,
    "tokens.toml",
    "webhooks.toml",
    "revoked.toml",
    STAMP,
    "https.toml",
    "https.crt",
    "https.key",
    "https-authority.crt",
    "socket.toml",
    home::MAY_ROLL_BACK,
    SETTINGS,
];

/// Whether a file of this name belongs in a backup, whichever release saved that.
fn is_backed_up(name: &str) -> bool {
    FILES.contains(&name) || is_consent(name)
}

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write a new backup, whether or not the peer is running
    #[command(after_help = "Example:\n  harborline backup save office.backup --dir ~/peer")]
    Save {
        file: PathBuf,
        /// Encrypt it to the root key in this file, even if the log cannot be asked [default: the root key that the log has]
        #[arg(long)]
        root: Option<PathBuf>,
        #[command(flatten)]
        peer: Which,
    },
    /// Make a peer's folder again from a backup. The peer then fetches its data
    #[command(
        after_help = "Example:\n  harborline backup restore office.backup --root acme.root --key \"$KEY\" --dir ~/peer"
    )]
    Restore {
        file: PathBuf,
        /// The file with the root key that the broker had when the backup was made
        #[arg(long, env = "HARBORLINE_ROOT")]
        root: PathBuf,
        /// The peer's public key, as `backup save` printed it, or as `harborline peers` lists it. Without it, a forged
        /// backup cannot be told from the peer's own
        #[arg(long, value_parser = |hex: &str| hex.trim().parse().map(|key: Hash| PeerKey(key.0)))]
        key: Option<PeerKey>,
        #[command(flatten)]
        peer: Which,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Save { file, root, peer } => {
            let home = peer.home()?;
            home::check_absent(&file)?;
            home.check_secrets(&home.secrets()?, &home::read_front(home.dir())?)?;
            ensure!(
                !home.has_retired()?,
                "nothing changed: this peer has given its salvage, and a backup would bring it back to vote in the old \
                 log. Save one once it has accepted the new genesis"
            );
            let root = match root {
                Some(file) => {
                    let root = Keys::read(&file)?.root().peer_key();
                    check_root(&home, root, &file).await.map(|()| root)?
                }
                None => present_root(&home)
                    .await
                    .context("cannot learn the root key from the log: give --root")?,
            };
            let files = collect(home.dir())?;
            home::write_new(&file, &lock(&files, root)?)?;
            let names = Vec::from_iter(files.into_keys()).join(", ");
            say!("{} has {names}. Only the root key {root} opens it.", file.display());
            if let Ok(Some(https)) = gateway::https::Https::read(&home)
                && https.certificate.is_absolute()
            {
                say!("It names {} and its key, and has neither.", https.certificate.display());
            }
            say!("Keep the peer's key apart from it. To restore it, give --key {}", home.secrets()?.key());
        }
        Command::Restore { file, root, key, peer } => {
            let files = unlock(&home::read(&file)?, Keys::read(&root)?);
            let mut files =
                files.with_context(|| format!("nothing changed: cannot open {}", file.display()))?;
            check_maker(&files, key).context("nothing changed")?;
            // An empty stamp tells the gateway that its list of revocations may be old. The saved one may still match.
            files.insert(STAMP.into(), Vec::new());
            restore(&files, &peer.dir)?;
            let home = Home::at(&peer.dir);
            say!(
                "{} has peer {} again, whose key is {}. Make sure that it runs nowhere else before you start it.",
                peer.dir.display(),
                home.settings()?.name,
                home.secrets()?.key()
            );
        }
    }
    Ok(())
}

/// It is proved fresh, since a root key that has been replaced may be a thief's.
async fn present_root(home: &Home) -> Result<PeerKey> {
    let ((client, _), broker) = (operator::caught_up(home.dir()).await?, BrokerId(home.settings()?.broker));
    let registry = client.registry(Topic::Broker(broker)).await?;
    ensure!(
        registry.find(&home.secrets()?.key()).is_some_and(|(_, it)| it.broker == broker),
        "this peer is not enrolled"
    );
    Ok(registry.broker(broker).context("there is no such broker")?.root)
}

/// Refuses a `root` that is seen not to be the broker's. Whoever has that key would get the peer's secrets, and the
/// broker would have no backup.
async fn check_root(home: &Home, root: PeerKey, file: &Path) -> Result<()> {
    let (broker, file) = (BrokerId(home.settings()?.broker), file.display());
    let ask = async {
        let (client, _) = operator::caught_up(home.dir()).await?;
        let newest = operator::newest(&client, PROOF_TIME_MAX).await?;
        anyhow::Ok((client.known_registry(Topic::Account(broker)).await?, newest.is_proved))
    };
    let (is_wrong, is_proved) = match timeout(2 * PROOF_TIME_MAX, ask).await {
        Ok(Ok((registry, is_proved))) => {
            (registry.broker(broker).is_none_or(|it| it.root != root), is_proved)
        }
        _ => {
            let genesis = home::read_front(home.dir())?;
            (genesis.registry().brokers().any(|(id, it)| id != broker && it.root == root), false)
        }
    };
    ensure!(
        !is_wrong,
        "nothing changed: {file} does not hold the root key of this peer's broker. It is another broker's, or has been \
         replaced. Give the present one, or leave --root out"
    );
    if !is_proved {
        warn!(
            "Warning: the log has not been seen to move, so it is not known whether {file} is still your root key"
        );
    }
    Ok(())
}

fn collect(dir: &Path) -> Result<Files> {
    let mut files = Files::new();
    for entry in std::fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))? {
        let entry = entry?;
        if let Some(name) = entry.file_name().to_str().filter(|name| is_backed_up(name)) {
            files.insert(name.into(), home::read(&entry.path())?);
        }
    }
    Ok(files)
}

fn lock(files: &Files, root: PeerKey) -> Result<Vec<u8>> {
    let key = SealingKey::from_seed(links::entropy());
    let mut recipient = scrypt::Recipient::new(hex::encode(key.seed()).into());
    recipient.set_work_factor(WORK);
    let sealed_key = borsh::to_vec(&key.wrap(&PURPOSE.parse()?, root)?)?;
    Ok([FORMAT, &sealed_key, &age::encrypt(&recipient, &borsh::to_vec(files)?)?].concat())
}

fn unlock(backup: &[u8], keys: Keys) -> Result<Files> {
    let mut rest = backup.strip_prefix(FORMAT).context("it is no backup, or is of a newer release")?;
    let sealed_key = Value::deserialize(&mut rest).context("it is damaged")?;
    let key = SealingKey::from_seed(keys.root().seed()).unwrap(&PURPOSE.parse()?, &sealed_key);
    let key = key.context("it was made for another root key, or is damaged")?;
    let mut identity = scrypt::Identity::new(hex::encode(key.seed()).into());
    identity.set_max_work_factor(WORK);
    unpack(&age::decrypt(&identity, rest).ok().context("it is damaged")?)
}

/// Anyone can encrypt to a root key, so what is inside is not trusted.
pub fn unpack(bytes: &[u8]) -> Result<Files> {
    let files: Files = borsh::from_slice(bytes).context("it is damaged")?;
    ensure!(
        files.keys().all(|name| is_backed_up(name)) && files.contains_key(SETTINGS),
        "it does not have a peer's files"
    );
    Ok(files)
}

/// Refuses `files` unless their maker had the secret half of the `expected` key.
fn check_maker(files: &Files, expected: Option<PeerKey>) -> Result<()> {
    let secrets =
        files.get(SECRETS).and_then(|bytes| toml::from_str::<Secrets>(&String::from_utf8_lossy(bytes)).ok());
    let found = secrets.context("the backup does not have a peer's keys")?.key();
    let expected = expected.with_context(|| {
        format!(
            "anyone can make a backup, so give --key and the key of the peer that you mean. Take it from your record of \
             `backup save`, or from `harborline peers --broker NAME` at any peer. This backup's key is {found}"
        )
    })?;
    ensure!(
        found == expected,
        "the peer whose key is {expected} did not make this backup. It is another peer's, or is forged"
    );
    Ok(())
}

/// Writes over no file. If that is cut short, it can be run again.
fn restore(files: &Files, dir: &Path) -> Result<()> {
    let found = if dir.try_exists()? { collect(dir)? } else { Files::new() };
    // The operator may have marked the folder first, and that mark is no other peer's.
    for (name, found) in found.into_iter().filter(|(name, _)| name != home::MAY_ROLL_BACK) {
        ensure!(
            name != SETTINGS && files.get(&name) == Some(&found),
            "nothing changed: {} has a peer's {name} already. Choose another --dir",
            dir.display()
        );
    }
    home::make_private(dir)?;
    // The secrets come first, since every later file is given to their owner. The settings mark a folder as whole.
    let write = |name: &str| home::write_private(&dir.join(name), &files[name]);
    write(SECRETS)?;
    files
        .keys()
        .filter(|name| ![SECRETS, SETTINGS].contains(&name.as_str()))
        .try_for_each(|name| write(name))?;
    sibling::ask_if_keyless(&Home::at(dir))?;
    write(SETTINGS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_opens_only_whole_and_names_no_file_but_a_peers() {
        let keys = Keys([1; 32]);
        let mut files = Files::from([(SETTINGS.into(), b"name".into())]);
        let backup = lock(&files, keys.root().peer_key()).unwrap();
        assert_eq!(unlock(&backup, keys).unwrap(), files);
        assert!((0..backup.len()).all(|length| unlock(&backup[..length], keys).is_err()));

        files.insert("../.profile".into(), Vec::new());
        let forged = lock(&files, keys.root().peer_key()).unwrap();
        assert!(unlock(&forged, keys).unwrap_err().to_string().contains("a peer's files"));
    }

    #[test]
    fn a_backup_may_have_the_consent_to_any_protocol_version_and_nothing_that_only_begins_like_one() {
        assert!((2..100).all(|version| is_backed_up(&format!("ready-for-protocol-{version}"))));
        for rest in ["", "4.draft", "4/../../.profile", "+4", "04"] {
            assert!(!is_backed_up(&format!("ready-for-protocol-{rest}")), "{rest}");
        }
    }
}
