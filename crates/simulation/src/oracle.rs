//! The promises of one database, checked from the hosts' side alone.
//!
//! The records that hosts send form a tree, and each is labelled with the contents that its host
//! had written. Every resolved ticket and completed open claims that one record is durable, and so
//! does a replica's durable index. The promises hold only if all those records lie on one path from the root, the *durable chain*,
//! along which generations never decrease and no commit is skipped. The oracle knows nothing of
//! quorums, ranks or replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use pagegate_protocol::{
    DatabaseId, Generation, LogState, Outcome, Position, Record, RecordKind, SessionId, Timeline,
};
use pagegate_replication::client::OpenMode;

use crate::contents::Contents;

/// The distinct ends of generations without a clean close for which `get_outcome` has an answer.
const REMEMBERED_END_COUNT: usize = 16;

/// The tickets that one generation has issued.
struct IssuedTickets {
    timeline: Timeline,
    last_sequence: u64,
    /// Whether an operator has accepted a loss since, after which any outcome may expire.
    is_withdrawn: bool,
}

struct Entry {
    generation: Generation,
    previous: Position,
    contents: Rc<Contents>,
    /// The number of records that were sent before this one.
    send_order: usize,
    /// Whether the generation cannot issue a ticket for a later commit.
    is_final: bool,
    /// Whether the generation's next batch replaces the file, and whether this record has done so.
    is_replacing: bool,
    has_replaced: bool,
}

/// An open's answer that the database did or did not exist at some time during the call.
struct ExistenceClaim {
    exists: bool,
    /// The durable index when the call began, and the number of records sent when it ended.
    min_index: u64,
    record_count: usize,
}

pub(crate) struct Oracle {
    database: usize,
    pub id: DatabaseId,
    entries: BTreeMap<Position, Entry>,
    hashes: BTreeMap<(Generation, u64), u64>,
    /// The durable chain, by index. It starts with the empty log.
    chain: Vec<Position>,
    tickets: BTreeMap<Generation, IssuedTickets>,
    /// The timeline that each generation of a replacement has announced.
    replacements: BTreeMap<Generation, Timeline>,
    existence_claims: Vec<ExistenceClaim>,
    /// Whether an operator has accepted a loss.
    pub has_abandoned_history: bool,
}

impl Oracle {
    pub fn new(database: usize, id: DatabaseId) -> Self {
        let (generation, previous, contents) = Default::default();
        let root = Entry {
            generation,
            previous,
            contents,
            send_order: 0,
            is_final: true,
            is_replacing: false,
            has_replaced: false,
        };
        Self {
            database,
            id,
            entries: BTreeMap::from([(Position::default(), root)]),
            hashes: BTreeMap::new(),
            chain: vec![Position::default()],
            tickets: BTreeMap::new(),
            replacements: BTreeMap::new(),
            existence_claims: Vec::new(),
            has_abandoned_history: false,
        }
    }

    fn get_entry(&self, position: Position) -> &Entry {
        self.entries.get(&position).unwrap_or_else(|| {
            panic!("unknown record: no host sent {position:?} of database {}", self.database)
        })
    }

    pub fn get_contents(&self, position: Position) -> &Rc<Contents> {
        &self.get_entry(position).contents
    }

    pub fn get_durable_head(&self) -> Position {
        *self.chain.last().expect("the chain has a root")
    }

    /// Iterates over the contents at the durable head, and at each record that follows it.
    pub fn iter_possible_contents(&self) -> impl Iterator<Item = &Contents> {
        let durable = self.get_durable_head();
        let mut positions = BTreeSet::from([durable]);
        let entries = self.entries.range(durable..).filter(move |(position, entry)| {
            **position == durable
                || positions.contains(&entry.previous) && positions.insert(**position)
        });
        entries.map(|(_, entry)| &*entry.contents)
    }

    /// Returns the last commit of `generation` on the durable chain, or 0.
    pub fn find_durable_sequence(&self, generation: Generation) -> u64 {
        let mut entries = self.chain.iter().rev().map(|position| self.get_entry(*position));
        entries
            .find(|entry| entry.generation == generation)
            .map_or(0, |entry| entry.contents.commit_sequence)
    }

    /// Returns the highest generation whose open has completed.
    pub fn get_owner(&self) -> Generation {
        self.get_entry(self.get_durable_head()).generation
    }

