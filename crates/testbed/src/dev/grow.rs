//! Adding peers to a test federation, and replacing them, by the same invitations that people use.

use std::collections::VecDeque;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use client::{Client, Error};
use home::{Home, Settings};
use operator::members::code::Rights;
use operator::members::join;
use operator::members::root::{Keys, ROOTS, Root};
use proofs::registry::{BrokerOp, Refusal};
use proofs::{BrokerId, Contact, Epoch, PeerId};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, sleep};

use super::found::Share;
use super::list::{self, Listed};
use super::ports::Claims;
use super::{peer_home, process, ready};

const PAUSE: Duration = Duration::from_millis(500);
const INVITATION_LASTS: Duration = Duration::from_secs(600);

/// Invite and start one more peer, and wait until it serves its shards
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "Example:\n  harborline dev add --dir .harborline")]
pub struct Add {
    /// The federation's folder
    #[arg(long, env = "HARBORLINE_DIR", default_value = home::DIR_DEFAULT)]
    dir: PathBuf,
}

#[derive(Clone)]
pub struct Grower {
    dir: PathBuf,
    share: Share,
    pub client: Client,
}

pub async fn add(args: &Add) -> Result<()> {
    let dir = std::path::absolute(&args.dir)?;
    ensure!(
        dir.join("peers.json").try_exists()?,
        "{} holds no federation: run `harborline dev` first",
        dir.display()
    );
    let like = list::read(&dir)?.pop().context("this machine has no peer to ask the way")?;
    let grower = Grower::new(&dir)?;
    let peer = grower.add(&like.home(), None).await?;
    // The peer starts with its root key's own sealing key, which `revoke` may have replaced.
    let root = grower.root(peer.home().settings()?.broker)?;
    if freight::SealingKey::announced(&root.client, root.broker).await? != root.keys.sealing().public() {
        root.grant(&[]).await?;
    }
    say!("{} of {} is serving, at {}", peer.name, peer.broker, peer.http);
    Ok(())
}

/// Replaces the oldest peer with an empty one, `percent` of this machine's peers an hour, for ever.
pub async fn churn(dir: &Path, percent: f64) -> Result<()> {
    let (grower, mut oldest) = (Grower::new(dir)?, VecDeque::from(list::read(dir)?));
    let period = Duration::try_from_secs_f64(3600.0 * 100.0 / percent / oldest.len() as f64)?;
    // Machines take turns.
    let first = period * (grower.share.machine + 1) / grower.share.machines;
    let mut due = interval_at(Instant::now() + first, period);
    // The dead keep their seats for up to two epochs, and a third of the seats would stop the log for good.
    let dead = Arc::new(Semaphore::new(oldest.len() / 6));
    let mut replacing = JoinSet::new();
    loop {
        tokio::select! {
            _ = due.tick(), if !oldest.is_empty() => {
                replacing.spawn(grower.clone().replace(oldest.pop_front().expect("not empty"), dead.clone()));
            }
            Some(done) = replacing.join_next() => match done? {
                Ok(new) => oldest.push_back(new),
                Err(old) => oldest.push_front(*old),
            },
            else => return Ok(()),
        }
    }
}

/// A file that is there until the log has enrolled a newcomer, whose folder is complete some time before that.
pub fn joining(home: &Home) -> PathBuf {
    home.dir().with_extension("joining")
}

/// Removes a peer's folder, which may be a link to another disk. Its name goes first, since `dev` does not start beside a founder's
/// folder that is empty or half removed.
fn discard(folder: &Path) -> std::io::Result<()> {
    let aside = folder.with_extension("retired");
    system::fs::rename(folder, &aside)?;
    if aside.is_symlink() {
        fs::remove_dir_all(fs::canonicalize(&aside)?)?;
    }
    fs::remove_dir_all(aside)
}

impl Grower {
    pub fn new(dir: &Path) -> Result<Self> {
        Ok(Self { dir: dir.into(), share: Share::read(dir)?, client: operator::connect(dir)?.0 })
    }

    pub fn root(&self, broker: u32) -> Result<Root> {
        let (keys, contacts) =
            (Keys::read_line(&self.dir.join(ROOTS), broker as usize)?, load::bench::contacts(&self.dir)?);
        Ok(Root { client: self.client.clone(), contacts, broker: BrokerId(broker), keys })
    }

