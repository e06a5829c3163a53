//! A list across facilities, of which some cannot be read. An owner can make its own so, and must not hide the others by that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use proofs::claims::{Kind, Label, Name};
use tokio::time::{Instant, timeout_at};

use crate::Error;
use crate::replay::story::Story;

const FACILITIES_AT_ONCE: usize = 32;
/// Once the read of all has failed, each facility has this long to be read by itself, and all of them three times as long.
const APART_TIME_MAX: Duration = Duration::from_secs(5);

/// What `read` finds at `facilities`, and the names of those that cannot be read. Unless a `partial` list will do, any of those
/// is an error.
pub async fn read_each<'a>(
    facilities: BTreeSet<Label>,
    partial: bool,
    read: impl Fn(BTreeSet<Label>) -> BoxFuture<'a, Result<Vec<Story>, Error>> + Sync,
) -> Result<(Vec<Story>, Vec<String>), Error> {
    let trouble = match read(facilities.clone()).await {
        // An overload is no facility's fault, and more reads would add to it.
        Err(Error::Client(trouble)) if !matches!(trouble, client::Error::Overloaded { .. }) => trouble,
        all => return Ok((all?, Vec::new())),
    };
    let (deadline, read, mut reads) = (Instant::now() + 3 * APART_TIME_MAX, &read, Vec::new());
    for label in facilities {
        let alone = async move {
            let deadline = deadline.min(Instant::now() + APART_TIME_MAX);
            let found = timeout_at(deadline, read([label.clone()].into())).await;
            (label, found.ok().and_then(Result::ok))
        };
        reads.push(alone.boxed());
    }
    let each: BTreeMap<_, _> = stream::iter(reads).buffer_unordered(FACILITIES_AT_ONCE).collect().await;
    let failed = each.iter().filter(|(_, found)| found.is_none());
    let names = Vec::from_iter(
        failed.map(|(label, _)| Name { kind: Kind::Facility, label: label.clone() }.to_string()),
    );
    if !partial && !names.is_empty() {
        return Err(Error::Unread { names, trouble });
    }
    // A gift may have the id of an appointment at another facility, which is then found twice.
    let stories = BTreeMap::from_iter(each.into_values().flatten().flatten().map(|it| (it.whose(), it)));
    Ok((stories.into_values().collect(), names))
}
