//! A sumcheck of degree 2 whose round polynomials stay hidden in commitments.

use curve25519_dalek::RistrettoPoint;
use vfq_core::hash::{Hash, hash_value};
use vfq_row_proof::row_sum::{
    ONE, Scalar, Transcript, ZERO, commit_value, decode_point, encode_scalar, sample_scalar,
    sum_multiples,
};

use crate::error::VerifyError;

/// A committed value and its blinding factor. The verifier's have no meaning.
pub type Opening = [Scalar; 2];

/// The state of the prover or of the verifier. They run the same code.
pub struct Sumcheck<'a> {
    pub transcript: Transcript<'a>,
    /// The commitment to the current claim.
    pub claim: RistrettoPoint,
    pub opening: Opening,
    messages: Vec<(RistrettoPoint, Opening)>,
}

impl<'a> Sumcheck<'a> {
    pub fn new(transcript: Transcript<'a>, total: Scalar) -> Self {
        Self {
            transcript,
            claim: commit_value(total, ZERO),
            opening: [total, ZERO],
            messages: Vec::new(),
        }
    }

    /// Exchanges the constant and the quadratic coefficient, which the prover passes, and returns
    /// the challenge. The claim determines the linear coefficient.
    pub fn exchange_round(
        &mut self,
        coefficients: Option<[Scalar; 2]>,
    ) -> Result<Scalar, VerifyError> {
        let constant = self.exchange_commitment(coefficients.map(|values| values[0]))?;
        let quadratic = self.exchange_commitment(coefficients.map(|values| values[1]))?;
        self.messages.extend([constant, quadratic]);
        let challenge = self.transcript.draw_challenge();
        let weights = [challenge, ONE - challenge - challenge, challenge * challenge - challenge];
        self.claim =
            sum_multiples(weights.into_iter().zip([&self.claim, &constant.0, &quadratic.0]));
        self.opening =
            combine_openings(weights.into_iter().zip([self.opening, constant.1, quadratic.1]));
        Ok(challenge)
    }

    /// Exchanges one Schnorr proof that the prover can open every message, and returns a seed that
    /// binds the whole transcript.
    pub fn finish(&mut self) -> Result<Hash, VerifyError> {
        let is_prover = self.transcript.input.is_none();
        let mask = self.exchange_commitment(is_prover.then(sample_scalar))?;
        let base = self.transcript.draw_challenge();
        let weights = std::iter::successors(Some(ONE), |power| Some(*power * base));
        let terms = weights.zip([&mask].into_iter().chain(&self.messages));
        let opening = combine_openings(terms.clone().map(|(weight, message)| (weight, message.1)));
        let value = self.transcript.exchange_scalar(is_prover.then_some(opening[0]))?;
        let blinding = self.transcript.exchange_scalar(is_prover.then_some(opening[1]))?;
        if commit_value(value, blinding)
            != sum_multiples(terms.map(|(weight, message)| (weight, &message.0)))
        {
            return Err(VerifyError::InvalidKnowledgeProof);
        }
        if self.transcript.input.is_some_and(|rest| !rest.is_empty()) {
            return Err(VerifyError::Malformed);
        }
        let challenge = encode_scalar(self.transcript.draw_challenge());
        Ok(hash_value("vfq/certificate/row-sum/v1", &challenge))
    }

    fn exchange_commitment(
        &mut self,
        value: Option<Scalar>,
    ) -> Result<(RistrettoPoint, Opening), VerifyError> {
        let opening = value.map(|value| [value, sample_scalar()]);
        let point = opening.map(|[value, blinding]| commit_value(value, blinding).compress().0);
        Ok((decode_point(self.transcript.exchange_bytes(point)?)?, opening.unwrap_or_default()))
    }
}

fn combine_openings(terms: impl Iterator<Item = (Scalar, Opening)>) -> Opening {
    terms.fold([ZERO; 2], |sums, (weight, opening)| {
        [0, 1].map(|index| sums[index] + weight * opening[index])
    })
}
