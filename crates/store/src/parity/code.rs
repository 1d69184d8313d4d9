//! The code's arithmetic: what each place weighs in a parity, and in rebuilding another place.

use rustfs_erasure_codec::galois_8::{div, exp, mul, mul_slice_xor};

/// One of a stripe's two parities.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parity {
    /// The plain sum of the members.
    P,
    /// Their sum with a different weight for each.
    Q,
}

impl Parity {
    /// In the order of their places.
    pub const BOTH: [Self; 2] = [Self::P, Self::Q];

    pub(super) fn weight(self, place: usize) -> u8 {
        match self {
            Self::P => 1,
            Self::Q => exp(2, place),
        }
    }
}

/// Adds `weight` times some bytes to the start of a sum, which grows if it is shorter.
pub(super) fn add(sum: &mut Vec<u8>, weight: u8, bytes: &[u8]) {
    if sum.len() < bytes.len() {
        sum.reserve_exact(bytes.len() - sum.len());
        sum.resize(bytes.len(), 0);
    }
    mul_slice_xor(weight, bytes, &mut sum[..bytes.len()]);
}

/// The weight of each of the places whose sum is the data place `wanted`, in a stripe with `members`
/// data places. They are all the others but the one that it does `without`.
pub(super) fn recipe(
    members: usize,
    wanted: usize,
    without: usize,
) -> impl Iterator<Item = (usize, u8)> {
    // A parity and its weighted members sum to zero. So does this mix of the two, which lacks `without`.
    let [of_p, of_q] = match without.checked_sub(members) {
        None => [Parity::Q.weight(without), 1],
        Some(0) => [0, 1],
        Some(_) => [1, 0],
    };
    let weight = move |place: usize| match place.checked_sub(members) {
        None => of_p ^ mul(of_q, Parity::Q.weight(place)),
        Some(0) => of_p,
        Some(_) => of_q,
    };
    let used = (0..members + 2).filter(move |&place| place != wanted && place != without);
    used.map(move |place| (place, div(weight(place), weight(wanted))))
}
