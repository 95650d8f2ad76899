//! The tokens of `pagegate_generation`, and the outcomes of their transactions.
//!
//! A token's text is `TICKET#NUMBER`. The ticket covers the commits before the transaction, which
//! holds a lock, so its own commit can only be the next one. The number selects one byte of a table
//! of the process. A token therefore needs neither its connection nor its generation.

use std::collections::VecDeque;
use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::str::FromStr;
use std::sync::LazyLock;

use pagegate::TicketId;
use parking_lot::Mutex;

/// The number of the most recent tokens whose outcomes are kept.
const MAX_TOKEN_COUNT: usize = 1 << 22;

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

pub struct Token {
    /// Covers the commits before the transaction.
    pub base_ticket: TicketId,
    pub number: TokenNumber,
}

impl Token {
    /// Returns the ticket of the transaction, or why it has none.
    pub fn issue_ticket(&self) -> Result<TicketId, String> {
        let outcome = TABLE.lock().find_outcome(self.number).copied();
        let reason = match outcome {
            Some(TransactionOutcome::Unchanged) => return Ok(self.base_ticket),
            Some(TransactionOutcome::Committed) => {
                return Ok(self.base_ticket.with_sequence(self.base_ticket.sequence + 1));
            }
            Some(TransactionOutcome::Writing) => {
                "is still open; commit it, or close the cursor of its RETURNING statement"
            }
            Some(TransactionOutcome::RolledBack) => "was rolled back; nothing was applied",
            Some(TransactionOutcome::Refused) => {
                "got SQLITE_BUSY at the write lock after the token was read; if the write was \
                 repeated, use a token that was read after it"
            }
            None => "has an unknown outcome: the token is too old, or is from another process",
        };
        Err(format!("the transaction of token {self} {reason}"))
    }
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}#{:x}", self.base_ticket, self.number.0)
    }
}

impl FromStr for Token {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (ticket, number) = text.rsplit_once('#')?;
            let number = TokenNumber(u64::from_str_radix(number, 16).ok()?);
            let base_ticket = ticket.parse().ok().filter(|it: &TicketId| it.sequence < u64::MAX)?;
            Some(Self { base_ticket, number })
        };
        parse().ok_or_else(|| format!("token {text:?} is not a result of pagegate_generation()"))
    }
}
