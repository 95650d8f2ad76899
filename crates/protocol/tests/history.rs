//! The outcomes of earlier generations' tickets.

use bytes::Bytes;
use pagegate_protocol::{
    Generation, HISTORY_LENGTH, LogState, Outcome, Record, RecordKind, SessionId, StartFormat,
    Timeline, WakeTime, codec,
};
use proptest::prelude::*;

const OWNER: StartFormat = StartFormat::Version2 { issues_tickets: true, loss_marker: 0 };

#[derive(Clone, Copy, Debug)]
struct Ticket {
    timeline: Option<Timeline>,
    generation: Generation,
    sequence: u64,
}

#[derive(Clone)]
struct Log {
    name: &'static str,
    state: LogState,
    open_count: u64,
}

impl Log {
    fn new(name: &'static str) -> Self {
        Self { name, state: LogState::default(), open_count: 0 }
    }

    fn append(&mut self, generation: Generation, kind: RecordKind) {
        let sequence = self.state.commit_sequence + u64::from(kind.is_batch());
        let previous = self.state.head.position;
        self.state.apply(&Record::seal(generation, previous, kind, sequence, 0, Bytes::new()));
        // A checkpoint can store the state after any record.
        assert_eq!(
            codec::decode_next(&mut &codec::encode(&self.state)[..]).as_ref(),
            Ok(&self.state)
        );
    }

    fn start_attempt(&mut self, open_index: u64, exists: bool, format: StartFormat) {
        let counter = self.state.head.generation.counter + 1;
        let nonce = SessionId::from_nonce(open_index << 32).to_nonce(counter);
        let kind = RecordKind::Start { name: self.name.parse().unwrap(), exists, format };
        self.append(Generation { epoch: 0, counter, nonce }, kind);
    }

    fn start(&mut self, exists: bool, format: StartFormat) {
        self.open_count += 1;
        self.start_attempt(self.open_count, exists, format);
    }

    fn open(&mut self) {
        self.start(true, OWNER);
    }

    /// Returns the ticket of the next commit, which is not appended.
    fn issue_next_ticket(&self) -> Ticket {
        let (timeline, generation) = (self.state.get_timeline(), self.state.head.generation);
        Ticket { timeline, generation, sequence: self.state.commit_sequence + 1 }
    }

    fn commit(&mut self) -> Ticket {
        let ticket = self.issue_next_ticket();
        self.append(ticket.generation, RecordKind::Batch);
        ticket
    }

    fn close(&mut self) {
        self.append(self.state.head.generation, RecordKind::Close);
    }

    fn get_outcome(&self, ticket: Ticket) -> Outcome {
        self.state.get_outcome(ticket.timeline, ticket.generation, ticket.sequence)
    }
}

/// Returns a log whose owner has failed, with one surviving and one lost ticket.
fn build_failed_log() -> (Log, [Ticket; 2]) {
    let mut log = Log::new("room");
    log.open();
    let tickets = [log.commit(), log.issue_next_ticket()];
    (log, tickets)
}

const SURVIVED_AND_LOST: [Outcome; 2] = [Outcome::Survived, Outcome::Lost];

#[test]
fn a_thousand_clean_closes_expire_no_outcome() {
    let (mut log, failed) = build_failed_log();
    let mut clean = Vec::new();
    for _ in 0..1000 {
        log.open();
        clean.push(log.commit());
        log.close();
    }
    log.open();
    assert_eq!(failed.map(|ticket| log.get_outcome(ticket)), SURVIVED_AND_LOST);
    assert!(clean.iter().all(|ticket| log.get_outcome(*ticket) == Outcome::Survived));
}

#[test]
fn generations_without_a_durable_commit_expire_no_outcome() {
    let (mut log, failed) = build_failed_log();
    let mut lost = Vec::new();
    for _ in 0..1000 {
        log.open();
        lost.push(log.issue_next_ticket());
    }
    log.open();
    log.commit();
    assert_eq!(failed.map(|ticket| log.get_outcome(ticket)), SURVIVED_AND_LOST);
    assert!(lost.iter().all(|ticket| log.get_outcome(*ticket) == Outcome::Lost));
}

#[test]
fn failed_opens_and_retries_between_clean_generations_expire_no_outcome() {
    let (mut log, failed) = build_failed_log();
    for _ in 0..100 {
        log.start(true, StartFormat::Version2 { issues_tickets: false, loss_marker: 0 });
        log.open();
        log.start_attempt(log.open_count, true, OWNER);
        log.commit();
        log.close();
    }
    assert_eq!(failed.map(|ticket| log.get_outcome(ticket)), SURVIVED_AND_LOST);
}

#[test]
fn an_outcome_expires_after_sixteen_later_failures() {
    let (mut log, failed) = build_failed_log();
    for _ in 0..HISTORY_LENGTH {
        log.open();
        log.commit();
        assert_eq!(failed.map(|ticket| log.get_outcome(ticket)), SURVIVED_AND_LOST);
    }
    log.open();
    assert_eq!(failed.map(|ticket| log.get_outcome(ticket)), [Outcome::Expired; 2]);
}

