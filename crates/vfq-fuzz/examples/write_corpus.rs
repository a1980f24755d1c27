//! Writes the seeds of each target to `DIRECTORY/TARGET/`, and prints the targets' names.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let usage = || io::Error::other("usage: write_corpus DIRECTORY");
    let corpus_directory = PathBuf::from(env::args_os().nth(1).ok_or_else(usage)?);
    for target in vfq_fuzz::TARGETS {
        let directory = corpus_directory.join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, seed) in (target.build_seeds)().iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
        println!("{}", target.name);
    }
    Ok(())
}
