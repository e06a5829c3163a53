//! Numbers in as few bytes as they need (LEB128), for the dense forms of proofs, folds and batches.
//!
//! A number can be spelled in several ways here. So whatever is decoded from a dense form keeps the bytes that it came in.

/// Adds a number to `bytes`.
#[inline]
pub fn put(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[inline]
pub fn take<T: TryFrom<u64>>(bytes: &mut &[u8]) -> Option<T> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return number.try_into().ok();
        }
    }
    None
}

/// Adds a `number` that is probably close to `near`, on either side.
#[inline]
pub fn put_near(bytes: &mut Vec<u8>, near: u64, number: u64) {
    let step = number.wrapping_sub(near) as i64;
    put(bytes, (step << 1 ^ step >> 63) as u64);
}

#[inline]
pub fn take_near<T: TryFrom<u64>>(bytes: &mut &[u8], near: u64) -> Option<T> {
    let step: u64 = take(bytes)?;
    near.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg()).try_into().ok()
}

/// Adds `some` bytes, after their length.
#[inline]
pub fn put_bytes(bytes: &mut Vec<u8>, some: &[u8]) {
    put(bytes, some.len() as u64);
    bytes.extend_from_slice(some);
}

#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    take(bytes).and_then(|len: usize| bytes.split_off(..len))
}

/// How many bytes both start with.
pub fn shared(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(one, other)| one == other).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_comes_back_from_beside_any_other() {
        let numbers = [0, 1, 63, 64, 127, 128, 1 << 32, 1 << 63, u64::MAX - 1, u64::MAX];
        for (near, number) in numbers.into_iter().flat_map(|near| numbers.map(|number| (near, number))) {
            let mut bytes = Vec::new();
            put(&mut bytes, number);
            put_near(&mut bytes, near, number);
            let rest = &mut &bytes[..];
            assert_eq!((take(rest), take_near(rest, near), rest.len()), (Some(number), Some(number), 0));
        }
        assert_eq!(take::<u64>(&mut &[0xff; 11][..]), None);
        assert_eq!(take::<u8>(&mut &[0x80, 2][..]), None);
    }
}
