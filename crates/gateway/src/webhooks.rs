//! Webhooks: every change to the broker's appointments is posted to each receiver, in order and at least once.
//!
//! The log is the queue. Each webhook stores the block up to which its receiver has taken everything, and stores that
//! block only after the receiver has answered. Before it posts, it stores the last block that the receiver may hear of,
//! which a recovery may lose.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Extension, Path, State};
use axum::http::Uri;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use client::Kind;
use freight::{AppointmentChange, AppointmentChanges, StrandedSpace};
use futures::future::Either;
use jiff::Timestamp;
use proofs::{BlockId, BrokerId, Height, Rule, Time};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;

use super::body::Body;
use super::credential::{Credential, Revoked, check_name, digest};
use super::cursor::tag;
use super::delivery::{self, Failure, Message};
use super::refusal::Refusal;
use super::stored::Stored;
use super::{Gateway, Reply, Shared};

const WEBHOOKS_MAX: usize = 16;
const URL_BYTES_MAX: usize = 2048;
/// A secret that has been replaced signs beside the new one for this long, so that the receiver can change over.
const OVERLAP_MS: u64 = 24 * 3_600_000;
/// A rotation whose answer was lost is made again, and must not end the secret that the receiver still has.
const FORMER_SECRETS_MAX: usize = 8;
const GONE: &str = "stopped, since the receiver answered 410 Gone: resume the webhook, or remove it";
/// The pause after a failure doubles from the first of these to the second. No change is ever given up on.
const PAUSE_MIN: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// While nothing changes, the height is stored this often, so that a restart has little to look through.
const QUIET_MAX: Duration = Duration::from_secs(60);

/// What to make a webhook of.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewWebhook {
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$")]
    pub name: String,
    /// Where to post, by `http` or `https`. Loads are in the clear there.
    #[schema(example = "https://tms.acme.example/harborline")]
    pub url: String,
    /// With it, the changes are those of every broker's appointments at this facility, which the broker must own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub facility: Option<String>,
}

/// A webhook, and how far it has got.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Webhook {
    pub name: String,
    pub url: String,
    /// The facility whose visitors it follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub facility: Option<String>,
    /// The receiver has taken every change up to this height.
    pub delivered_through: u64,
    /// Why the next change has not been delivered. Null while all is well.
    pub error: Option<String>,
    /// What the receiver checks signatures with. It is shown only when it is new.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret: Option<String>,
}

/// Every webhook, in order of name.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct WebhookList {
    pub webhooks: Vec<Webhook>,
}

/// A gateway's webhooks, by name.
pub type Webhooks = Stored<Subscription>;

/// Where one webhook posts, and how far it has got.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Subscription {
    url: String,
    facility: Option<String>,
    #[serde(with = "hex")]
    secret: [u8; 32],
    delivered_through: u64,
    /// The log's root at that height, which a log that was recovered or restored may not share. Older files have none.
    root: Option<String>,
    /// The height and the root of the last block whose changes may have been posted, whether or not that was answered.
    posted: Option<(u64, String)>,
    /// The number of each owner whose leaving release 0.2.0 has posted, with the [`tag`] of those posts' ids.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    owners_gone: Vec<(u32, String)>,
    /// The name of the token that added it.
    #[serde(default)]
    made_by: String,
    /// That token's digest, which tells it from a later token of the same name. Older files have none.
    maker: Option<String>,
    /// The digest of its first secret, once that has been replaced. Its removal is logged under that digest.
    pub(crate) first_digest: Option<String>,
    /// Newest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_secrets: Vec<FormerSecret>,
    /// Whether its receiver has asked for no more posts.
    #[serde(default)]
    is_stopped: bool,
    /// Until when its receiver has asked to be left, in Unix milliseconds.
    #[serde(default)]
    left_until: u64,
    #[serde(skip)]
    resumed: Arc<Notify>,
    #[serde(skip)]
    error: Option<String>,
    #[serde(skip)]
    removed: CancellationToken,
}

#[derive(Clone, Serialize, Deserialize)]
struct FormerSecret {
    #[serde(with = "hex")]
    secret: [u8; 32],
    /// Unix milliseconds.
    until: u64,
}

