//! Books the first of two slots that is free, and reads it back. Takes a genesis file and an enrolled key in hex.

use harborline_client::{Booked, Booking, Client, Config, Genesis, Key, SecretKey};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, genesis, seed] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a genesis file and an enrolled key".into());
    };
    let genesis = Genesis::from_front(&mut &std::fs::read(genesis)?[..])?;
    let secret = SecretKey::from_seed(hex::FromHex::from_hex(seed)?);
    let broker = Client::connect(Config::new(genesis.into()))?.broker(secret);

    let slots: [Key; 2] = ["held/ORD-17/0800".parse()?, "held/ORD-17/0900".parse()?];
    let booking = Booking::new(slots.iter().map(|slot| vec![slot.clone()]).collect(), "load L124".parse()?);
    // With a request key, running this again books nothing more.
    let done = broker.request().key("order 8").book(&booking).await?;
    let Booked::Choice(choice) = done.value else { return Err("both slots are taken".into()) };

    let saved_at = done.position.map(|position| position.height).unwrap_or_default();
    let read = broker.client().get(&slots[choice..=choice], saved_at).await?;
    println!(
        "{} holds {:?}, as proved at height {}",
        slots[choice],
        read.rows[0].value(),
        read.header.height
    );
    Ok(())
}
