//! A root key under a passphrase. The file is in the `age` format, so `age --decrypt` can open it too.

use std::io::IsTerminal;
use std::path::Path;

use age::scrypt;
use anyhow::{Context, Result, anyhow, ensure};

const VARIABLE: &str = "HARBORLINE_PASSPHRASE";
/// Each guess costs 2^18 rounds of scrypt and 256 MB. It is fixed, since the library would time this machine,
/// choose less on a busy one, and refuse a file that a faster one had made.
const WORK: u8 = 18;
const WORK_MAX: u8 = 22;

/// From the environment, or else from whoever is at the terminal.
fn ask(query: &str) -> Result<Option<String>> {
    match std::env::var(VARIABLE) {
        Err(_) if std::io::stdin().is_terminal() => Ok(Some(rpassword::prompt_password(query)?)),
        given => Ok(given.ok()),
    }
}

pub fn lock(file: &Path, secret: Vec<u8>) -> Result<Vec<u8>> {
    let query = format!("A passphrase for {}, or nothing for none: ", file.display());
    let Some(passphrase) = ask(&query)?.filter(|passphrase| !passphrase.is_empty()) else {
        warn!("{} has no passphrase, so whoever can read it can act as your broker.", file.display());
        return Ok(secret);
    };
    ensure!(ask("Once more: ")?.as_ref() == Some(&passphrase), "nothing changed: the two passphrases differ");
    let mut recipient = scrypt::Recipient::new(passphrase.into());
    recipient.set_work_factor(WORK);
    Ok(age::encrypt(&recipient, &secret)?)
}

pub fn unlock(file: &Path, bytes: Vec<u8>) -> Result<Vec<u8>> {
    if !bytes.starts_with(b"age-encryption.org/") {
        return Ok(bytes);
    }
    let (name, query) = (file.display(), format!("The passphrase of {}: ", file.display()));
    let passphrase = ask(&query)?
        .with_context(|| format!("{name} has a passphrase: use a terminal, or set {VARIABLE}"))?;
    let mut identity = scrypt::Identity::new(passphrase.into());
    identity.set_max_work_factor(WORK_MAX);
    age::decrypt(&identity, &bytes)
        .map_err(|_| anyhow!("nothing changed: that is not the passphrase of {name}, or the file is damaged"))
}
