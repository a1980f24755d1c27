//! Ristretto255 arithmetic on eight lanes, with the encoding of RFC 9496.
//!
//! Coordinates modulo 2^255 - 19 have five limbs in radix 2^51. A product's limbs are below 2^60,
//! and an operand's must be below 2^63.

use std::array::from_fn;
use std::ops::{Add, Mul, Neg, Sub};
use std::sync::LazyLock;

use super::vector::{LANE_COUNT, Vector, Words, dispatch};
use crate::generators::EncodedPoint;

const LIMB_MASK: u64 = (1 << 51) - 1;
/// The curve constant d, which is -121665/121666.
const CURVE_CONSTANT: [u64; 5] =
    [929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575];
/// The non-negative square root of -1.
const IMAGINARY_UNIT: [u64; 5] =
    [1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133];

/// One coordinate of eight points.
#[derive(Clone, Copy)]
pub struct Coordinate<V>([V; 5]);

/// Eight points in the extended coordinates X, Y, Z and T.
#[derive(Clone, Copy)]
pub struct Points<V>([Coordinate<V>; 4]);

/// The limbs of y - x, y + x and 2dxy of one point.
#[derive(Clone, Copy)]
pub struct AffinePoint([Words; 2]);

/// A coordinate outside a kernel. Each operation is dispatched separately.
#[derive(Clone, Copy)]
struct Element(Coordinate<Words>);

impl<V: Vector> Coordinate<V> {
    #[inline(always)]
    fn splat([a, b, c, d, e]: [u64; 5]) -> Self {
        Self([V::splat(a), V::splat(b), V::splat(c), V::splat(d), V::splat(e)])
    }

    #[inline(always)]
    fn convert<W: Vector>(&self) -> Coordinate<W> {
        let mut limbs = [W::splat(0); 5];
        for (output, limb) in limbs.iter_mut().zip(&self.0) {
            *output = W::load(&limb.store());
        }
        Coordinate(limbs)
    }

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for index in 0..5 {
            self.0[index] = self.0[index].add(other.0[index]);
        }
        self
    }

    #[inline(always)]
    fn blend(mut self, other: Self, mask: V) -> Self {
        for index in 0..5 {
            self.0[index] = self.0[index].blend(other.0[index], mask);
        }
        self
    }

    /// Adds the modulus times 2^`shift`.
    #[inline(always)]
    fn add_modulus(self, shift: u32) -> Self {
        let mut limbs = [LIMB_MASK << shift; 5];
        limbs[0] -= 18 << shift;
        self.add(Self::splat(limbs))
    }

    #[inline(always)]
    fn sub_limbs(mut self, other: Self) -> Self {
        for index in 0..5 {
            self.0[index] = self.0[index].sub(other.0[index]);
        }
        self
    }

    /// `other` must be a product or carried.
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        self.add_modulus(10).sub_limbs(other)
    }

    /// Returns an equal value whose limbs are just above 2^51 at most.
    #[inline(always)]
    fn carry(self) -> Self {
        let (mut limbs, mut carry) = (self.0, self.0[4].shift_right_unsigned(51).multiply_by_19());
        for limb in &mut limbs {
            (*limb, carry) = (limb.and(LIMB_MASK).add(carry), limb.shift_right_unsigned(51));
        }
        Self(limbs)
    }

    /// `self` must be carried, and the limbs of `other` below 2^52.
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let [a, b, c, d, e, mut high @ ..] =
            V::convolve::<true>([V::splat(0); 10], &self.0, &other.0);
        for limb in &mut high {
            *limb = limb.multiply_by_19();
        }
        let product = Self([a, b, c, d, e]).add(Self(high));
        if V::HAS_SIGNED_DIGITS { product.add_modulus(7) } else { product }
    }
}

impl<V: Vector> Points<V> {
    #[inline(always)]
    pub fn identity() -> Self {
        let (zero, one) = (Coordinate::splat([0; 5]), Coordinate::splat([1, 0, 0, 0, 0]));
        Self([zero, one, one, zero])
    }

