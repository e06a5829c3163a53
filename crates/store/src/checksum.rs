//! Bytes that show whether they have changed.

pub const CHECKSUM_BYTES: usize = 16;

fn checksum(place: &[u8], bytes: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(place).update(bytes).finalize()
}

/// Adds a checksum, which also fails if the bytes turn up anywhere but in `place`.
pub fn seal(place: &[u8], mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend_from_slice(&checksum(place, &bytes).as_bytes()[..CHECKSUM_BYTES]);
    bytes
}

pub fn unseal<'a>(place: &[u8], sealed: &'a [u8]) -> Option<&'a [u8]> {
    let (bytes, found) = sealed.split_last_chunk::<CHECKSUM_BYTES>()?;
    checksum(place, bytes).as_bytes().starts_with(found).then_some(bytes)
}
