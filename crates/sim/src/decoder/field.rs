//! Arithmetic in GF(256) with the polynomial `0x11d`, by shifts and additions.

fn times(mut left: u8, right: u8) -> u8 {
    let mut product = 0;
    for bit in 0..8 {
        product ^= left * (right >> bit & 1);
        left = (left << 1) ^ (0x1d * (left >> 7));
    }
    product
}

pub fn inverse(of: u8) -> u8 {
    (1..=255).find(|&other| times(of, other) == 1).expect("only zero has no inverse")
}

pub fn power_of_two(exponent: usize) -> u8 {
    (0..exponent).fold(1, |power, _| times(power, 2))
}

/// A weighted sum, which is as long as its longest term.
pub fn sum<'a>(terms: impl IntoIterator<Item = (u8, &'a [u8])>) -> Vec<u8> {
    let mut sum = Vec::new();
    for (weight, bytes) in terms {
        sum.resize(sum.len().max(bytes.len()), 0);
        sum.iter_mut().zip(bytes).for_each(|(sum, &byte)| *sum ^= times(byte, weight));
    }
    sum
}
