//! Packing a list of words by how its stride changes.
//!
//! Times, groups and places mostly go in even strides, and so do the bits of floats between two
//! powers of two. Each change of stride is a varint, and a 0 is followed by how many more there are.

use bytes::Bytes;

/// A list of even strides takes a few bytes, and one in no order at most ten for each word.
pub fn pack(words: impl Iterator<Item = u64>) -> Bytes {
    let (mut packed, mut last, mut stride, mut even) = (Vec::new(), 0u64, 0u64, 0);
    let end_run = |packed: &mut Vec<u8>, even: &mut u64| {
        if let Some(more) = std::mem::take(even).checked_sub(1) {
            packed.push(0);
            write(packed, more);
        }
    };
    for word in words {
        let next = word.wrapping_sub(last);
        match next.wrapping_sub(stride) as i64 {
            0 => even += 1,
            change => {
                end_run(&mut packed, &mut even);
                write(&mut packed, (change << 1 ^ change >> 63) as u64);
            }
        }
        (last, stride) = (word, next);
    }
    end_run(&mut packed, &mut even);
    packed.into()
}

/// Gives each word to `take`. None if the bytes are malformed, or hold over `most` words.
pub fn unpack(mut packed: &[u8], mut most: usize, mut take: impl FnMut(u64)) -> Option<()> {
    let (mut last, mut stride) = (0u64, 0u64);
    while !packed.is_empty() {
        let change = read(&mut packed)?;
        let count = if change == 0 { read(&mut packed)?.checked_add(1)? } else { 1 };
        most = most.checked_sub(count.try_into().ok()?)?;
        stride = stride.wrapping_add(change >> 1 ^ (change & 1).wrapping_neg());
        for _ in 0..count {
            last = last.wrapping_add(stride);
            take(last);
        }
    }
    Some(())
}

fn write(packed: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        packed.push(number as u8 | 0x80);
        number >>= 7;
    }
    packed.push(number as u8);
}

fn read(packed: &mut &[u8]) -> Option<u64> {
    let number;
    (number, *packed) = postcard::take_from_bytes(packed).ok()?;
    Some(number)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn unpacked(packed: &[u8], most: usize) -> Option<Vec<u64>> {
        let mut words = Vec::new();
        unpack(packed, most, |word| words.push(word)).map(|()| words)
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..<_>::default() })]
        #[test]
        fn any_words_come_back(runs: Vec<(u64, u64, u8)>) {
            let run = |&(first, stride, len): &(u64, u64, u8)| {
                (0..u64::from(len % 5)).map(move |nth| first.wrapping_add(stride.wrapping_mul(nth)))
            };
            let words = Vec::from_iter(runs.iter().flat_map(run));
            prop_assert_eq!(unpacked(&pack(words.iter().copied()), words.len()), Some(words));
        }
    }

    #[test]
    fn a_century_of_hours_takes_a_few_hundred_bytes_and_no_more_room_than_it_is_given() {
        let packed = pack((0..876_600).map(|hour| (f64::from(hour) * 3.6e12).to_bits()));
        assert!(packed.len() < 600, "{}", packed.len());
        assert_eq!(unpacked(&packed, 876_599), None);
    }
}