    /// Takes the next number that is this machine's, by making its folder.
    fn claim_number(&self) -> Result<u32> {
        let first = list::numbers(&self.dir)?.pop().map_or(0, |last| last + 1).max(self.share.founders);
        for number in (first..).filter(|number| number % self.share.machines == self.share.machine) {
            match fs::create_dir(peer_home(&self.dir, number).dir()) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                made => return Ok(made.map(|()| number)?),
            }
        }
        bail!("there are no numbers left")
    }

    /// Invites a peer and makes its folder. It is set up like the one in `like`, on ports of its own.
    pub async fn enrol(
        &self,
        like: &Home,
        broker: Option<u32>,
        rights: Rights,
        claims: &mut Claims,
    ) -> Result<Listed> {
        let (like, number) = (like.settings()?, self.claim_number()?);
        let (home, ports) = (peer_home(&self.dir, number), claims.choose(2, 0..0)?);
        let broker = broker.unwrap_or(number % self.client.genesis().registry().brokers().count() as u32);
        let moved =
            |address: &str| format!("{}:{}", address.rsplit_once(':').unwrap_or_default().0, ports[0]);
        let enrol = async {
            let root = self.root(broker)?;
            let code = root.invite(INVITATION_LASTS, rights, None).await?;
            let settings = Settings {
                name: format!("p{number}"),
                broker,
                listen: moved(&like.listen),
                address: Some(moved(like.address.as_ref().unwrap_or(&like.listen))),
                contacts: code.contacts.iter().map(Contact::to_string).collect(),
                http_port: ports[1],
                ..like.clone()
            };
            // An undecided join may yet take this name, so it is tried again until it is settled.
            loop {
                match join::redeem(&code, &home, &settings, false).await {
                    Err(error) if matches!(error.downcast_ref(), Some(Error::Undecided { .. })) => {}
                    done => break done.map(drop)?,
                }
            }
            let sealing = (rights != Rights::Kiosk).then(|| root.keys.sealing().seed());
            home.set_secrets(&home.secrets()?.with_sealing(sealing))
        };
        fs::write(joining(&home), "")?;
        let enrolled = enrol.await.inspect_err(|_| _ = fs::remove_dir_all(home.dir()));
        fs::remove_file(joining(&home))?;
        enrolled?;

        // Those who lie are a share of the stake, and so are whole brokers.
        let others = list::read(&self.dir)?;
        let lies = others.iter().any(|other| other.liar && other.broker == format!("b{broker}"));
        Listed::of(&home, lies, others.first().and_then(Listed::sites).as_ref())
    }

    async fn add(&self, like: &Home, broker: Option<u32>) -> Result<Listed> {
        let mut claims = Claims::default();
        let mut peer = self.enrol(like, broker, Rights::All, &mut claims).await?;
        let home = peer.home();
        let mut child = process::command(&peer.command, &home.log())?.spawn()?;
        peer.pid = child.id().expect("it has not been waited for");
        list::change(&self.dir, |peers| peers.push(peer.clone()))?;
        tokio::select! {
            serving = ready::until(&peer, |status| status.serving, || true) => serving.map(|()| peer),
            ended = child.wait() => bail!("{} has stopped ({}). Its log is {}", peer.name, ended?, home.log().display()),
        }
    }

    /// Returns the new peer or, if there is none, the old one.
    async fn replace(self, old: Listed, dead: Arc<Semaphore>) -> Result<Listed, Box<Listed>> {
        let added = async {
            let broker = old.home().settings()?.broker;
            anyhow::Ok((self.add(&old.home(), Some(broker)).await?, self.root(broker)?))
        };
        let (new, root) = match added.await {
            Ok(added) => added,
            Err(error) => {
                warn!("{} was not replaced: {error:#}", old.name);
                return Err(Box::new(old));
            }
        };
        match self.retire(&old, &root, dead).await {
            Ok(()) => say!("{} has replaced {}", new.name, old.name),
            Err(error) => warn!("{} has come, but {} is not gone for good: {error:#}", new.name, old.name),
        }
        Ok(new)
    }

    /// Until a peer is revoked it is drawn, dead or not, so this goes on however long the log takes. Returns the last
    /// epoch in which it can have seats.
    pub async fn revoke(&self, root: &Root, peer: PeerId) -> Epoch {
        loop {
            match self.client.broker(root.keys.root()).order(root.broker, BrokerOp::Revoke(peer)).await {
                Ok(_) | Err(Error::Refused(Refusal::NoSuch)) => return self.client.tip().epoch.plus(2),
                Err(_) => sleep(PAUSE).await,
            }
        }
    }

    /// Stops it at once if the log can spare its seats, and otherwise once it has none.
    async fn retire(&self, old: &Listed, root: &Root, dead: Arc<Semaphore>) -> Result<()> {
        let (home, spared) = (old.home(), dead.try_acquire_owned());
        let stop = async || {
            list::change(&self.dir, |peers| peers.retain(|peer| peer.name != old.name))?;
            process::stop_strays(vec![home.dir()]).await;
            discard(&self.dir.join(&old.name)).with_context(|| format!("cannot remove {}'s folder", old.name))
        };
        let id = root.peer(&old.name).await?;
        fs::write(old.retiring(), "")?;
        if spared.is_ok() {
            stop().await?;
        }
        let (last, settings) = (self.revoke(root, id).await, self.client.genesis().federation().settings);
        // That pool hands over to the next in a block or two.
        let (client, unseated) = (self.client.clone(), settings.closing(last).plus(2));
        let wait = async move {
            while !client.latest().await.is_ok_and(|tip| tip.height >= unseated) {
                sleep(PAUSE).await;
            }
        };
        match spared {
            Ok(permit) => _ = tokio::spawn(async move { (wait.await, permit) }),
            Err(_) => {
                wait.await;
                stop().await?;
            }
        }
        Ok(())
    }
}
