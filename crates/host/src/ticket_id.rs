//! The identifier of a ticket, and what became of it.

use std::fmt;

use pagegate_protocol::{Generation, Timeline};

/// The name of a ticket, which outlives its generation and its process. Its text is
/// `TIMELINE@GENERATION:SEQUENCE`, with a suffix for any kind but [`TicketKind::Commits`], and then
/// `/FIRST_SEQUENCE` if it has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TicketId {
    /// The generation that issued the ticket.
    pub generation: Generation,
    /// The number of commits that the ticket covers, counted over all generations.
    pub sequence: u64,
    /// Names the database and its creation. The identifiers of format 1 have none.
    pub timeline: Option<Timeline>,
    /// What the ticket says about its call.
    pub kind: TicketKind,
    /// The earliest commit of the ticket's calls, if that can survive although the ticket does not.
    pub first_sequence: Option<u64>,
}

/// What a [`TicketId`] says about its call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TicketKind {
    /// The call has taken effect if the commits up to `sequence` survive.
    Commits,
    /// The call was rolled back or never ran, so its outcome is never [`Outcome::Survived`].
    NotApplied,
    /// The ticket covers calls that had not run yet, so it has no outcome.
    Undetermined,
}

impl TicketKind {
    fn get_suffix(self) -> &'static str {
        match self {
            Self::Commits => "",
            Self::NotApplied => ":not-applied",
            Self::Undetermined => ":undetermined",
        }
    }
}

impl TicketId {
    pub(crate) fn parse_text(text: &str) -> Option<Self> {
        let (text, first_sequence) = match text.split_once('/') {
            Some((text, first_sequence)) => (text, Some(first_sequence.parse().ok()?)),
            None => (text, None),
        };
        let (timeline, text) = match text.split_once('@') {
            Some((timeline, text)) => (Some(timeline.parse().ok()?), text),
            None => (None, text),
        };
        let (kind, text) = [TicketKind::NotApplied, TicketKind::Undetermined, TicketKind::Commits]
            .into_iter()
            .find_map(|kind| Some((kind, text.strip_suffix(kind.get_suffix())?)))?;
        let (generation, sequence) = text.split_once(':')?;
        let (generation, sequence) = (generation.parse().ok()?, sequence.parse().ok()?);
        Some(Self { generation, sequence, timeline, kind, first_sequence })
    }

    /// Returns the identifier of the same generation's commits up to `sequence`.
    pub fn with_sequence(self, sequence: u64) -> Self {
        Self { sequence, kind: TicketKind::Commits, first_sequence: None, ..self }
    }

    /// Returns the identifier of a call that ended at this point without being applied.
    pub fn to_not_applied(self) -> Self {
        Self { kind: TicketKind::NotApplied, ..self }
    }

    /// Returns the identifier of calls whose commits begin at `first_sequence`. It omits that if the
    /// calls can only survive or be lost together.
    pub fn with_first_sequence(self, first_sequence: u64) -> Self {
        let is_divisible = match self.kind {
            TicketKind::Commits => first_sequence < self.sequence,
            TicketKind::NotApplied => first_sequence <= self.sequence,
            TicketKind::Undetermined => false,
        };
        Self { first_sequence: is_divisible.then_some(first_sequence), ..self }
    }
}

impl fmt::Display for TicketId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(timeline) = self.timeline {
            write!(formatter, "{timeline}@")?;
        }
        write!(formatter, "{}:{}{}", self.generation, self.sequence, self.kind.get_suffix())?;
        self.first_sequence.map_or(Ok(()), |sequence| write!(formatter, "/{sequence}"))
    }
}

/// What became of a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// The call's commit is durable. For a read, so is everything that it saw.
    Survived,
    /// The call is not part of the database and never will be: it was rolled back, it never ran, or
    /// its commit was lost. For a barrier, that holds for every call since the previous barrier.
    Lost,
    /// The database has no record of that generation: it is too old, it precedes a deletion, or it
    /// belongs to another database.
    Expired,
    /// The ticket belongs to the current generation and has not resolved yet.
    Pending,
}
