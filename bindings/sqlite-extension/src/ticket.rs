//! The texts of `pagegate_ticket` and `pagegate_generation`.
//!
//! A ticket covers every commit so far, and other transactions can commit between the caller's and
//! its ticket. If only theirs are lost, the caller must not repeat its own. So both texts can end
//! in `/FIRST`, the sequence number of the earliest commit that can be the caller's.

use std::fmt;
use std::str::FromStr;

use pagegate::binding::SharedDatabase;
use pagegate::{Error, Generation, Outcome, TicketId};

/// An identifier, and the earliest commit that its holder asks about.
#[derive(Clone, Copy)]
pub struct Bounded<T> {
    pub id: T,
    pub first_sequence: Option<u64>,
}

pub type GenerationToken = Bounded<Generation>;
pub type Ticket = Bounded<TicketId>;

impl Ticket {
    /// Omits `first_sequence` if no other commit follows it.
    pub fn new(id: TicketId, first_sequence: Option<u64>) -> Self {
        Self { id, first_sequence: first_sequence.filter(|&first| first < id.sequence) }
    }

    /// For a ticket whose last commit is lost: returns the outcome of the first that can be the caller's.
    pub fn get_first_outcome(&self, database: &SharedDatabase) -> Result<Outcome, Error> {
        let Some(sequence) = self.first_sequence else { return Ok(Outcome::Lost) };
        database.get_outcome(self.id.with_sequence(sequence))
    }
}

impl<T: fmt::Display> fmt::Display for Bounded<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(formatter)?;
        self.first_sequence.map_or(Ok(()), |sequence| write!(formatter, "/{sequence}"))
    }
}

impl<T: FromStr> FromStr for Bounded<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        let parts = text.rsplit_once('/').and_then(|(id, first)| Some((id, first.parse().ok()?)));
        let (id, first_sequence) = parts.map_or((text, None), |(id, first)| (id, Some(first)));
        Ok(Self { id: id.parse()?, first_sequence })
    }
}
