//! Sums of scalars that are reduced once, after all additions.

use ark_ff::{BigInt, MontFp, PrimeField};
use vfq_row_proof::row_sum::Scalar;

const TWO_TO_252: Scalar =
    MontFp!("7237005577332262213973186563042994240829374041602535252466099000494570602496");

/// An integer sum of scalars in Montgomery form. It can take 2^64 terms.
#[derive(Clone, Copy, Default)]
pub struct WideSum([u64; 6]);

impl WideSum {
    /// The factors of all terms of the sum must add up to less than 2^64.
    #[inline(always)]
    pub fn add_scalar(&mut self, value: &Scalar) {
        let mut carry = false;
        for index in 0..4 {
            (self.0[index], carry) = self.0[index].carrying_add(value.0.0[index], carry);
        }
        self.0[4] += u64::from(carry);
    }

    #[inline(always)]
    pub fn add_multiple(&mut self, value: &Scalar, factor: u64) {
        let mut carry = 0;
        for index in 0..4 {
            (self.0[index], carry) =
                value.0.0[index].carrying_mul_add(factor, self.0[index], carry);
        }
        let (word, has_overflowed) = self.0[4].overflowing_add(carry);
        (self.0[4], self.0[5]) = (word, self.0[5] + u64::from(has_overflowed));
    }

    /// Returns the sum unless it is the integer 0, and resets it.
    #[inline(always)]
    pub fn take_sum(&mut self) -> Option<Scalar> {
        let [a, b, c, d, e, f] = self.0;
        if a | b | c | d | e | f == 0 {
            return None;
        }
        *self = Self::default();
        let low = Scalar::new_unchecked(BigInt([a, b, c, d % (1 << 60)]));
        let high = [d >> 60 | e << 4, e >> 60 | f << 4, f >> 60, 0];
        let [high, 0, 0, 0] = high else {
            return Some(low + Scalar::new_unchecked(BigInt(high)) * TWO_TO_252);
        };
        // The modulus is 2^252 plus its two low words.
        let (first, carry) = high.carrying_mul(Scalar::MODULUS.0[0], 0);
        let (second, third) = high.carrying_mul(Scalar::MODULUS.0[1], carry);
        Some(low - Scalar::new_unchecked(BigInt([first, second, third, 0])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_equal_those_of_the_field() {
        let (mut plain, mut scaled) = (WideSum::default(), WideSum::default());
        let values = (1..1_000).map(|index| -Scalar::from(index));
        for value in values.clone() {
            plain.add_scalar(&value);
            scaled.add_multiple(&value, u64::MAX);
        }
        let expected: Scalar = values.sum();
        assert_eq!(plain.take_sum(), Some(expected));
        assert_eq!(scaled.take_sum(), Some(expected * Scalar::from(u64::MAX)));
        assert_eq!(scaled.take_sum(), None);
    }
}
