//! Splits a byte stream into SQL statements as it arrives.

use std::ffi::CString;

use anyhow::{Result, ensure};
use pagegate::rusqlite::ffi::sqlite3_complete;

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// One SQL statement, or one line that starts with a dot.
#[derive(Debug, PartialEq, Eq)]
pub struct Statement {
    /// The line on which the statement starts, counted from 1.
    pub line_number: usize,
    pub text: Vec<u8>,
}

/// The lexical context of the next byte.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Context {
    #[default]
    Code,
    /// Within a string or an identifier that this byte ends. A doubled quote ends and reopens it.
    Quoted(u8),
    LineComment,
    BlockComment,
    DotCommand,
}

/// SQLite decides whether a semicolon ends a statement. This type tracks quotes and comments only
/// so that it need not ask at every semicolon of a long literal, which would take quadratic time.
#[derive(Default)]
pub struct Splitter {
    buffer: Vec<u8>,
    /// The offset in `buffer` of the next byte to scan.
    offset: usize,
    /// The offset and line number of the current statement's first token.
    start: Option<(usize, usize)>,
    context: Context,
    newline_count: usize,
    /// Whether the previous byte is a carriage return in a line comment.
    follows_comment_return: bool,
    is_finished: bool,
}

impl Splitter {
    pub fn append(&mut self, bytes: &[u8]) {
        let consumed =
            self.start.as_mut().map_or(self.offset, |start| std::mem::take(&mut start.0));
        self.buffer.drain(..consumed);
        self.offset -= consumed;
        self.buffer.extend_from_slice(bytes);
    }

    /// Marks the end of the input, which also ends a statement that has no semicolon.
    pub fn finish(&mut self) {
        self.is_finished = true;
    }

    /// Returns whether a statement has started and is incomplete.
    pub fn has_partial_statement(&self) -> bool {
        self.start.is_some()
    }

    /// Returns the next complete statement, or `None` if it needs more input.
    pub fn pop_statement(&mut self) -> Result<Option<Statement>> {
        while let Some((length, context)) = self.scan_token() {
            let byte = self.buffer[self.offset];
            // SQLite ends a comment only at LF, so it would skip the rest of a file with CR alone.
            ensure!(
                !self.follows_comment_return || matches!(byte, b'\r' | b'\n'),
                "line {}: a comment ends with CR alone; use LF or CRLF line endings",
                self.newline_count + 1
            );
            self.follows_comment_return = self.context == Context::LineComment && byte == b'\r';
            let is_token = length == 1 && !byte.is_ascii_whitespace();
            if self.context == Context::Code && is_token {
                self.start.get_or_insert((self.offset, self.newline_count + 1));
            }
            self.offset += length;
            self.newline_count += usize::from(byte == b'\n');
            let is_complete = match std::mem::replace(&mut self.context, context) {
                Context::Code => byte == b';' && self.is_statement_complete(),
                Context::DotCommand => byte == b'\n',
                _ => false,
            };
            if is_complete {
                return self.take_statement();
            }
        }
        if self.is_finished { self.take_statement() } else { Ok(None) }
    }

    /// Returns how many bytes to advance and the context after them, or `None` for more input.
    fn scan_token(&self) -> Option<(usize, Context)> {
        let rest = &self.buffer[self.offset..];
        let is_between_statements = self.start.is_none();
        Some(match (self.context, rest) {
            (_, []) => return None,
            (Context::Code, [b'-' | b'/'] | [0xef] | [0xef, 0xbb])
            | (Context::BlockComment, [b'*'])
                if !self.is_finished =>
            {
                return None;
            }
            (Context::Code, _) if is_between_statements && rest.starts_with(BYTE_ORDER_MARK) => {
                (BYTE_ORDER_MARK.len(), Context::Code)
            }
            (Context::Code, [b'.', ..]) if is_between_statements => (1, Context::DotCommand),
            (Context::Code, [b'-', b'-', ..]) => (2, Context::LineComment),
            (Context::Code, [b'/', b'*', ..]) => (2, Context::BlockComment),
            (Context::Code, [quote @ (b'\'' | b'"' | b'`'), ..]) => (1, Context::Quoted(*quote)),
            (Context::Code, [b'[', ..]) => (1, Context::Quoted(b']')),
            (Context::Quoted(end), [byte, ..]) if *byte == end => (1, Context::Code),
            (Context::LineComment | Context::DotCommand, [b'\n', ..]) => (1, Context::Code),
            (Context::BlockComment, [b'*', b'/', ..]) => (2, Context::Code),
            (context, _) => (1, context),
        })
    }

    /// Returns false within the body of a trigger.
    fn is_statement_complete(&self) -> bool {
        let start = self.start.map_or(self.offset, |start| start.0);
        // `take_statement` reports a NUL byte.
        CString::new(&self.buffer[start..self.offset]).map_or(true, |text| {
            // SAFETY: `text` is a NUL-terminated string that outlives the call.
            unsafe { sqlite3_complete(text.as_ptr()) != 0 }
        })
    }

    fn take_statement(&mut self) -> Result<Option<Statement>> {
        let Some((start, line_number)) = self.start.take() else { return Ok(None) };
        let bytes = &self.buffer[start..self.offset];
        ensure!(
            !bytes.contains(&0),
            "line {line_number}: the statement contains a NUL byte, as UTF-16 text does; save the input as UTF-8"
        );
        Ok(Some(Statement { line_number, text: bytes.to_vec() }))
    }
}

#[cfg(test)]
#[path = "splitter_tests.rs"]
mod tests;