    /// Moves the points between memory and registers.
    #[inline(always)]
    pub fn convert<W: Vector>(&self) -> Points<W> {
        let [x, y, z, t] = &self.0;
        Points([x.convert(), y.convert(), z.convert(), t.convert()])
    }

    /// Subtracts instead in each lane where `signs` is all ones.
    #[inline(always)]
    pub fn add_affine(self, points: [&AffinePoint; LANE_COUNT], signs: V) -> Self {
        let mut rows = [[V::splat(0); LANE_COUNT]; 2];
        for (lane, AffinePoint([low, high])) in points.into_iter().enumerate() {
            (rows[0][lane], rows[1][lane]) = (V::load(low), V::load(high));
        }
        let [a0, a1, a2, a3, a4, b0, b1, b2] = V::transpose(rows[0]);
        let [b3, b4, c0, c1, c2, c3, c4, _] = V::transpose(rows[1]);
        let (a, b) = (Coordinate([a0, a1, a2, a3, a4]), Coordinate([b0, b1, b2, b3, b4]));
        let c = Coordinate([c0, c1, c2, c3, c4]);
        let negated = Coordinate::splat([0; 5]).add_modulus(1).sub_limbs(c);
        let operands = [a.blend(b, signs).0, b.blend(a, signs).0, c.blend(negated, signs).0];
        self.add_prepared(operands, self.0[2])
    }

    #[inline(always)]
    pub fn add_points(self, Self([x, y, z, t]): Self) -> Self {
        let product = t.add(t).carry().mul(Coordinate::splat(CURVE_CONSTANT));
        let operands = [y.sub(x).carry().0, y.add(x).carry().0, product.carry().0];
        self.add_prepared(operands, self.0[2].carry().mul(z.carry()))
    }

    /// The complete addition formulas of Hisil, Wong, Carter and Dawson. `operands` are Y - X,
    /// Y + X and 2dT of the other point, and `z_product` is the product of both Z.
    #[inline(always)]
    fn add_prepared(self, operands: [[V; 5]; 3], z_product: Coordinate<V>) -> Self {
        let Self([x, y, _, t]) = self;
        let a = y.sub(x).carry().mul(Coordinate(operands[0]));
        let b = y.add(x).carry().mul(Coordinate(operands[1]));
        let (e, h) = (b.sub(a).carry(), b.add(a).carry());
        let (c, d) = (t.carry().mul(Coordinate(operands[2])), z_product.add(z_product));
        let (f, g) = (d.sub(c).carry(), d.add(c).carry());
        Self([e.mul(f), g.mul(h), f.mul(g), e.mul(h)])
    }
}

impl AffinePoint {
    pub const IDENTITY: Self = Self([Words([1, 0, 0, 0, 0, 1, 0, 0]), Words([0; LANE_COUNT])]);

    #[inline(always)]
    pub fn prefetch<V: Vector>(&self) {
        V::prefetch(&self.0[0]);
        V::prefetch(&self.0[1]);
    }
}

impl Points<Words> {
    /// Decodes valid encodings, whose results have Z = 1.
    pub fn decode(encodings: [EncodedPoint; LANE_COUNT]) -> Self {
        let (s, one) = (Element::from_bytes(encodings), Element::one());
        let (u1, u2) = (one - s * s, one + s * s);
        let v = -(Element::splat(CURVE_CONSTANT) * u1 * u1) - u2 * u2;
        let root = (v * u2 * u2).invert_square_root();
        let x = ((s + s) * root * u2).abs();
        let y = u1 * root * root * u2 * v;
        Self([x.0, y.0, one.0, (x * y).0])
    }