    /// Adds a record that a session in `mode` sent. For a batch, `committed` is the session's commit
    /// with the record's sequence number. Returns whether the record is new.
    pub fn add_record(
        &mut self,
        record: &Record,
        mode: OpenMode,
        committed: Option<&Rc<Contents>>,
    ) -> bool {
        let (generation, position) = (record.generation, record.get_position());
        if let Some(hash) = self.hashes.insert((generation, position.index), record.hash) {
            assert!(hash == record.hash, "resend differs: {generation} changed {position:?}");
            return false;
        }
        let parent = self.get_entry(record.previous);
        let is_start = matches!(record.kind, RecordKind::Start { .. });
        assert!(
            if is_start { parent.generation < generation } else { parent.generation == generation },
            "generation order: {generation} appends to a record of {}",
            parent.generation
        );
        let before = &parent.contents;
        let contents = match (&record.kind, mode) {
            (RecordKind::Batch | RecordKind::WakeBatch(_), _) => {
                let is_later =
                    |commit: &&Rc<Contents>| commit.commit_sequence > before.commit_sequence;
                committed.filter(is_later).expect("commit order: a batch has no new commit").clone()
            }
            (RecordKind::Start { exists: false, .. }, OpenMode::Delete) => {
                assert!(
                    !before.exists || !self.has_deleted(generation, record.previous),
                    "repeated delete: the session of {generation} deletes a second database"
                );
                Rc::new(Contents { commit_sequence: before.commit_sequence, ..Contents::default() })
            }
            (RecordKind::Start { .. }, OpenMode::ExistingOrCreate) if !before.exists => {
                Rc::new(Contents { exists: true, ..Contents::clone(before) })
            }
            _ => before.clone(),
        };
        let (previous, send_order) = (record.previous, self.entries.len());
        let is_final = record.kind == RecordKind::Close
            || matches!(mode, OpenMode::Delete | OpenMode::Recover { .. });
        let has_replaced = parent.is_replacing && record.kind.is_batch();
        let is_replacing =
            if is_start { mode == OpenMode::Replace } else { parent.is_replacing && !has_replaced };
        let entry = Entry {
            generation,
            previous,
            contents,
            send_order,
            is_final,
            is_replacing,
            has_replaced,
        };
        self.entries.insert(position, entry);
        true
    }

    /// Returns whether the session of `generation` deletes a database in the log up to `position`.
    fn has_deleted(&self, generation: Generation, mut position: Position) -> bool {
        let session = SessionId::from_nonce(generation.nonce);
        while position.index > 0 {
            let entry = self.get_entry(position);
            if SessionId::from_nonce(entry.generation.nonce) == session
                && self.get_contents(entry.previous).exists
                && !entry.contents.exists
            {
                return true;
            }
            position = entry.previous;
        }
        false
    }

    /// Extends the durable chain to `position`, which must not conflict with it.
    pub fn mark_durable(&mut self, position: Position) {
        let (mut ancestor, mut extension) = (position, Vec::new());
        while ancestor.index >= self.chain.len() as u64 {
            extension.push(ancestor);
            ancestor = self.get_entry(ancestor).previous;
        }
        let rival = self.chain[ancestor.index as usize];
        assert!(
            rival == ancestor,
            "durable write lost: database {} has two durable records at index {}, of {} and of {}",
            self.database,
            ancestor.index,
            self.get_entry(rival).generation,
            self.get_entry(ancestor).generation,
        );
        self.chain.extend(extension.into_iter().rev());
    }

    /// Checks that the log ending at `head` contains `durable` and has `state`.
    pub fn check_state(&self, state: &LogState, durable: Position) {
        let mut ancestor = state.head.position;
        while ancestor.index > durable.index {
            ancestor = self.get_entry(ancestor).previous;
        }
        let database = self.database;
        assert!(ancestor == durable, "durable write lost: database {database} has {state:?}");
        let expected = self.get_contents(state.head.position);
        assert!(
            (state.exists, state.commit_sequence, state.file_size)
                == (expected.exists, expected.commit_sequence, expected.file_size),
            "wrong state: database {database} has {state:?}; expected {expected:?}"
        );
        assert_eq!(
            state.get_wake_time(),
            expected.wake_time,
            "wrong wake time: database {database}"
        );
    }

