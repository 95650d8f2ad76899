//! Runs SQL and formats its rows as the list mode of the `sqlite3` shell does.
//!
//! It calls SQLite directly, because rusqlite accepts only UTF-8, and `.dump` writes text values as
//! the bytes that they are.

use std::ffi::{CStr, c_int};
use std::ptr::null_mut;

use anyhow::{Result, anyhow};
use pagegate::Transaction;
use pagegate::binding::{explain_error, get_raw_handle};
use pagegate::rusqlite::{self, ffi};

/// Runs the statements of `sql`, and appends one line for each row to `output`, with columns joined
/// by `|` and NULL as nothing. A write that fails appends nothing.
pub fn execute_sql(
    transaction: &Transaction<'_>,
    mut sql: &[u8],
    output: &mut Vec<u8>,
) -> Result<()> {
    // SAFETY: each statement is finalized here. SQLite reads at most `length` bytes of `sql`, and
    // `tail` points into it.
    unsafe {
        let handle = get_raw_handle(transaction);
        while !sql.is_empty() {
            let (mut statement, mut tail) = (null_mut(), std::ptr::null());
            let length =
                c_int::try_from(sql.len()).map_err(|_| anyhow!("the statement is too long"))?;
            let text = sql.as_ptr().cast();
            let mut code =
                ffi::sqlite3_prepare_v2(handle, text, length, &raw mut statement, &raw mut tail);
            if !statement.is_null() {
                let (start, is_write) = (output.len(), ffi::sqlite3_stmt_readonly(statement) == 0);
                while ffi::sqlite3_step(statement) == ffi::SQLITE_ROW {
                    // `PRAGMA incremental_vacuum` returns rows without columns.
                    if ffi::sqlite3_column_count(statement) > 0 {
                        append_row(statement, output);
                    }
                }
                code = ffi::sqlite3_finalize(statement);
                if code != ffi::SQLITE_OK && is_write {
                    output.truncate(start);
                }
            }
            if code != ffi::SQLITE_OK {
                let message = CStr::from_ptr(ffi::sqlite3_errmsg(handle)).to_string_lossy();
                let error =
                    rusqlite::Error::SqliteFailure(ffi::Error::new(code), Some(message.into()));
                return Err(anyhow!(explain_error(transaction, error).to_string()));
            }
            sql = &sql[tail.offset_from_unsigned(text)..];
        }
    }
    Ok(())
}

/// # Safety
/// `statement` has a row.
unsafe fn append_row(statement: *mut ffi::sqlite3_stmt, output: &mut Vec<u8>) {
    // SAFETY: the caller's contract. A column is null, or has that many bytes until the next step.
    unsafe {
        for index in 0..ffi::sqlite3_column_count(statement) {
            if index > 0 {
                output.push(b'|');
            }
            let bytes = match ffi::sqlite3_column_type(statement, index) {
                ffi::SQLITE_BLOB => ffi::sqlite3_column_blob(statement, index).cast(),
                _ => ffi::sqlite3_column_text(statement, index),
            };
            if !bytes.is_null() {
                let length = ffi::sqlite3_column_bytes(statement, index) as usize;
                output.extend_from_slice(std::slice::from_raw_parts(bytes, length));
            }
        }
    }
    output.push(b'\n');
}

/// Returns whether any database of the connection is in a write transaction.
pub fn is_in_write_transaction(transaction: &Transaction<'_>) -> bool {
    // SAFETY: this only inspects the connection. Null names every schema.
    let state = unsafe { ffi::sqlite3_txn_state(get_raw_handle(transaction), std::ptr::null()) };
    state == ffi::SQLITE_TXN_WRITE
}

/// Returns whether the statement `sql` would write to the main database, judged by its program. One
/// that does not compile writes nothing.
pub fn writes_main_database(transaction: &Transaction<'_>, sql: &[u8]) -> bool {
    let mut program = Vec::new();
    drop(execute_sql(transaction, &[b"EXPLAIN ", sql].concat(), &mut program));
    // `PRAGMA optimize` runs ANALYZE as a nested statement.
    let is_pragma = sql.get(..6).is_some_and(|keyword| keyword.eq_ignore_ascii_case(b"PRAGMA"));
    program.split(|byte| *byte == b'\n').any(|line| {
        // The columns are the address, the opcode and its operands. Schema 0 is the main database.
        match line.splitn(5, |byte| *byte == b'|').collect::<Vec<_>>()[..] {
            [_, b"Transaction", b"0", write_flag, _] => write_flag != b"0",
            [_, b"Vacuum", b"0", target_register, _] => target_register == b"0",
            [_, b"SqlExec", ..] => is_pragma,
            _ => false,
        }
    })
}