/// The task that serves one webhook.
struct Sender {
    gateway: Arc<Gateway>,
    name: String,
    to: Subscription,
    agent: ureq::Agent,
    pause: Duration,
}

impl Subscription {
    fn digest(&self) -> String {
        self.first_digest.clone().unwrap_or_else(|| self.present_digest())
    }

    /// Release 882db9df noted a removal under this.
    pub(crate) fn present_digest(&self) -> String {
        digest(&hex::encode(self.secret))
    }

    /// Each digest under which its removal may be noted.
    fn digests(&self) -> impl Iterator<Item = String> + use<> {
        self.first_digest.clone().into_iter().chain([self.present_digest()])
    }

    fn show(&self, name: &str) -> Webhook {
        let Self { url, facility, delivered_through, error, .. } = self.clone();
        let error = self.is_stopped.then(|| GONE.into()).or(error);
        Webhook { name: name.into(), url, facility, delivered_through, error, secret: None }
    }

    fn show_with_secret(&self, name: &str) -> Webhook {
        Webhook { secret: Some(format!("whsec_{}", BASE64_STANDARD.encode(self.secret))), ..self.show(name) }
    }

    fn rotate(&mut self, now_ms: u64) {
        self.first_digest = Some(self.digest());
        let secret = std::mem::replace(&mut self.secret, rand::random());
        self.former_secrets.retain(|former| now_ms < former.until);
        self.former_secrets.insert(0, FormerSecret { secret, until: now_ms + OVERLAP_MS });
        self.former_secrets.truncate(FORMER_SECRETS_MAX);
    }

    /// The secrets that sign a post.
    fn secrets(&self, now_ms: u64) -> Vec<[u8; 32]> {
        let former = self.former_secrets.iter().filter(|former| now_ms < former.until);
        [self.secret].into_iter().chain(former.map(|former| former.secret)).collect()
    }

    /// Moves up to the block that a feed has `reached`. Returns whether that is another.
    async fn advance<F: Future<Output = Result<BlockId, Refusal>>>(
        &mut self,
        reached: impl Fn() -> Height,
        look_up: impl FnOnce(Height) -> F,
    ) -> Result<bool, Refusal> {
        if self.delivered_through == reached().0 {
            return Ok(false);
        }
        // The feed goes on looking meanwhile, so the height that is stored is the block's own.
        let BlockId { height, root } = look_up(reached()).await?;
        (self.delivered_through, self.root) = (height.0, Some(root.to_string()));
        Ok(true)
    }
}

/// The `pause` after an attempt that `took` so long, cut so that attempts begin at most [`PAUSE_MAX`] apart.
fn pause_after(pause: Duration, took: Duration) -> Duration {
    pause.min(PAUSE_MAX.saturating_sub(took))
}

async fn block_at(gateway: &Gateway, height: Height) -> Result<BlockId, Refusal> {
    Ok(gateway.client().await?.header(height).await?.id())
}

/// Stops the webhooks that pass `is_revoked`, and those that were added with a revoked token, such as those in `gone`.
/// Returns their digests.
pub fn take_revoked(
    all: &mut BTreeMap<String, Subscription>,
    gone: &[Credential],
    is_revoked: impl Fn(&str) -> bool,
) -> Vec<String> {
    let has_lost_maker = |to: &Subscription| match &to.maker {
        Some(maker) => is_revoked(maker) || gone.iter().any(|grant| grant.digest == *maker),
        None => gone.iter().any(|grant| grant.token.name == to.made_by),
    };
    let stop = |(name, to): (String, Subscription)| {
        to.removed.cancel();
        tracing::info!(name, token = to.made_by, "removed a revoked webhook");
        to.digest()
    };
    all.extract_if(.., |_, to| to.digests().any(|it| is_revoked(&it)) || has_lost_maker(to))
        .map(stop)
        .collect()
}

/// The digests whose revocation would stop one of the gateway's webhooks.
pub fn digests(gateway: &Gateway) -> Vec<String> {
    gateway.webhooks.rows().values().flat_map(|to| to.maker.clone().into_iter().chain(to.digests())).collect()
}

/// How many webhooks have changes that wait, for any reason.
pub fn stalled(gateway: &Gateway) -> usize {
    gateway.webhooks.rows().iter().filter(|(name, to)| to.show(name).error.is_some()).count()
}

