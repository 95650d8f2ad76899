//! The tokens of `pagegate_generation`, and the outcomes of their transactions.
//!
//! A token's text is `TICKET#NUMBER`. The ticket covers the commits before the transaction, which
//! holds a lock, so its own commit can only be the next one. The number selects one byte of a table
//! of the process. A token therefore needs neither its connection nor its generation. The token
//! of a read in autocommit mode ends with `.NUMBER`, that of its connection's [`ReadGuard`].

use std::collections::VecDeque;
use std::fmt::Write;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use pagegate::TicketId;
use parking_lot::Mutex;

/// The number of the most recent tokens whose outcomes are kept.
const MAX_TOKEN_COUNT: usize = 1 << 22;

/// The length of `:SEQUENCE#NUMBER.NUMBER`.
const MAX_SUFFIX_BYTES: usize = 55;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionOutcome {
    /// It has not asked for the write lock, or its commit changed no byte.
    Unchanged,
    /// It holds the write lock.
    Writing,
    Committed,
    RolledBack,
    /// It was refused the write lock. A later commit of the connection may be another transaction's.
    Refused,
    /// Only for a [`ReadGuard`]: a write without a token has followed its reads.
    Superseded,
}

struct OutcomeTable {
    /// The number of `outcomes[0]`. It starts at a random value, so that the tokens of other
    /// processes are outside the table.
    first_number: u64,
    outcomes: VecDeque<TransactionOutcome>,
}

static TABLE: LazyLock<Mutex<OutcomeTable>> = LazyLock::new(|| {
    let first_number = RandomState::new().hash_one(0) >> 1;
    Mutex::new(OutcomeTable { first_number, outcomes: VecDeque::new() })
});

impl OutcomeTable {
    fn find_outcome(&mut self, number: TokenNumber) -> Option<&mut TransactionOutcome> {
        self.outcomes.get_mut(number.0.checked_sub(self.first_number)?.try_into().ok()?)
    }
}

/// Identifies one transaction in the process.
#[derive(Clone, Copy, Debug)]
pub struct TokenNumber(u64);

impl TokenNumber {
    pub fn allocate(outcome: TransactionOutcome) -> Self {
        let mut table = TABLE.lock();
        if table.outcomes.len() == MAX_TOKEN_COUNT {
            table.outcomes.pop_front();
            table.first_number += 1;
        }
        table.outcomes.push_back(outcome);
        Self(table.first_number + table.outcomes.len() as u64 - 1)
    }

    pub fn set_outcome(self, outcome: TransactionOutcome) {
        use TransactionOutcome::{Unchanged, Writing};
        if let Some(entry) = TABLE.lock().find_outcome(self) {
            assert!(matches!(entry, Unchanged | Writing), "the outcome {entry:?} is final");
            *entry = outcome;
        }
    }
}

/// Ends the tokens of a connection's reads in autocommit mode, if its next write takes no token.
///
/// A driver may begin a transaction only at the first write. The application then takes the read for
/// a part of that transaction, and the read's ticket for that of the write.
#[derive(Default)]
pub struct ReadGuard {
    /// The latest first. Each serves for half of the table, so any earlier one has left the table.
    numbers: [Option<TokenNumber>; 2],
}

impl ReadGuard {
    /// Returns the number that guards `token`.
    pub fn get_number(&mut self, token: TokenNumber) -> TokenNumber {
        let is_recent =
            |number: &TokenNumber| token.0.saturating_sub(number.0) <= MAX_TOKEN_COUNT as u64 / 2;
        self.numbers[0].filter(is_recent).unwrap_or_else(|| {
            let number = TokenNumber::allocate(TransactionOutcome::Unchanged);
            self.numbers = [Some(number), self.numbers[0]];
            number
        })
    }

    /// Records the end of a write transaction, before the application can learn of that.
    pub fn record_write(&mut self, has_token: bool) {
        for number in std::mem::take(&mut self.numbers).into_iter().flatten() {
            if !has_token {
                number.set_outcome(TransactionOutcome::Superseded);
            }
        }
    }
}

