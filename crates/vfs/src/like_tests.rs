use proptest::prelude::*;
use rusqlite::types::Value;
use rusqlite::{Connection, ffi, params_from_iter};

use crate::like::{LinkedSqlite, define_like, define_weak_like};

fn generate_value(pattern: &'static str) -> impl Strategy<Value = Value> {
    prop_oneof![
        12 => pattern.prop_map(Value::Text),
        1 => pattern.prop_map(|text| Value::Blob(text.into_bytes())),
        1 => (0..2_i64).prop_map(Value::Integer),
        1 => Just(Value::Null),
    ]
}

#[test]
fn own_like_equals_the_built_in_one() {
    // SAFETY: the comparison passes an open, idle connection.
    compare_with_built_in_like(|it| unsafe { define_like::<LinkedSqlite>(it, &mut Vec::new()) });
}

#[test]
fn weak_like_equals_the_built_in_one() {
    compare_with_built_in_like(define_weak_like::<LinkedSqlite>);
}

fn compare_with_built_in_like(define: unsafe fn(*mut ffi::sqlite3) -> std::ffi::c_int) {
    let [built_in, own] = [(); 2].map(|()| Connection::open_in_memory().unwrap());
    // SAFETY: the connection is open and idle.
    assert_eq!(unsafe { define(own.handle()) }, ffi::SQLITE_OK);
    let strategy = (
        generate_value(r"[aA1æÆ%_\\]{0,3}"),
        generate_value(r"[aAæ%%%__\\]{0,4}"),
        proptest::option::of(generate_value(r"[aæ%_\\]a?|[%_\\]|")),
    );
    let config = ProptestConfig::with_cases(20_000);
    let generator = proptest::test_runner::TestRng::deterministic_rng(config.rng_algorithm);
    let mut runner = proptest::test_runner::TestRunner::new_with_rng(config, generator);
    let result = runner.run(&strategy, |(text, pattern, escape)| {
        let sql = if escape.is_some() { "SELECT ? LIKE ? ESCAPE ?" } else { "SELECT ? LIKE ?" };
        let [expected, actual] = [&built_in, &own].map(|connection| {
            let parameters = params_from_iter([&text, &pattern].into_iter().chain(&escape));
            let mut statement = connection.prepare_cached(sql).unwrap();
            statement.query_one(parameters, |row| row.get::<_, Option<bool>>(0))
        });
        prop_assert_eq!(actual, expected);
        Ok(())
    });
    result.unwrap();
}