/// Goes on with the webhooks that were made before this start. One that a request had added by now would be sent twice.
pub fn resume(gateway: &Arc<Gateway>) {
    let all = gateway.webhooks.rows().clone();
    for (name, to) in all {
        if gateway.tokens.named(&to.made_by).is_ok_and(|maker| maker.token.has_lost_date()) {
            let why = format!(
                "token {} added it and may have expired, since release 0.2.0 has dropped that token's date. Revoke the \
                 token, add the webhook again, and then list the appointments",
                to.made_by
            );
            gateway.webhooks.rows().entry(name).and_modify(|own| own.error = Some(why));
        } else {
            Sender::start(gateway.clone(), name, to);
        }
    }
}

impl Sender {
    fn start(gateway: Arc<Gateway>, name: String, to: Subscription) {
        let (agent, removed) = (delivery::agent(&to.url, gateway.webhook_proxy.as_ref()), to.removed.clone());
        let mut sender = Self { gateway, name, to, agent, pause: PAUSE_MIN };
        tokio::spawn(removed.run_until_cancelled_owned(async move {
            sender.gateway.tokens.revocations.checked.cancelled().await;
            // It may have been removed by that very check.
            while !sender.to.removed.is_cancelled() {
                let Err(why) = sender.follow().await;
                sender.rest(format!("cannot read the log: {why}"), Duration::ZERO).await;
            }
        }));
    }

    async fn follow(&mut self) -> Result<std::convert::Infallible, String> {
        let freight = self.gateway.known_freight().await.map_err(|Refusal(_, why)| why)?;
        if let Some(lost) = self.lost_block().await.map_err(|Refusal(_, why)| why)? {
            return Err(format!(
                "it lacks block {lost}, which this webhook had got to, since a recovery or a restore has left that out: \
                 add the webhook again, and then list the appointments"
            ));
        }
        let client = self.gateway.client().await.map_err(|Refusal(_, why)| why)?;
        let from = client.vouched_place(Height(self.to.delivered_through));
        let mut feed =
            freight.feed(self.to.facility.as_deref(), from).await.map_err(|why| why.to_string())?;
        let mut waiting = None;
        loop {
            if let Ok(batch) = timeout(QUIET_MAX, feed.next()).await {
                let AppointmentChanges { changes, stranded_spaces, unread, .. } =
                    batch.map_err(|why| why.to_string())?;
                waiting = (!unread.is_empty())
                    .then(|| format!("cannot read {}, whose changes wait", unread.join(", ")));
                let changes = changes.iter().map(|it| (it.height, Either::Left(it)));
                let mut posts = Vec::from_iter(
                    changes.chain(stranded_spaces.iter().map(|it| (it.height, Either::Right(it)))),
                );
                posts.sort_by_key(|(height, _)| *height);
                if let Some((last, _)) = posts.last() {
                    self.note_posted(Height(*last)).await.map_err(|Refusal(_, why)| why)?;
                }
                for (_, post) in posts {
                    let message = match post {
                        Either::Left(change) => self.message(change).await,
                        Either::Right(space) => self.message_of_space(space).await,
                    };
                    self.deliver(&message.map_err(|Refusal(_, why)| why)?).await;
                    self.pause = PAUSE_MIN;
                }
            }
            if let Some(own) = self.own(&mut self.gateway.webhooks.rows()).filter(|_| waiting.is_some()) {
                own.error.clone_from(&waiting);
            }
            let look_up = |height| block_at(&self.gateway, height);
            // Only progress shows that an error has passed.
            if !self.to.advance(|| feed.height(), look_up).await.map_err(|Refusal(_, why)| why)? {
                continue;
            }
            self.pause = PAUSE_MIN;
            let stored = self.store(|own| {
                (own.delivered_through, own.error) = (self.to.delivered_through, waiting.clone());
                own.root.clone_from(&self.to.root);
            });
            // That only means that more is sent again after a restart.
            if let Err(Refusal(_, why)) = stored {
                tracing::warn!(webhook = self.name, "{why}");
            }
        }
    }

