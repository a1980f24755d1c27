//! The prefix that two proofs of one tree share, as found from one of them.

use vfq_tree::PrefixFinder;

use crate::generator::Generator;
use crate::support::TestOwner;

#[test]
fn finds_the_shared_prefix_of_random_scans() {
    let (mut equal_count, mut found_bytes, mut shared_bytes) = (0, 0, 0);
    for seed in 0..200 {
        let mut generator = Generator::new(seed);
        let views = [2, 0, 1].map(|id| generator.generate_view(id));
        let owner = TestOwner::new(&views, generator.generate_rows(600));
        for _ in 0..10 {
            let scans = [(); 2].map(|()| generator.generate_scan(&views[0]));
            let [cached, new] = scans.each_ref().map(|scan| owner.prove_scan(scan));
            let mut finder = PrefixFinder::new(&views[0], &scans[0], &scans[1]).unwrap();
            let length = finder.find_shared_length(&cached, owner.root.row_count);
            assert!(new.starts_with(&cached[..length]), "seed {seed}");
            assert_eq!(length == cached.len(), cached == new, "seed {seed}");
            if cached == new {
                equal_count += 1;
            } else {
                found_bytes += length;
                shared_bytes += cached.iter().zip(&new).take_while(|(old, new)| old == new).count();
            }
        }
    }
    assert!((100..1_900).contains(&equal_count), "{equal_count} proofs were equal");
    assert!(found_bytes * 10 > shared_bytes * 9, "found {found_bytes} of {shared_bytes} bytes");
}