    /// Checks an open in `mode` that began when `durable` was the durable head.
    pub fn complete_open(&mut self, state: &LogState, mode: OpenMode, durable: Position) {
        let head = state.head;
        self.check_state(state, durable);
        self.mark_durable(head.position);
        let existed = self.get_contents(self.get_entry(head.position).previous).exists;
        assert!(
            match mode {
                OpenMode::Existing | OpenMode::Recover { .. } => existed,
                OpenMode::Import => !existed,
                // An earlier attempt of the same delete may have taken effect.
                OpenMode::ExistingOrCreate | OpenMode::Replace | OpenMode::Delete => true,
            },
            "wrong existence: {mode:?} succeeded on database {}",
            self.database
        );
        if mode == OpenMode::Delete {
            // Whether or not a rival has created it again, the database was absent at some time.
            self.add_existence_claim(false, durable);
        }
        self.check_outcomes(state);
        let timeline = state.get_timeline().expect("an open returns a timeline");
        if mode == OpenMode::Replace {
            // Its tickets stay inside the library, which compares timelines instead.
            let timeline = state.get_next_timeline().expect("an open returns a timeline");
            self.replacements.insert(head.generation, timeline);
            return;
        }
        self.tickets.insert(
            head.generation,
            IssuedTickets { timeline, last_sequence: state.commit_sequence, is_withdrawn: false },
        );
    }

    /// Records that `generation` has issued a ticket for commit `sequence`.
    pub fn add_ticket(&mut self, generation: Generation, sequence: u64) {
        self.tickets.entry(generation).and_modify(|tickets| tickets.last_sequence = sequence);
    }

    /// Checks `get_outcome` for each earlier generation's last surviving ticket and its lost ones.
    fn check_outcomes(&self, state: &LogState) {
        // The last record of each generation since the database was created or replaced.
        let (mut last_entries, mut replacer) = (BTreeMap::new(), None);
        let entries = self.chain[..state.head.position.index as usize].iter().rev();
        for entry in entries.map(|position| self.get_entry(*position)) {
            if !state.exists || !entry.contents.exists {
                break;
            }
            last_entries.entry(entry.generation).or_insert(entry);
            if entry.has_replaced {
                replacer = Some(entry.generation);
                break;
            }
        }
        for (&generation, &timeline) in self.replacements.range(..state.head.generation) {
            let is_current = state.exists && state.get_timeline() == Some(timeline);
            assert!(
                is_current == (replacer == Some(generation)) || self.has_abandoned_history,
                "wrong timeline: {state:?} follows the replacement of {replacer:?}, not of {generation}"
            );
        }
        for (&generation, tickets) in self.tickets.range(..state.head.generation) {
            let end = last_entries.get(&generation).map(|entry| entry.contents.commit_sequence);
            let unclean = last_entries.range(generation..).filter(|(_, entry)| !entry.is_final);
            let later_ends: BTreeSet<_> =
                unclean.map(|(_, entry)| entry.contents.commit_sequence).collect();
            let first = end.unwrap_or(tickets.last_sequence);
            for sequence in [first, first + 1, tickets.last_sequence] {
                let outcome = state.get_outcome(Some(tickets.timeline), generation, sequence);
                let expected = match end {
                    Some(end) if sequence <= end => Outcome::Survived,
                    Some(_) => Outcome::Lost,
                    None => Outcome::Expired,
                };
                assert!(
                    sequence > tickets.last_sequence
                        || outcome == expected
                        || outcome == Outcome::Expired
                            && (later_ends.len() > REMEMBERED_END_COUNT || tickets.is_withdrawn),
                    "wrong outcome: {outcome:?} for commit {sequence} of {generation}, which ended \
                     at commit {end:?}"
                );
            }
        }
    }

    /// Records the answer of an open that began when `durable` was the durable head.
    pub fn add_existence_claim(&mut self, exists: bool, durable: Position) {
        let (min_index, record_count) = (durable.index, self.entries.len());
        self.existence_claims.push(ExistenceClaim { exists, min_index, record_count });
    }

    /// Checks the existence claims. The chain must be final: an open has followed all of them.
    pub fn check_existence_claims(&self) {
        for claim in &self.existence_claims {
            let entries =
                self.chain[claim.min_index as usize..].iter().map(|at| self.get_entry(*at));
            let mut candidates = entries.take_while(|entry| entry.send_order < claim.record_count);
            assert!(
                candidates.any(|entry| entry.contents.exists == claim.exists),
                "wrong existence: an open of database {} at index {} answered exists = {}",
                self.database,
                claim.min_index,
                claim.exists
            );
        }
    }

    /// Withdraws every claim, after an operator accepted a loss. Later opens must still return
    /// the contents of some commit.
    pub fn accept_loss(&mut self) {
        self.has_abandoned_history = true;
        self.chain.truncate(1);
        self.tickets.values_mut().for_each(|tickets| tickets.is_withdrawn = true);
        self.existence_claims.clear();
    }
}