    /// Returns once it is on disk that the receiver may have heard of the block at `height`.
    async fn note_posted(&mut self, height: Height) -> Result<(), Refusal> {
        if self.to.posted.as_ref().is_some_and(|(posted, _)| height.0 <= *posted) {
            return Ok(());
        }
        let posted = Some((height.0, block_at(&self.gateway, height).await?.root.to_string()));
        self.store_surely(|own| own.posted.clone_from(&posted)).await;
        self.to.posted = posted;
        Ok(())
    }

    /// Returns once `change` is on disk.
    async fn store_surely(&mut self, change: impl Fn(&mut Subscription)) {
        while let Err(Refusal(_, why)) = self.store(&change) {
            self.rest(format!("cannot store how far it has got: {why}"), Duration::ZERO).await;
        }
    }

    /// The furthest block that this webhook has got to, unless this log has that.
    async fn lost_block(&self) -> Result<Option<Height>, Refusal> {
        let (Subscription { delivered_through, root, posted, .. }, gateway) = (&self.to, &self.gateway);
        // A block's root stands for all the blocks before it too.
        let (height, root) = match posted {
            Some((posted, root)) if posted > delivered_through => (Height(*posted), Some(root)),
            _ => (Height(*delivered_through), root.as_ref()),
        };
        let is_kept = match root {
            Some(root) => {
                gateway.has_reached(height).await?
                    && block_at(gateway, height).await?.root.to_string() == *root
            }
            None => tag(&gateway.config.genesis, gateway.config.genesis.id()).is_empty(),
        };
        Ok((!is_kept).then_some(height))
    }

    fn store(&self, change: impl FnOnce(&mut Subscription)) -> Result<(), Refusal> {
        self.gateway.webhooks.change(|all| Ok(self.own(all).map(change))).map(drop)
    }

