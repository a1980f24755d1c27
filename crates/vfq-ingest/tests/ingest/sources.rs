//! A `--source` or `--repeated-rows keep` that is added to a job does not store its rows again.

use crate::owner::MemoryOwner;
use crate::support::format_claims;

#[test]
fn keep_adds_only_the_new_rows_of_a_grown_file() {
    let mut owner = MemoryOwner::with_file("age\n1\n2\n", "");
    assert_eq!(owner.load_file("age\n3\n", ""), Ok(1));
    owner.assert_refusal("age\n1\n2\n3\n", "", &["1 of its rows", "--repeated-rows keep"]);
    assert_eq!(owner.load_file("age\n1\n2\n3\n", "--repeated-rows keep"), Ok(1));
    assert_eq!(owner.load_file("age\n1\n2\n4\n", "--repeated-rows keep"), Ok(1));
}

#[test]
fn refuses_a_new_source_that_repeats_records_without_a_source() {
    for (rows, key) in
        [("1,02,10 2,02,20 3,03,5", ""), ("2,02,20 3,03,5 4,03,5", "--id-column claim_id")]
    {
        let mut owner = MemoryOwner::with_file(format_claims("1,02,10 2,02,20"), key);
        let (input, flags) = (format_claims(rows), format!("{key} --source billing"));
        owner.assert_refusal(&input, &flags, &["without --source"]);
        assert_eq!(owner.load_file(&input, &format!("{flags} --repeated-rows keep")), Ok(3));
    }
}