#[test]
fn a_ticket_of_another_database_or_creation_has_no_outcome() {
    let (mut log, failed) = build_failed_log();
    let mut other = Log { open_count: 100, ..Log::new("other") };
    log.start(false, OWNER);
    for log in [&mut log, &mut other] {
        for _ in 0..3 {
            log.open();
            log.commit();
            log.close();
        }
        assert_ne!(log.state.get_timeline(), failed[0].timeline);
        assert_eq!(failed.map(|ticket| log.get_outcome(ticket)), [Outcome::Expired; 2]);
    }
    assert!(log.state.is_created_after(failed[0].generation));
}

#[test]
fn a_generation_that_an_accepted_loss_removed_has_no_outcome() {
    let (mut log, failed) = build_failed_log();
    let mut removed = log.clone();
    removed.open();
    let ticket = removed.commit();
    log.state.head.generation.counter += 10;
    for _ in 0..3 {
        log.start_attempt(50, true, StartFormat::Version2 { issues_tickets: true, loss_marker: 1 });
        log.commit();
        log.close();
    }
    assert_ne!(log.state.get_timeline(), failed[0].timeline);
    assert_eq!(log.get_outcome(ticket), Outcome::Expired);
}

#[test]
fn retries_of_the_creating_open_keep_its_generation_and_timeline() {
    let mut log = Log::new("room");
    log.open();
    let (creator, timeline) = (log.state.head.generation, log.state.get_timeline());
    for _ in 0..40 {
        log.start_attempt(1, true, OWNER);
        assert!(!log.state.is_created_after(creator));
        assert!(log.state.is_created_after(Generation::default()));
        assert_eq!(log.state.get_timeline(), timeline);
    }
}

#[test]
fn tickets_of_format_1_keep_their_outcomes() {
    let mut log = Log::new("room");
    let mut tickets = Vec::new();
    for _ in 0..3 {
        log.start(true, StartFormat::Version1);
        tickets.push([log.commit(), log.issue_next_ticket()]);
    }
    assert_eq!(log.state.get_timeline(), None);
    log.open();
    assert!(log.state.get_timeline().is_some());
    for pair in tickets {
        assert_eq!(pair.map(|ticket| log.get_outcome(ticket)), SURVIVED_AND_LOST);
    }
}

#[test]
fn a_ticket_of_format_1_keeps_its_outcome_among_generations_without_a_commit() {
    let mut log = Log::new("room");
    log.start(true, StartFormat::Version1);
    log.commit();
    log.start(true, StartFormat::Version1);
    let ticket = log.issue_next_ticket();
    for _ in 0..3 {
        log.open();
        assert_eq!(log.get_outcome(ticket), Outcome::Lost);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    /// Each generation makes up to two commits, and closes cleanly or loses one more.
    #[test]
    fn an_outcome_is_right_or_expired(generations in prop::collection::vec((0..3, any::<bool>()), 0..80)) {
        let (mut log, mut tickets, mut failure_count) = (Log::new("room"), Vec::new(), 0);
        for (commit_count, is_clean) in generations {
            log.open();
            tickets.extend((0..commit_count).map(|_| (log.commit(), Outcome::Survived, failure_count)));
            if is_clean {
                log.close();
            } else {
                tickets.push((log.issue_next_ticket(), Outcome::Lost, failure_count));
                failure_count += 1;
            }
        }
        log.open();
        for (ticket, expected, earlier_failure_count) in tickets {
            let outcome = log.get_outcome(ticket);
            let may_expire = failure_count - earlier_failure_count > HISTORY_LENGTH;
            prop_assert!(outcome == expected || may_expire && outcome == Outcome::Expired);
        }
    }
}

#[test]
fn a_wake_time_lasts_until_a_batch_changes_it_or_the_database_is_deleted() {
    let mut log = Log::new("room");
    log.open();
    let set_wake_time = |log: &mut Log, time| {
        log.append(log.state.head.generation, RecordKind::WakeBatch(time));
        assert_eq!(log.state.get_wake_time(), time);
    };
    let time = Some(WakeTime::from_unix_ms(1_800_000_000_000));
    set_wake_time(&mut log, time);
    log.commit();
    log.close();
    log.open();
    // An accepted loss starts a timeline, and keeps the pages.
    log.start(true, StartFormat::Version2 { issues_tickets: true, loss_marker: 1 });
    assert_eq!(log.state.get_wake_time(), time);
    set_wake_time(&mut log, None);
    set_wake_time(&mut log, time);
    log.start(false, OWNER);
    assert_eq!(log.state.get_wake_time(), None);
    // The batch of an import creates the database.
    set_wake_time(&mut log, time);
    assert!(log.state.exists);
}