    /// This webhook's entry, and not that of a newer one with the same name.
    fn own<'a>(&self, all: &'a mut BTreeMap<String, Subscription>) -> Option<&'a mut Subscription> {
        all.get_mut(&self.name).filter(|entry| entry.digest() == self.to.digest())
    }

    /// Waits for at `least` so long, unless the webhook is resumed.
    async fn rest(&mut self, why: String, least: Duration) {
        self.rest_for(why, self.pause.max(least)).await;
    }

    async fn rest_for(&mut self, why: String, pause: Duration) {
        tracing::warn!(webhook = self.name, retry_in_ms = pause.as_millis() as u64, "{why}");
        let resumed = self.to.resumed.notified();
        if let Some(own) = self.own(&mut self.gateway.webhooks.rows()) {
            own.error = Some(why);
        }
        _ = timeout(pause, resumed).await;
        self.pause = (2 * self.pause).min(PAUSE_MAX);
    }

    /// Returns once the receiver has taken `message`.
    async fn deliver(&mut self, message: &Message) {
        let resumed = self.to.resumed.clone();
        loop {
            let is_resumed = resumed.notified();
            let now = home::now().0;
            let terms = self
                .own(&mut self.gateway.webhooks.rows())
                .filter(|own| !own.is_stopped)
                .map(|own| (own.secrets(now), own.left_until.saturating_sub(now)));
            let Some((secrets, left_ms)) = terms else {
                is_resumed.await;
                continue;
            };
            // Only what an earlier run was asked is still to be waited for.
            if std::mem::take(&mut self.to.left_until) > 0 && left_ms > 0 {
                let left = Duration::from_millis(left_ms).min(delivery::WAIT_MAX);
                self.rest_for(format!("the receiver is left for {} s as it asked", left.as_secs()), left)
                    .await;
                continue;
            }
            let began = tokio::time::Instant::now();
            let posted = message.post(&self.agent, &self.to.url, &secrets).await;
            let result = if posted.is_ok() { "delivered" } else { "failed" };
            self.gateway.metrics.webhooks.get_or_create(&[("result", result)]).inc();
            match posted {
                Ok(()) => return,
                Err(Failure::Passing(why, least)) => {
                    let until = home::now().0 + least.as_millis() as u64;
                    if !least.is_zero()
                        && let Err(Refusal(_, why)) = self.store(|own| own.left_until = until)
                    {
                        tracing::warn!(webhook = self.name, "{why}");
                    }
                    self.rest_for(why, pause_after(self.pause, began.elapsed()).max(least)).await
                }
                Err(Failure::Gone) => match self.store(|own| own.is_stopped = true) {
                    Ok(()) => tracing::warn!(webhook = self.name, "{GONE}"),
                    Err(Refusal(_, why)) => {
                        self.rest(format!("cannot store that it is stopped: {why}"), PAUSE_MAX).await
                    }
                },
            }
        }
    }

    async fn timestamp(&self, height: Height) -> Result<String, Refusal> {
        Ok(in_words(self.gateway.client().await?.block_time(height).await?))
    }

    /// The date of the block that `made` an unsaved change, which a feed has found at `height`.
    async fn unsaved_timestamp(&self, made: Height, height: Height) -> Result<String, Refusal> {
        let genesis = &self.gateway.config.genesis;
        // Blocks from before a recovery may be gone.
        if made <= genesis.federation().settings.origin {
            return Ok(in_words(genesis.founding().time));
        }
        match self.timestamp(made).await {
            // Nor may the loss of any other old block stop the webhook.
            Err(_) if made < height => self.timestamp(height).await,
            timestamp => timestamp,
        }
    }

    /// Names the federation in which an `owner` `left`, unless release 0.2.0 has posted that under another name already.
    fn tag_of_leaving(&self, BrokerId(owner): BrokerId, left: Height) -> String {
        let genesis = &self.gateway.config.genesis;
        let posted = self.to.owners_gone.iter().find(|(gone, _)| *gone == owner);
        posted.map_or_else(|| tag(genesis, genesis.id_at(left)), |(_, tag)| tag.clone())
    }

    /// A post has one id at whatever height a feed finds the pallets.
    async fn message_of_space(&self, stranded: &StrandedSpace) -> Result<Message, Refusal> {
        let (gateway, found) = (self.gateway.clone(), Height(stranded.height));
        let at = |height| {
            format!("{height}{}", tag(&gateway.config.genesis, gateway.config.genesis.id_at(height)))
        };
        let made = stranded.left_off_at.or(stranded.abandoned_at).unwrap_or(found);
        let what = match stranded.left_off_at {
            Some(saved) => format!("left-off-{}", at(saved)),
            None if stranded.evicted => format!("evicted-{}", at(found)),
            None => format!("stranded{}", self.tag_of_leaving(stranded.owner, made)),
        };
        let timestamp = match stranded.evicted {
            true => self.timestamp(found).await?,
            false => self.unsaved_timestamp(made, found).await?,
        };
        let data = StrandedSpace { height: made.0, ..stranded.clone() };
        Ok(Message {
            id: format!("{}-{what}", stranded.space.id.as_deref().unwrap_or_default()),
            body: serde_json::json!({"type": "space.stranded", "timestamp": timestamp, "data": data})
                .to_string(),
        })
    }

    async fn message(
        &self,
        AppointmentChange { kind, height, appointment, unsaved, since, made, is_final, .. }: &AppointmentChange,
    ) -> Result<Message, Refusal> {
        let genesis = &self.gateway.config.genesis;
        let timestamp = match unsaved {
            true => self.unsaved_timestamp(Height(*made), Height(*height)).await?,
            false => self.timestamp(Height(*height)).await?,
        };
        let mut body = serde_json::json!({
            "type": format!("{}.{kind}", if appointment.holder.is_some() { "visit" } else { "appointment" }),
            "timestamp": timestamp,
            "data": {"height": made, "appointment": appointment},
        });
        if *unsaved {
            body["data"]["unsaved"] = true.into();
        }
        // The id is the same at each attempt, and from each of the broker's gateways. A change that a recovery
        // lost may have had the same sequence. What nothing can undo keeps its id through recoveries.
        let tag = tag(genesis, genesis.id_at(Height(if *is_final { *made } else { *height })));
        // An unsaved change has the sequence of the revision before it, and must not be dropped as a repeat of that.
        let protocol =
            async || Ok::<_, Refusal>(self.gateway.client().await?.header(Height(*height)).await?.protocol);
        let suffix = if *unsaved {
            format!("-{kind}-{since}")
        } else if appointment.holder.is_some() && protocol().await?.has(Rule::HeightsInWebhookIds) {
            // A visitor's own program can use an id again. An earlier change keeps the id under which it may have been posted.
            format!("-at-{height}")
        } else {
            String::new()
        };
        let visit = appointment.holder.as_ref().map(|name| format!("{name}-")).unwrap_or_default();
        Ok(Message {
            id: format!("{visit}{}-{}{suffix}{tag}", appointment.id, appointment.sequence),
            body: body.to_string(),
        })
    }
}

