//! The first keyword of an SQL statement. SQLite's API does not tell the kinds of statements apart.

/// Returns the first word of `sql`, after any whitespace, comments and empty statements.
pub(super) fn find_first_keyword(mut sql: &[u8]) -> &[u8] {
    fn skip_past<'a>(text: &'a [u8], end: &[u8]) -> &'a [u8] {
        let offset = text.windows(end.len()).position(|bytes| bytes == end);
        offset.map_or(&[], |offset| &text[offset + end.len()..])
    }
    loop {
        sql = match sql {
            [b'-', b'-', comment @ ..] => skip_past(comment, b"\n"),
            [b'/', b'*', comment @ ..] => skip_past(comment, b"*/"),
            [byte, remainder @ ..] if !byte.is_ascii_alphabetic() => remainder,
            _ => return sql.split(|byte| !byte.is_ascii_alphabetic()).next().unwrap_or_default(),
        };
    }
}

/// Returns whether `sql` starts as BEGIN, COMMIT, END or ROLLBACK do.
pub(super) fn may_control_transaction(sql: &str) -> bool {
    let first = find_first_keyword(sql.as_bytes());
    ["BEGIN", "COMMIT", "END", "ROLLBACK"]
        .iter()
        .any(|it| first.eq_ignore_ascii_case(it.as_bytes()))
}
