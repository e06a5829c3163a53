//! Whom each owner has barred. Seats deny a barred broker's takes and amendments at all of that owner's resources.

use super::{Account, NextRegistry, Refusal};
use crate::codec::List;
use crate::settings::WINDOW_BLOCKS;
use crate::{BrokerId, Height, PeerKey};

impl Account {
    pub fn bars(&self, broker: BrokerId) -> bool {
        self.barred.binary_search(&broker).is_ok()
    }
}

impl NextRegistry<'_> {
    /// Refuses an action that was decided on before the last one about `broker`, so one that is held up undoes no later one.
    /// To bar a broker that is barred already, or to lift no bar, succeeds and counts as that last one.
    pub(super) fn bar(
        &mut self,
        signer: &PeerKey,
        read_height: Height,
        broker: BrokerId,
        is_barred: bool,
    ) -> Result<(), Refusal> {
        let owner = self.parent.writer(signer).ok_or(Refusal::NotEnrolled)?.broker;
        self.parent.broker(broker).filter(|_| broker != owner).ok_or(Refusal::NoSuch)?;
        let account = self.account(owner)?;
        let (mut barred, mut recent) = (account.barred.to_vec(), account.recent_bars.to_vec());
        if recent.iter().any(|(other, at)| *other == broker && read_height < *at) {
            return Err(Refusal::OutOfTurn);
        }
        // A transaction that read before the window is too old anyway.
        recent.retain(|(other, at)| *other != broker && self.height.since(*at) <= WINDOW_BLOCKS);
        recent.push((broker, self.height));
        match barred.binary_search(&broker) {
            Err(place) if is_barred => barred.insert(place, broker),
            Ok(place) if !is_barred => _ = barred.remove(place),
            _ => {}
        }
        let (barred, recent_bars) =
            List::new(barred).ok().zip(List::new(recent).ok()).ok_or(Refusal::NoRoom)?;
        self.put_account(owner, Account { barred, recent_bars, ..account });
        Ok(())
    }
}
