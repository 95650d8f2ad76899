use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const STATEMENTS: &[&str] = &[
    "SELECT 1;",
    "SELECT\r\n  2 - 1 / 3\r\n;",
    "SELECT 'a;''b--', \"c;/*\", `d;`, [e;'];",
    "SELECT 1 -- not the end;\n/* nor; ' this **/ + .5;",
    "SELECT '\u{feff}größe;\r\n';",
    "CREATE TRIGGER t AFTER INSERT ON a BEGIN\n DELETE FROM b; SELECT CASE WHEN 1 THEN 2 END; END;",
    ".tables\r\n",
];
const SEPARATORS: &[&str] = &["", " ", "\r\n", "\n\n", "-- a; 'comment\n", "/* ; \n*/", "\u{feff}"];

fn drain_statements(splitter: &mut Splitter) -> Vec<Statement> {
    std::iter::from_fn(|| splitter.pop_statement().unwrap()).collect()
}

#[test]
fn statements_and_line_numbers_are_independent_of_chunk_boundaries() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut input, mut expected) = (String::new(), Vec::new());
        for _ in 0..8 {
            input += SEPARATORS.choose(&mut random).unwrap();
            let text = STATEMENTS.choose(&mut random).unwrap().to_string();
            let line_number = input.matches('\n').count() + 1;
            input += &text;
            expected.push(Statement { line_number, text: text.into_bytes() });
        }
        let (mut splitter, mut actual) = (Splitter::default(), Vec::new());
        for chunk in input.as_bytes().chunks(random.random_range(1..20)) {
            splitter.append(chunk);
            actual.extend(drain_statements(&mut splitter));
        }
        assert_eq!(actual, expected, "seed {seed}");
    }
}

#[test]
fn end_of_input_completes_a_statement_but_not_a_comment() {
    for (input, expected) in [("SELECT 1 -", &["SELECT 1 -"][..]), ("-- a", &[]), ("/* *", &[])] {
        let mut splitter = Splitter::default();
        splitter.append(input.as_bytes());
        assert_eq!(drain_statements(&mut splitter), []);
        splitter.finish();
        let statements = drain_statements(&mut splitter);
        let texts = statements.iter().map(|statement| str::from_utf8(&statement.text).unwrap());
        assert_eq!(texts.collect::<Vec<_>>(), expected);
    }
}

#[test]
fn invalid_bytes_are_reported_with_their_line() {
    for (input, expected) in
        [(&b"\nSELECT '\0';"[..], "NUL"), (b"-- a\r\r\n-- b\rSELECT 1;\r", "CR alone")]
    {
        let mut splitter = Splitter::default();
        splitter.append(input);
        let message = splitter.pop_statement().unwrap_err().to_string();
        assert!(message.starts_with("line 2") && message.contains(expected), "{message}");
    }
}