    pub fn encode(&self) -> [EncodedPoint; LANE_COUNT] {
        static ROTATION_FACTOR: LazyLock<Element> = LazyLock::new(|| {
            (-Element::one() - Element::splat(CURVE_CONSTANT)).invert_square_root()
        });
        let ([x, y, z, t], unit) = (self.0.map(Element), Element::splat(IMAGINARY_UNIT));
        let (u1, u2) = ((z + y) * (z - y), x * y);
        let root = (u1 * u2 * u2).invert_square_root();
        let inverse_z = root * u1 * root * u2 * t;
        let is_rotated = (t * inverse_z).is_negative();
        let (x, y) = (x.replace_lanes(is_rotated, y * unit), y.replace_lanes(is_rotated, x * unit));
        let factor = root * u2.replace_lanes(is_rotated, u1 * *ROTATION_FACTOR);
        let y = y.replace_lanes((x * inverse_z).is_negative(), -y);
        (factor * (z - y)).abs().to_bytes()
    }

    /// Returns each point of `batches`, with a single inversion.
    pub fn convert_to_affine(batches: &[Self]) -> Vec<AffinePoint> {
        let mut products = vec![Element::one()];
        for (index, Self([_, _, z, _])) in batches.iter().enumerate() {
            products.push(products[index] * Element(*z));
        }
        let product = products[batches.len()];
        let root = (product * product).invert_square_root();
        let (mut inverse, mut points) = (root * root * product, Vec::new());
        for (batch, &product) in batches.iter().zip(&products).rev() {
            let ([x, y, z, _], inverse_z) = (batch.0.map(Element), inverse * product);
            points.push(Self::prepare_affine(x * inverse_z, y * inverse_z));
            inverse = inverse * z;
        }
        points.reverse();
        points.into_flattened()
    }

    fn prepare_affine(x: Element, y: Element) -> [AffinePoint; LANE_COUNT] {
        let product = (x + x) * y * Element::splat(CURVE_CONSTANT);
        let limbs = [y - x, y + x, product].map(|operand| operand.0.carry().0);
        let mut rows = [[Words::default(); LANE_COUNT]; 2];
        rows.as_flattened_mut()[..15].copy_from_slice(limbs.as_flattened());
        let [low, high] = rows.map(Words::transpose);
        from_fn(|lane| AffinePoint([low[lane], high[lane]]))
    }

    /// Returns each lane times its element of `factors`.
    pub fn multiply_lanes(&self, factors: [usize; LANE_COUNT]) -> Self {
        let bit_count = factors
            .iter()
            .filter_map(|factor| factor.checked_ilog2())
            .max()
            .map_or(0, |bit| bit + 1);
        let select_lanes = |bit: u32| {
            let mask = Words(factors.map(|factor| ((factor >> bit) as u64 % 2).wrapping_neg()));
            Self(from_fn(|index| Self::identity().0[index].blend(self.0[index], mask)))
        };
        let terms = (0..bit_count).rev().map(select_lanes);
        terms.reduce(|sum, term| sum.shift_and_add(1, &term)).unwrap_or_else(Self::identity)
    }

    /// Returns the sum of all lanes in lane 0.
    pub fn sum_lanes(mut self) -> Self {
        for distance in [4, 2, 1] {
            let mut high = self;
            (0..distance).for_each(|lane| high.copy_lane(lane, &self, lane + distance));
            self = self.shift_and_add(0, &high);
        }
        self
    }

    #[inline(always)]
    pub fn copy_lane(&mut self, lane: usize, source: &Self, source_lane: usize) {
        for (coordinate, source) in self.0.iter_mut().zip(&source.0) {
            for (limb, source) in coordinate.0.iter_mut().zip(&source.0) {
                limb.0[lane % LANE_COUNT] = source.0[source_lane % LANE_COUNT];
            }
        }
    }

