//! A connection's transaction, as its locks and commits show it.
//!
//! Invariant: a token yields a ticket only if its transaction has committed, or has not asked for
//! the write lock.
//!
//! A write begins with the RESERVED lock, and ends with `SQLITE_FCNTL_COMMIT_PHASETWO` or else with an
//! unlock. The end of any other transaction can be invisible: it may hold no lock, and an open cursor
//! keeps the SHARED lock beyond it. Wherever that makes a token ambiguous, the result is an error.

use crate::token::{ReadGuard, TokenNumber, TransactionOutcome};

#[derive(Clone, Copy, Default)]
pub enum Transaction {
    /// It has no token, and has not asked for the write lock.
    #[default]
    Idle,
    /// It holds the SHARED lock. Only an explicit transaction can go on to write.
    Reading { token: TokenNumber, is_explicit: bool },
    /// It holds the RESERVED lock or a higher one.
    Writing { token: Option<TokenNumber> },
    /// An explicit transaction was refused the write lock. If it had not read before, SQLite now
    /// releases the SHARED lock, although the transaction stays open.
    Refused { survives_unlock: bool },
    /// A write was rolled back, and a cursor keeps the SHARED lock. The application may believe
    /// that the transaction is still open.
    RolledBack,
}

/// Why a transaction gets no token.
pub enum TokenError {
    Refused,
    RolledBack,
}

impl Transaction {
    pub fn is_writing(self) -> bool {
        matches!(self, Self::Writing { .. })
    }

    /// Returns the token of the current transaction, which holds a lock. `is_explicit`, here and
    /// below, is whether the connection is outside autocommit mode.
    pub fn get_token(&mut self, is_explicit: bool) -> Result<TokenNumber, TokenError> {
        match self {
            Self::Writing { token } => {
                Ok(*token.get_or_insert_with(|| TokenNumber::allocate(TransactionOutcome::Writing)))
            }
            Self::Reading { token, is_explicit: was_explicit } if *was_explicit == is_explicit => {
                Ok(*token)
            }
            Self::Refused { .. } if is_explicit => Err(TokenError::Refused),
            Self::RolledBack if !is_explicit => Err(TokenError::RolledBack),
            _ => {
                let token = TokenNumber::allocate(TransactionOutcome::Unchanged);
                *self = Self::Reading { token, is_explicit };
                Ok(token)
            }
        }
    }

    /// Returns the token of the transaction that is asking for the write lock.
    fn find_writer_token(self, is_explicit: bool) -> Option<TokenNumber> {
        assert!(!self.is_writing(), "SQLite asks for a RESERVED lock that it holds");
        match self {
            Self::Reading { token, is_explicit: true } if is_explicit => Some(token),
            _ => None,
        }
    }

    pub fn record_write_lock(&mut self, is_explicit: bool) {
        let token = self.find_writer_token(is_explicit);
        set_outcome(token, TransactionOutcome::Writing);
        *self = Self::Writing { token };
    }

    /// Records that the write lock was refused. `has_read` is whether a read transaction was open.
    pub fn record_refusal(&mut self, is_explicit: bool, has_read: bool) {
        set_outcome(self.find_writer_token(is_explicit), TransactionOutcome::Refused);
        if is_explicit {
            *self = Self::Refused { survives_unlock: !has_read };
        }
    }

    /// Records the release of a write lock under which no write transaction began. A change of
    /// `journal_mode` takes one inside a transaction that continues.
    pub fn cancel_write_lock(&mut self, is_explicit: bool) {
        if let Self::Writing { token } = *self {
            set_outcome(token, TransactionOutcome::Unchanged);
            *self = token.map_or(Self::Idle, |token| Self::Reading { token, is_explicit });
        }
    }

    /// Precedes [`Self::record_commit`] and [`Self::record_unlock`].
    pub fn record_write_end(self, read_guard: &mut ReadGuard) {
        if let Self::Writing { token } = self {
            read_guard.record_write(token.is_some());
        }
    }

    pub fn record_commit(&mut self, has_changes: bool) {
        let Self::Writing { token } = std::mem::take(self) else {
            panic!("SQLite commits without the RESERVED lock");
        };
        let outcome =
            if has_changes { TransactionOutcome::Committed } else { TransactionOutcome::Unchanged };
        set_outcome(token, outcome);
    }

    /// Records an error that ends the transaction. SQLite may ignore it, or unlock much later.
    pub fn record_failure(&mut self) {
        match self {
            Self::Writing { token } => set_outcome(token.take(), TransactionOutcome::RolledBack),
            Self::Reading { token, .. } => {
                token.set_outcome(TransactionOutcome::RolledBack);
                *self = Self::RolledBack;
            }
            Self::Idle | Self::Refused { .. } | Self::RolledBack => {}
        }
    }

    /// Records an unlock. `is_locked` is whether the SHARED lock remains.
    pub fn record_unlock(&mut self, is_locked: bool) {
        if let Self::Writing { token } = *self {
            set_outcome(token, TransactionOutcome::RolledBack);
            *self = Self::RolledBack;
        }
        *self = match *self {
            state if is_locked => state,
            Self::Refused { survives_unlock: true } => Self::Refused { survives_unlock: false },
            _ => Self::Idle,
        };
    }
}

fn set_outcome(token: Option<TokenNumber>, outcome: TransactionOutcome) {
    token.inspect(|token| token.set_outcome(outcome));
}
