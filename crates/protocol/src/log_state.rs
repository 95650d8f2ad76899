//! The state that a sequence of records produces, and the outcomes of earlier generations' tickets.
//!
//! Invariants:
//! 1. The state is a function of the records alone, so all replicas agree on it.
//! 2. `history` is in the order of its generations, and its commit sequences never decrease.
//! 3. Each ended generation of the timeline that may have issued a ticket for a commit that the log
//!    lacks is either within an entry of `history`, or at most `last_expired`.
//!
//! By invariant 3, every ticket of any other ended generation of the timeline has survived. That is
//! why a clean close needs no entry.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    DatabaseName, Generation, Head, Record, RecordKind, SessionId, StartFormat, Timeline, WakeTime,
};

/// The number of entries in a log's history.
pub const HISTORY_LENGTH: usize = 16;

/// Consecutive generations that all ended at one commit: all but the first added none to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct HistoryEntry {
    pub first: Generation,
    pub last: Generation,
    pub commit_sequence: u64,
}

/// What became of a ticket of an earlier generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// The commit is part of the database.
    Survived,
    /// The commit is not part of the database and never will be.
    Lost,
    /// The log does not record where that generation ended: it is too old, or of another timeline.
    Expired,
}

/// Everything about a database at one head, except its pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LogState {
    pub head: Head,
    pub name: Option<DatabaseName>,
    pub exists: bool,
    pub file_size: u64,
    pub commit_sequence: u64,
    /// Where the most recent generations without a clean close ended, oldest first.
    pub(crate) history: Vec<HistoryEntry>,
    /// `None` until the first start record of format 2.
    pub(crate) lineage: Option<Box<Lineage>>,
}

/// The part of a [`LogState`] that format 1 lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Lineage {
    pub timeline: Timeline,
    pub loss_marker: u32,
    /// The generation that created or deleted the database; zero if that was in format 1.
    pub creator: Generation,
    /// The highest generation whose entry has left the history.
    pub last_expired: Generation,
    /// Whether the head's generation has issued no ticket above `commit_sequence`, and never will.
    pub is_closed: bool,
    pub wake_time: Option<WakeTime>,
    /// Whether the next batch of the head's generation replaces the file.
    pub is_replacing: bool,
    /// That of the head's start record, until its batch. A close record does not clear it.
    pub restore_number: u32,
    /// Whether a replacement has ever begun, also before a delete.
    pub has_replacement: bool,
}

impl LogState {
    /// Returns the highest loss marker of a start record since the database was created.
    pub fn get_loss_marker(&self) -> u32 {
        self.lineage.as_ref().map_or(0, |lineage| lineage.loss_marker)
    }

    /// Returns the time of the last [`RecordKind::WakeBatch`] since the database was created.
    pub fn get_wake_time(&self) -> Option<WakeTime> {
        self.lineage.as_ref().and_then(|lineage| lineage.wake_time)
    }

    /// Returns whether the head's generation may still write, or has ended without a close record.
    pub fn has_unclosed_generation(&self) -> bool {
        self.head.position.index > 0 && !self.lineage.as_ref().is_some_and(|it| it.is_closed)
    }

    /// Advances the state by `record`, which applies on `self.head`.
    pub fn apply(&mut self, record: &Record) {
        match &record.kind {
            RecordKind::Chunk => return self.head = record.get_head(),
            RecordKind::Batch => self.complete_batch(),
            RecordKind::WakeBatch(time) => {
                self.complete_batch();
                self.lineage.iter_mut().for_each(|it| it.wake_time = *time);
            }
            RecordKind::Close => {
                self.lineage
                    .iter_mut()
                    .for_each(|it| (it.is_closed, it.is_replacing) = (true, false));
            }
            RecordKind::Start { name, exists, format } => {
                let is_continued = self.exists && *exists;
                if !is_continued {
                    self.history.clear();
                }
                match *format {
                    StartFormat::Version1 if is_continued => self.end_format_1_generation(),
                    StartFormat::Version1 => {}
                    StartFormat::Version2 { issues_tickets, loss_marker } => {
                        self.start_generation(record, is_continued, issues_tickets, loss_marker);
                    }
                    StartFormat::Replacement { loss_marker, restore_number } => {
                        self.start_generation(record, is_continued, true, loss_marker);
                        self.lineage.iter_mut().for_each(|it| {
                            (it.is_replacing, it.has_replacement) = (true, true);
                            it.restore_number = restore_number;
                        });
                    }
                }
                self.name = Some(name.clone());
                self.exists = *exists;
            }
        }
        self.head = record.get_head();
        self.commit_sequence = record.commit_sequence;
        self.file_size = record.file_size;
    }

    fn complete_batch(&mut self) {
        self.exists = true;
        if self.is_replacing() {
            let timeline = self.get_next_timeline().expect("a replacement has a lineage");
            self.history.clear();
            self.lineage.iter_mut().for_each(|lineage| {
                (lineage.timeline, lineage.last_expired) = (timeline, Generation::default());
                (lineage.wake_time, lineage.is_replacing, lineage.restore_number) =
                    (None, false, 0);
            });
        }
    }

