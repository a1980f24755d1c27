//! Measures one aggregated range proof for each block size.

use std::hint::black_box;

use anyhow::Result;
use curve25519_dalek::Scalar;
use pedersen::range_proof::RangeProver;
use pedersen::timing::measure_cpu_ms;

const MULTIPLICATION_COUNT: u32 = 1_000_000;

fn main() -> Result<()> {
    println!("Bits  Values  Bytes   Prove ms  Verify ms");
    for bit_count in [8, 32] {
        for value_count in [1, 16, 128, 2_048] {
            let prover = RangeProver::new(bit_count, value_count);
            let counts: Vec<u64> = (1..256).cycle().take(value_count).collect();
            let (proof, prove_ms) = measure_cpu_ms(|| prover.prove_counts(&counts));
            let proof = proof?;
            let (result, verify_ms) = measure_cpu_ms(|| prover.verify_counts(&proof));
            result?;
            let size = proof.0.to_bytes().len();
            println!("{bit_count:4} {value_count:7} {size:6} {prove_ms:10.2} {verify_ms:10.2}");
        }
    }
    // Batch verification shares the generators' group operations, but each proof still needs at
    // least two scalar field multiplications for each bit.
    let factor = black_box(Scalar::from(3u8));
    let (_, total_ms) =
        measure_cpu_ms(|| (0..MULTIPLICATION_COUNT).fold(factor, |product, _| product * factor));
    let nanoseconds = total_ms * 1e6 / f64::from(MULTIPLICATION_COUNT);
    println!("Scalar field multiplication: {nanoseconds:.0} ns");
    Ok(())
}
