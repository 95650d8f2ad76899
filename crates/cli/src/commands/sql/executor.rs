//! Executes the shell's input, and decides which ticket guards each row.
//!
//! Each statement outside a transaction is one call of the library, and so is each transaction.

use std::io::{BufRead, ErrorKind};
use std::ops::ControlFlow;

use anyhow::{Context, Result, anyhow, bail, ensure};
use pagegate::binding::Lease;
use pagegate::{Database, Ticket};
use tokio::runtime::Handle;

use super::printer::{Output, OutputSender};
use super::rows::{execute_sql, is_in_write_transaction};
use super::session::{BeginError, Session};
use super::splitter::{Splitter, Statement};
use crate::commands::output::format_error;

const TABLES_QUERY: &[u8] = b"SELECT name FROM sqlite_schema
    WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY name";
const SCHEMA_QUERY: &[u8] =
    b"SELECT sql || ';' FROM sqlite_schema WHERE sql NOT NULL ORDER BY rowid";

pub struct Executor {
    session: Session,
    output: OutputSender,
    /// An interactive shell prints prompts, and continues after an SQL error.
    is_interactive: bool,
    /// Held while a transaction is open.
    lease: Option<Lease>,
    /// Covers every call that has ended. A new ticket of the database would wait for `lease`.
    ticket: Option<Ticket>,
    is_in_write_transaction: bool,
    /// The rows read in the open write transaction. No ticket covers them until it ends.
    held_rows: Vec<u8>,
}

impl Executor {
    pub fn new(session: Session, output: OutputSender, is_interactive: bool) -> Self {
        let (ticket, held_rows) = (session.get_database().map(Database::ticket), Vec::new());
        Self {
            session,
            output,
            is_interactive,
            lease: None,
            ticket,
            is_in_write_transaction: false,
            held_rows,
        }
    }

    /// Closes the output queue, and rolls back an open transaction.
    pub fn into_database(mut self) -> Option<Database> {
        self.lease = None;
        self.session.into_database()
    }

    /// Executes each statement of `input` as soon as it is complete.
    pub fn run_input(&mut self, mut input: impl BufRead) -> Result<()> {
        let mut splitter = Splitter::default();
        loop {
            self.print_interactive(if splitter.has_partial_statement() {
                "     ...> "
            } else {
                "pagegate> "
            })?;
            let length = match input.fill_buf() {
                Ok(bytes) => {
                    splitter.append(bytes);
                    bytes.len()
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) => return Err(error).context("cannot read standard input"),
            };
            input.consume(length);
            if length == 0 {
                self.print_interactive("\n")?;
                splitter.finish();
            }
            if self.run_statements(&mut splitter)?.is_break() || length == 0 {
                break;
            }
        }
        ensure!(
            !self.is_in_write_transaction,
            "the input ended within a write transaction, which was rolled back"
        );
        Ok(())
    }

    fn run_statements(&mut self, splitter: &mut Splitter) -> Result<ControlFlow<()>> {
        while let Some(Statement { line_number, text }) = splitter.pop_statement()? {
            let result = match text.trim_ascii_end() {
                b".quit" | b".exit" => return Ok(ControlFlow::Break(())),
                b".tables" => self.run_sql(TABLES_QUERY),
                b".schema" => self.run_sql(SCHEMA_QUERY),
                command @ [b'.', ..] => {
                    let command = String::from_utf8_lossy(command);
                    Err(anyhow!("unknown command {command:?}; expected .tables, .schema or .quit"))
                }
                _ => self.run_sql(&text),
            };
            match result {
                Ok(()) => {}
                Err(error) if self.is_interactive && !error.is::<BeginError>() => {
                    self.print_interactive(&format!("error: {}\n", format_error(&error)))?;
                }
                Err(error) => bail!("line {line_number}: {}", format_error(&error)),
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn run_sql(&mut self, sql: &[u8]) -> Result<()> {
        let mut lease = self
            .lease
            .take()
            .map_or_else(|| Handle::current().block_on(self.session.begin_call(sql)), Ok)?;
        let (held_length, was_writing) = (self.held_rows.len(), self.is_in_write_transaction);
        let mut result = lease.run(|transaction| {
            let result = execute_sql(transaction, sql, &mut self.held_rows);
            self.is_in_write_transaction = is_in_write_transaction(transaction);
            result
        });
        // After a failed RELEASE, SQLite has rolled back and still has the savepoint.
        let is_rolled_back = was_writing && result.is_err() && !self.is_in_write_transaction;
        if lease.is_in_transaction() && !is_rolled_back {
            self.lease = Some(lease);
        } else {
            // A failed statement commits too, because SQLite keeps the earlier changes of OR FAIL.
            let commit = self.commit_call(lease);
            if commit.is_err() || is_rolled_back {
                self.held_rows.clear();
            }
            // The library's error is the cause of an I/O error of SQLite's.
            let commit = commit?;
            result = result.and(commit.inspect_err(|_| self.held_rows.clear()).map_err(Into::into));
        }
        if self.is_in_write_transaction && self.held_rows.len() > held_length {
            self.print_interactive("(the rows are printed when this transaction has ended)\n")?;
        } else if !self.is_in_write_transaction && !self.held_rows.is_empty() {
            let rows = Output::Rows(std::mem::take(&mut self.held_rows));
            self.output.send(self.ticket.clone(), rows)?;
        }
        result
    }

    fn commit_call(&mut self, lease: Lease) -> Result<pagegate::rusqlite::Result<()>> {
        let commit = Handle::current().block_on(lease.commit());
        self.ticket = self.session.get_database().map(Database::ticket);
        // The output queue gates the rows, and the shell awaits a ticket before it prints an error.
        Ok(commit?.into_value_without_durability())
    }

    /// Prints `text` in an interactive shell, once every earlier commit is durable.
    fn print_interactive(&self, text: &str) -> Result<()> {
        if !self.is_interactive {
            return Ok(());
        }
        self.output.send(self.ticket.clone(), Output::Diagnostic(text.to_owned()))
    }
}