    fn start_generation(
        &mut self,
        start: &Record,
        is_continued: bool,
        issues_tickets: bool,
        loss_marker: u32,
    ) {
        // The hash covers the name and the generation's random nonce.
        let new_lineage = Lineage {
            timeline: Timeline(start.hash),
            loss_marker,
            creator: if is_continued { Generation::default() } else { start.generation },
            last_expired: Generation::default(),
            is_closed: false,
            wake_time: None,
            is_replacing: false,
            restore_number: 0,
            has_replacement: self.has_replacement(),
        };
        let previous = self.lineage.as_deref().filter(|_| is_continued);
        let mut lineage = previous.copied().unwrap_or(new_lineage);
        if loss_marker > lineage.loss_marker {
            // Whole generations may be missing from the log, which breaks invariant 3.
            (lineage.timeline, lineage.loss_marker) = (new_lineage.timeline, loss_marker);
        }
        // An earlier attempt of the same open never became an owner, so it has no tickets.
        let is_retry = SessionId::from_nonce(self.head.generation.nonce)
            == SessionId::from_nonce(start.generation.nonce);
        if is_continued && !lineage.is_closed && !is_retry {
            lineage.last_expired =
                self.add_history_entry(previous.is_some()).unwrap_or(lineage.last_expired);
        }
        (lineage.is_closed, lineage.is_replacing) = (!issues_tickets, false);
        lineage.restore_number = 0;
        **self.lineage.get_or_insert_with(|| Box::new(lineage)) = lineage;
    }

    /// Records that the head's generation ends here. Returns the generation that expires for it.
    /// A ticket of format 1 matches only the ends of an entry, so its generation begins one.
    fn add_history_entry(&mut self, is_format_2: bool) -> Option<Generation> {
        let (generation, commit_sequence) = (self.head.generation, self.commit_sequence);
        if let Some(entry) = self.history.last_mut()
            && entry.commit_sequence == commit_sequence
            && is_format_2
        {
            entry.last = generation;
            return None;
        }
        self.history.push(HistoryEntry { first: generation, last: generation, commit_sequence });
        (self.history.len() > HISTORY_LENGTH).then(|| self.history.remove(0).last)
    }

    /// The rule of format 1: each generation has an entry, which replaces that of an earlier attempt
    /// of the same open unless it is the first.
    fn end_format_1_generation(&mut self) {
        let (generation, commit_sequence) = (self.head.generation, self.commit_sequence);
        let session = SessionId::from_nonce(generation.nonce);
        let is_attempt = |entry: &HistoryEntry| SessionId::from_nonce(entry.last.nonce) == session;
        if let Some(index) = self.history.iter().rposition(is_attempt).filter(|index| *index > 0) {
            self.history.remove(index);
        } else if self.history.len() >= HISTORY_LENGTH {
            self.history.remove(0);
        }
        self.history.push(HistoryEntry { first: generation, last: generation, commit_sequence });
    }

    /// Returns the timeline. The state that an open returns always has one; a log that has not been
    /// opened since format 1 has none.
    pub fn get_timeline(&self) -> Option<Timeline> {
        self.lineage.as_ref().map(|lineage| lineage.timeline)
    }

    /// Returns whether the head's generation has begun a replacement, and has not ended it.
    pub fn is_replacing(&self) -> bool {
        self.lineage.as_ref().is_some_and(|lineage| lineage.is_replacing)
    }

    /// Returns whether a replacement of this name has ever begun.
    pub fn has_replacement(&self) -> bool {
        self.lineage.as_ref().is_some_and(|lineage| lineage.has_replacement)
    }

    /// Returns the number of the [restore](crate::restore) that has locked the log, or 0.
    pub fn get_restore_number(&self) -> u32 {
        self.lineage.as_ref().map_or(0, |lineage| lineage.restore_number)
    }

    /// Returns the timeline that the log has after the next batch of the head's generation.
    pub fn get_next_timeline(&self) -> Option<Timeline> {
        let timeline = self.get_timeline()?;
        // The nonce is random. The hash of a batch is unknown where batches are merged.
        let nonce = self.head.generation.nonce.to_le_bytes();
        Some(if self.is_replacing() {
            Timeline(xxh3_64_with_seed(&nonce, timeline.0))
        } else {
            timeline
        })
    }

    /// Returns whether a generation above `generation` created the existing database.
    pub fn is_created_after(&self, generation: Generation) -> bool {
        self.lineage.as_ref().is_some_and(|lineage| lineage.creator > generation)
    }

    /// Returns the outcome of the ticket that `generation`, which ended before this head, issued
    /// for commit `sequence`. A ticket of format 1 has no `timeline`.
    pub fn get_outcome(
        &self,
        timeline: Option<Timeline>,
        generation: Generation,
        sequence: u64,
    ) -> Outcome {
        let lineage = self.lineage.as_ref().filter(|lineage| Some(lineage.timeline) == timeline);
        let next_entry = self.history.iter().find(|entry| generation <= entry.last);
        // An equal generation has the same random nonce, which identifies the database too.
        let entry = next_entry.filter(|entry| {
            [entry.first, entry.last].contains(&generation)
                || lineage.is_some() && generation > entry.first
        });
        let is_clean = lineage.is_some_and(|lineage| generation > lineage.last_expired)
            && generation < self.head.generation;
        let last_sequence = next_entry.map_or(self.commit_sequence, |entry| entry.commit_sequence);
        match (entry, sequence <= last_sequence) {
            (Some(_), true) => Outcome::Survived,
            (Some(_), false) => Outcome::Lost,
            (None, true) if is_clean => Outcome::Survived,
            (None, _) => Outcome::Expired,
        }
    }
}
