use vfq_core::keys::PublicKey;

use super::*;

const CLEAN: &str = "role,name,public_key,kind,region,max_rows\n\
    owner,Clínica Sur,KEY1,clinic,south,2500000\n\
    analyst,alice,KEY2,,,\n";

fn insert_keys(text: &str) -> String {
    text.replace("KEY1", &"a1".repeat(32)).replace("KEY2", &"B2".repeat(32))
}

fn parse_parties(bytes: &[u8]) -> Result<Vec<Party>, Problems> {
    let (mut roster, mut problems) = (Roster::default(), Problems::default());
    roster.add_file("file", bytes, &mut problems);
    problems.into_result(roster.rows.into_iter().map(|row| row.party).collect())
}

#[test]
fn reads_ordinary_files_like_a_clean_one() {
    let owner = PartyRole::Owner {
        kind: "clinic".into(),
        region: "south".into(),
        max_rows: Some(2_500_000),
    };
    let expected = vec![
        Party { name: "Clínica Sur".into(), public_key: PublicKey([0xa1; 32]), role: owner },
        Party { name: "alice".into(), public_key: PublicKey([0xb2; 32]), role: PartyRole::Analyst },
    ];
    let texts = [
        CLEAN.to_owned(),
        CLEAN.trim_end().trim_end_matches(',').to_owned(),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace(',', " | "),
        CLEAN.replace("2500000", "\"2,500,000\""),
        format!("\u{feff}sep=;\r\n{}", CLEAN.replace(',', ";").replace('\n', ";\r\n;;\r\n")),
        "Members, 2027\n\nName,Notes,Role,Public Key,Max Rows,KIND,Region\n\
         Clínica Sur\u{a0},\"two\nlines\",Data Owner,KEY1,2.500.000,clinic,south\n\
         \u{feff}role,name,public_key\nAnalyst,alice,KEY2\n"
            .to_owned(),
    ];
    let clean = insert_keys(CLEAN);
    let unicode_text = format!("\u{feff}{}", clean.replace(',', "\t"));
    let files = texts.iter().map(|text| insert_keys(text).into_bytes()).chain([
        WINDOWS_1252.encode(&clean).0.into_owned(),
        unicode_text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        expected.iter().flat_map(format_roster).collect(),
    ]);
    for bytes in files {
        assert_eq!(parse_parties(&bytes).as_ref(), Ok(&expected), "{}", bytes.escape_ascii());
    }
}

#[test]
fn names_the_line_and_cause_of_each_invalid_row() {
    let cases = [
        ("steward,bob,KEY1", "role \"steward\" must be"),
        ("analyst,,KEY1", "name is missing"),
        ("analyst,bob\u{1b}[2J,KEY1", "no control characters"),
        ("analyst,bob,1.23457E+63", "has 11 characters"),
        ("owner,bob,KEY1,clinic", "region is missing"),
        ("owner,bob,KEY1,clinic,west,2.5", "max_rows \"2.5\""),
        ("owner,bob,KEY1,clinic,west,0", "max_rows \"0\""),
        ("owner,bob,KEY1,clinic,west,2,500,000", "the row has 8 fields"),
        ("coordinator,bob,KEY1", "address is missing"),
        ("analyst,bob,KEY1,\"note\nanalyst,carol,KEY2", "never closed"),
        ("role,name,public_key,Name", "column name twice"),
        ("role,name,public_key,status,Status", "column status twice"),
    ];
    for (row, expected) in cases {
        let text = insert_keys(&format!("{CLEAN}\n{row}\n")).replace('\n', "\r\n");
        let Problems(problems) = parse_parties(text.as_bytes()).unwrap_err();
        let [(location, problem)] = &problems[..] else { panic!("{row}: {problems:?}") };
        assert_eq!(location, "file line 5", "{row}");
        assert!(problem.to_string().contains(expected), "{row}: {problem}");
    }
}

#[test]
fn omits_revoked_parties_and_rejects_an_unknown_status() {
    let parse_names = |status| {
        let text = format!(
            "role,name,public_key,Status\nanalyst,alice,KEY1,enrolled\nanalyst,bob,KEY2,{status}"
        );
        let parties = parse_parties(insert_keys(&text).as_bytes())?;
        Ok(Vec::from_iter(parties.into_iter().map(|party| party.name)))
    };
    assert_eq!(parse_names("").unwrap(), ["alice", "bob"]);
    assert_eq!(parse_names("Revoked").unwrap(), ["alice"]);
    let problem = ("file line 3".into(), Problem::UnknownStatus("inactive".into()));
    assert_eq!(parse_names("inactive"), Err(Problems(vec![problem])));
}

#[test]
fn rejects_parties_without_a_header_above_them() {
    for text in ["", "analyst,bob,KEY1\n", &format!("analyst,bob,KEY1\n{CLEAN}")] {
        let Problems(problems) = parse_parties(insert_keys(text).as_bytes()).unwrap_err();
        assert_eq!(problems[0].1, Problem::MissingHeader);
    }
}

#[test]
fn accepts_only_addresses_that_others_can_dial() {
    let get_peer_address =
        |address| Some(PartyRole::new_registry(address, None).ok()?.get_addresses()[1]?.to_owned());
    assert_eq!(get_peer_address("r0.example.org:7000").unwrap(), "r0.example.org:7001");
    assert_eq!(get_peer_address("[::1]:7000").unwrap(), "[::1]:7001");
    for address in ["r0", "r0:0", "r0:65535", ":7000", "0.0.0.0:7000", "tcp://r0:7000", "::1:7000"]
    {
        assert_eq!(get_peer_address(address), None, "{address}");
    }
}