fn in_words(time: Time) -> String {
    format!("{:.3}", Timestamp::from_millisecond(time.0 as i64).unwrap_or(Timestamp::MAX))
}

fn no_webhook(name: &str) -> Refusal {
    Refusal(Kind::NotFound, format!("there is no webhook named {name}: list them to see their names"))
}

/// Changes the webhook `name`, on disk too, and returns it as it then is.
fn change(
    gateway: &Gateway,
    name: &str,
    how: impl FnOnce(&mut Subscription),
) -> Result<Subscription, Refusal> {
    gateway.webhooks.change(|all| {
        let to = all.get_mut(name).ok_or_else(|| no_webhook(name))?;
        how(to);
        Ok(to.clone())
    })
}

/// List the webhooks.
#[utoipa::path(get, path = "/v1/webhooks", responses((status = 200, description = "The webhooks", body = WebhookList)))]
pub async fn list_webhooks(State(gateway): Shared) -> Json<WebhookList> {
    gateway.tokens.revocations.settle().await;
    let webhooks = gateway.webhooks.rows().iter().map(|(name, each)| each.show(name)).collect();
    Json(WebhookList { webhooks })
}

/// Have every later change to this broker's appointments, or to those at one of its facilities, posted to a URL.
#[utoipa::path(post, path = "/v1/webhooks", request_body = NewWebhook, responses((status = 200, description = "The webhook, with its secret", body = Webhook)))]
pub async fn add_webhook(
    State(gateway): Shared,
    Extension(by): Extension<Credential>,
    Body(NewWebhook { name, url, facility }): Body<NewWebhook>,
) -> Reply<Webhook> {
    check_name(&name)?;
    gateway.tokens.revocations.check_room()?;
    let is_web = |url: Uri| matches!(url.scheme_str(), Some("http" | "https")) && url.host().is_some();
    if url.len() > URL_BYTES_MAX || !url.parse().is_ok_and(is_web) {
        return Err(Refusal::bad("a webhook's URL starts with http:// or https://, and names a host"));
    }
    let (latest, secret) = (gateway.client().await?.latest().await?.id(), rand::random());
    let (delivered_through, root) = (latest.height.0, Some(latest.root.to_string()));
    let (made_by, maker) = (by.token.name.clone(), Some(by.digest.clone()));
    if let Some(facility) = &facility {
        let client = gateway.client().await?;
        gateway.known_freight().await?.feed(Some(facility), client.vouched_place(latest.height)).await?;
    }
    let to =
        Subscription { url, facility, secret, delivered_through, root, made_by, maker, ..Default::default() };
    gateway.webhooks.change(|all| {
        if by.revoked.is_cancelled() {
            return Err(Refusal::revoked());
        }
        if all.len() >= WEBHOOKS_MAX || all.insert(name.clone(), to.clone()).is_some() {
            let why = format!(
                "there is a webhook named {name} already, or {WEBHOOKS_MAX} in all: remove one first"
            );
            return Err(Refusal(Kind::Refused, why));
        }
        Ok(())
    })?;
    tracing::info!(name, by = by.token.name, "added a webhook");
    let made = to.show_with_secret(&name);
    Sender::start(gateway, name, to);
    Ok(Json(made))
}

/// Give a webhook a new secret. For 24 hours each post is signed with the old one too.
#[utoipa::path(post, path = "/v1/webhooks/{name}/rotate", responses((status = 200, description = "The webhook, with its new secret", body = Webhook)))]
pub async fn rotate_webhook(
    State(gateway): Shared,
    Extension(by): Extension<Credential>,
    Path(name): Path<String>,
) -> Reply<Webhook> {
    let to = change(&gateway, &name, |to| to.rotate(home::now().0))?;
    tracing::info!(name, by = by.token.name, "replaced a webhook's secret");
    Ok(Json(to.show_with_secret(&name)))
}

