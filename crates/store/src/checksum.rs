//! Bytes that show whether they have changed.

pub const CHECKSUM_BYTES: usize = 16;

pub fn checksum(place: &[u8], bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::Hasher::new().update(place).update(bytes).finalize();
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// Adds a checksum, which also fails if the bytes turn up anywhere but in `place`.
pub fn seal(place: &[u8], mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend_from_slice(&checksum(place, &bytes));
    bytes
}

pub fn unseal<'a>(place: &[u8], sealed: &'a [u8]) -> Option<&'a [u8]> {
    let (bytes, found) = sealed.split_last_chunk::<CHECKSUM_BYTES>()?;
    (checksum(place, bytes) == *found).then_some(bytes)
}