    /// Returns `self` times 2^`bit_count`, plus `other`.
    pub fn shift_and_add(&self, bit_count: usize, other: &Self) -> Self {
        #[inline(always)]
        fn double_and_add<V: Vector>(
            points: &Points<Words>,
            bit_count: usize,
            other: &Points<Words>,
        ) -> Points<Words> {
            let mut sum = points.convert::<V>();
            for step in 0..=bit_count {
                sum = sum.add_points(if step < bit_count { sum } else { other.convert() });
            }
            sum.convert()
        }
        dispatch!(double_and_add(self, bit_count, other))
    }
}

impl Element {
    fn splat(limbs: [u64; 5]) -> Self {
        Self(Coordinate::splat(limbs))
    }

    fn one() -> Self {
        Self::splat([1, 0, 0, 0, 0])
    }

    fn from_bytes(encodings: [[u8; 32]; LANE_COUNT]) -> Self {
        let get_limb = |bytes: &[u8; 32], limb: usize| {
            let start = (51 * limb / 8).min(24);
            let word =
                u64::from_le_bytes(*bytes[start..].first_chunk().expect("start is at most 24"));
            word >> (51 * limb - 8 * start) & LIMB_MASK
        };
        Self(Coordinate(from_fn(|limb| Words(from_fn(|lane| get_limb(&encodings[lane], limb))))))
    }

    /// Returns the canonical encoding of each lane.
    fn to_bytes(self) -> [[u8; 32]; LANE_COUNT] {
        let Coordinate(limbs) = self.0.carry();
        from_fn(|lane| {
            let limbs: [u64; 5] = from_fn(|limb| limbs[limb].0[lane]);
            let mut carry = 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
            let [a, b, c, d, e] = limbs.map(|limb| {
                let sum = limb + carry;
                carry = sum >> 51;
                sum & LIMB_MASK
            });
            let words = [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12];
            words.map(u64::to_le_bytes).as_flattened().try_into().expect("4 words have 32 bytes")
        })
    }

    fn is_negative(self) -> [bool; LANE_COUNT] {
        self.to_bytes().map(|bytes| bytes[0] % 2 == 1)
    }

    fn replace_lanes(mut self, is_replaced: [bool; LANE_COUNT], other: Self) -> Self {
        for (limb, other) in self.0.0.iter_mut().zip(other.0.0) {
            limb.0 = from_fn(|lane| if is_replaced[lane] { other.0[lane] } else { limb.0[lane] });
        }
        self
    }

    fn abs(self) -> Self {
        self.replace_lanes(self.is_negative(), -self)
    }

    /// Returns `self` to the power 2^`count`, times `factor`.
    fn square_and_multiply(self, count: u32, factor: Self) -> Self {
        #[inline(always)]
        fn multiply<V: Vector>(value: &Element, count: u32, factor: &Element) -> Element {
            let mut value = value.0.convert::<V>();
            for _ in 0..count {
                value = value.carry().mul(value.carry());
            }
            Element(value.carry().mul(factor.0.convert::<V>().carry()).convert())
        }
        dispatch!(multiply(&self, count, &factor))
    }

    /// Returns an inverse square root of a square, of either sign, or 0 for 0.
    fn invert_square_root(self) -> Self {
        let cube = self * self * self;
        let base = cube * cube * self;
        // Raises `base` to 2^250 - 1, by doubling or incrementing the number of ones.
        let mut power = base;
        for shift in (0..7).rev() {
            power = power.square_and_multiply(250 >> (shift + 1), power);
            if (250 >> shift) % 2 == 1 {
                power = power.square_and_multiply(1, base);
            }
        }
        let root = cube * power.square_and_multiply(2, base);
        let errors = (self * root * root - Self::one()).to_bytes();
        root.replace_lanes(errors.map(|error| error != [0; 32]), root * Self::splat(IMAGINARY_UNIT))
    }
}

impl Add for Element {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.add(other.0).carry())
    }
}

impl Sub for Element {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.sub(other.0).carry())
    }
}

impl Neg for Element {
    type Output = Self;

    fn neg(self) -> Self {
        Self::splat([0; 5]) - self
    }
}

impl Mul for Element {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        self.square_and_multiply(0, other)
    }
}