/// Formats the tokens of one generation. The start of their text is constant, and formatting it
/// would be most of a token's cost.
pub struct TokenFormatter {
    /// A ticket's text up to the colon before its sequence.
    prefix: Box<str>,
}

impl TokenFormatter {
    pub fn new(ticket: TicketId) -> Self {
        let text = ticket.with_sequence(0).to_string();
        Self { prefix: text.strip_suffix(":0").expect("a ticket ends with its sequence").into() }
    }

    /// `base_sequence` is that of the last commit before the transaction.
    pub fn format_token(
        &self,
        base_sequence: u64,
        number: TokenNumber,
        guard: Option<TokenNumber>,
    ) -> String {
        let mut text = format_ticket(&self.prefix, base_sequence);
        write!(text, "#{:x}", number.0).expect("a string accepts any text");
        if let Some(guard) = guard {
            write!(text, ".{:x}", guard.0).expect("a string accepts any text");
        }
        text
    }
}

fn format_ticket(prefix: &str, sequence: u64) -> String {
    let mut text = String::with_capacity(prefix.len() + MAX_SUFFIX_BYTES);
    write!(text, "{prefix}:{sequence}").expect("a string accepts any text");
    text
}

/// Returns the ticket's prefix and sequence, the number, and that of the guard or else the same again.
pub fn parse_token(text: &str) -> Option<(&str, u64, [TokenNumber; 2])> {
    let (ticket, numbers) = text.rsplit_once('#')?;
    let (number, guard) = numbers.split_once('.').unwrap_or((numbers, numbers));
    let parse_number = |text| u64::from_str_radix(text, 16).ok().map(TokenNumber);
    let (prefix, sequence) = ticket.rsplit_once(':')?;
    let sequence = sequence.parse().ok().filter(|sequence| *sequence < u64::MAX)?;
    Some((prefix, sequence, [parse_number(number)?, parse_number(guard)?]))
}

/// Returns the ticket of the transaction of `token`, or why it has none.
pub fn issue_ticket(token: &str) -> Result<String, String> {
    let (prefix, base_sequence, [number, guard]) = parse_token(token)
        .ok_or_else(|| format!("token {token:?} is not a result of pagegate_generation()"))?;
    let mut table = TABLE.lock();
    let outcome = match table.find_outcome(number).copied() {
        Some(TransactionOutcome::Unchanged) => table.find_outcome(guard).copied(),
        outcome => outcome,
    };
    drop(table);
    let reason = match outcome {
        Some(TransactionOutcome::Unchanged) => return Ok(format_ticket(prefix, base_sequence)),
        Some(TransactionOutcome::Committed) => return Ok(format_ticket(prefix, base_sequence + 1)),
        Some(TransactionOutcome::Writing) => {
            "is still open; commit it, or close the cursor of its RETURNING statement"
        }
        Some(TransactionOutcome::RolledBack) => "was rolled back; nothing was applied",
        Some(TransactionOutcome::Refused) => {
            "got SQLITE_BUSY at the write lock after the token was read; if the write was repeated, \
             use a token that was read after it"
        }
        Some(TransactionOutcome::Superseded) => {
            "was a read in autocommit mode, and does not cover the write that its connection ran next \
             without a token; read pagegate_generation() after the last write, or for a read alone \
             select pagegate_ticket(pagegate_generation()) in its statement"
        }
        None => "has an unknown outcome: the token is too old, or is from another process",
    };
    Err(format!("the transaction of token {token} {reason}"))
}

#[test]
fn read_token_stays_guarded_while_the_table_is_overwritten() {
    let (formatter, mut guard) = (TokenFormatter { prefix: "p".into() }, ReadGuard::default());
    let allocate = || TokenNumber::allocate(TransactionOutcome::Unchanged);
    let mut tokens = Vec::new();
    for _ in 0..5 {
        let number = std::iter::repeat_with(allocate).nth(MAX_TOKEN_COUNT / 3).unwrap();
        tokens.push(formatter.format_token(0, number, Some(guard.get_number(number))));
        assert!(tokens.iter().rev().take(2).all(|token| issue_ticket(token).is_ok()));
    }
    guard.record_write(false);
    assert!(tokens.iter().all(|token| issue_ticket(token).is_err()));
}