/// Post again at once, after a receiver's 410 or `Retry-After`. No change is skipped.
#[utoipa::path(post, path = "/v1/webhooks/{name}/resume", responses((status = 200, description = "The webhook", body = Webhook)))]
pub async fn resume_webhook(State(gateway): Shared, Path(name): Path<String>) -> Reply<Webhook> {
    let to = change(&gateway, &name, |to| (to.is_stopped, to.left_until) = (false, 0))?;
    to.resumed.notify_waiters();
    Ok(Json(to.show(&name)))
}

/// Stop a webhook. What it had not delivered is not sent.
#[utoipa::path(delete, path = "/v1/webhooks/{name}", responses((status = 200, description = "The webhook that was removed", body = Revoked<Webhook>)))]
pub async fn remove_webhook(
    State(gateway): Shared,
    Extension(by): Extension<Credential>,
    Path(name): Path<String>,
) -> Reply<Revoked<Webhook>> {
    let removed = gateway.webhooks.change(|all| all.remove(&name).ok_or_else(|| no_webhook(&name)))?;
    removed.removed.cancel();
    gateway.tokens.revocations.note(&[removed.digest()]);
    tracing::info!(name, by = by.token.name, "removed a webhook");
    let logged = gateway.tokens.revocations.is_soon_logged(&removed.digest()).await;
    Ok(Json(Revoked { what: removed.show(&name), logged }))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use proofs::Hash;

    use super::*;
    use crate::tokens::{Tokens, open_webhooks};

    #[test]
    fn attempts_at_a_silent_receiver_begin_at_most_a_minute_apart() {
        let silence = Duration::from_secs(15);
        assert_eq!(silence + pause_after(PAUSE_MAX, silence), Duration::from_secs(60));
        assert_eq!(pause_after(PAUSE_MIN, silence), PAUSE_MIN);
    }

    #[test]
    fn a_replaced_secret_signs_for_a_day_and_the_webhook_keeps_its_digest() {
        let mut to = Subscription::default();
        let (first, digest) = (to.secret, to.digest());
        to.rotate(0);
        let second = to.secret;
        to.rotate(1);
        let to: Subscription = toml::from_str(&toml::to_string(&to).unwrap()).unwrap();
        assert_eq!(to.secrets(OVERLAP_MS - 1), [to.secret, second, first]);
        assert_eq!((to.secrets(OVERLAP_MS + 1), to.digest()), (vec![to.secret], digest));
    }

    #[tokio::test]
    async fn a_webhook_stores_the_height_and_the_root_of_one_block_though_its_feed_moves_on() {
        let stored = serde_json::json!({"url": "", "secret": "00".repeat(32), "delivered_through": 1});
        let mut to: Subscription = serde_json::from_value(stored).unwrap();
        let (feed, root_at) = (&Cell::new(Height(5)), |height: Height| Hash([height.0 as u8; 32]));
        let look_up = |height: Height| async move {
            feed.set(height.plus(1));
            Ok(BlockId { height, root: root_at(height) })
        };
        assert!(matches!(to.advance(|| feed.get(), look_up).await, Ok(true)));
        assert_eq!((to.delivered_through, to.root), (5, Some(root_at(Height(5)).to_string())));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_removed_webhook_is_dropped_from_an_old_file_before_there_is_a_gateway_to_ask() {
        let dir = tempfile::tempdir().unwrap();
        let (file, tokens) = (dir.path().join("webhooks.toml"), || {
            Tokens::open(dir.path().join("tokens.toml"), "owner").unwrap()
        });
        let webhook = |secret: &str| -> Subscription {
            let stored = serde_json::json!({"url": "", "secret": secret.repeat(32), "delivered_through": 1});
            serde_json::from_value(stored).unwrap()
        };
        let both = [("kept".into(), webhook("00")), ("removed".into(), webhook("11"))];
        let added = open_webhooks(file.clone(), &tokens()).unwrap().change(|all| {
            all.extend(both);
            Ok(())
        });
        assert!(added.is_ok());
        tokens().revocations.note(&[webhook("11").digest()]);
        assert_eq!(Vec::from_iter(open_webhooks(file, &tokens()).unwrap().rows().keys()), ["kept"]);
    }
}
