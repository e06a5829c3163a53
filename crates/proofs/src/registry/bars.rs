//! Whom each owner has barred. Seats deny a barred broker's takes and amendments at all of that owner's resources.

use super::{Account, Draft, Refusal};
use crate::codec::List;
use crate::{BrokerId, PeerKey};

impl Account {
    pub fn bars(&self, broker: BrokerId) -> bool {
        self.barred.binary_search(&broker).is_ok()
    }
}

impl Draft<'_> {
    /// To bar a broker that is barred already, or to lift no bar, succeeds and changes nothing.
    pub(super) fn bar(&mut self, signer: &PeerKey, broker: BrokerId, is_barred: bool) -> Result<(), Refusal> {
        let owner = self.parent.writer(signer).ok_or(Refusal::NotEnrolled)?.broker;
        self.parent.broker(broker).filter(|_| broker != owner).ok_or(Refusal::NoSuch)?;
        let account = self.account(owner)?;
        let mut barred = account.barred.to_vec();
        match barred.binary_search(&broker) {
            Err(place) if is_barred => barred.insert(place, broker),
            Ok(place) if !is_barred => _ = barred.remove(place),
            _ => return Ok(()),
        }
        self.put_account(
            owner,
            Account { barred: List::new(barred).map_err(|_| Refusal::NoRoom)?, ..account },
        );
        Ok(())
    }
}
