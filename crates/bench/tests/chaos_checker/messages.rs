//! The same proof for the promises about messages and wake times.

use pagegate_bench::chaos::checker::{Promise, Report, check_history, check_messages};
use pagegate_bench::chaos::history::Generation;
use pagegate_bench::chaos::messages::CallOutcome::{Durable, NotApplied, Unknown};
use pagegate_bench::chaos::messages::MessageEvent::{self, *};
use pagegate_bench::chaos::messages::{GROUP_LENGTH, ROOM_COUNT, RoomState};

/// The parts of a history that the mutations change.
struct Scenario {
    handled_ids: Vec<i64>,
    listed_rooms: Vec<u32>,
    due_senders: Vec<u32>,
    point: Vec<RoomState>,
    states: Vec<RoomState>,
    due_rooms: Vec<u32>,
}

const RESTORED: u32 = GROUP_LENGTH;

/// Room 0 sends 1 and 2 durably, rolls back 3, and loses 4. A restore undoes message 6 and keeps 5. Room 0
/// sets the wake times 500 and 100 durably, and room 1 may have changed its time of 100.
fn build_correct_scenario() -> Scenario {
    let build_state = |room, sent: &[_], received: &[_], pending: &[_], wake_time_ms| RoomState {
        room,
        sent: sent.to_vec(),
        received: received.to_vec(),
        pending: pending.to_vec(),
        wake_time_ms,
    };
    Scenario {
        handled_ids: vec![1, 1, 2, 5, 6],
        listed_rooms: vec![0],
        due_senders: (0..ROOM_COUNT).collect(),
        point: vec![
            build_state(0, &[(1, 1), (2, 1)], &[], &[1, 2], None),
            build_state(1, &[], &[(1, 0)], &[], None),
        ],
        states: vec![
            build_state(0, &[(1, 1), (2, 1)], &[], &[], Some(100)),
            build_state(1, &[], &[(1, 0), (2, 0)], &[], None),
            build_state(RESTORED, &[(5, RESTORED)], &[(5, RESTORED)], &[], None),
        ],
        due_rooms: vec![0],
    }
}

fn check_scenario(scenario: Scenario) -> Report {
    let mut events: Vec<MessageEvent> = Vec::new();
    let sends = [
        (0, Durable),
        (0, Durable),
        (0, NotApplied),
        (0, Unknown),
        (RESTORED, Durable),
        (RESTORED, Durable),
    ];
    for ((sender, outcome), id) in sends.into_iter().zip(1..) {
        events.extend([Send { id, sender }, Resolve { id, outcome }]);
    }
    events.extend(scenario.handled_ids.into_iter().map(|id| Handle { id }));
    // The change to 900 comes last in time, but a fenced generation made it.
    let changes = [
        (0, 1, Some(500), Durable),
        (0, 2, Some(100), Durable),
        (0, 1, Some(900), Unknown),
        (1, 1, Some(100), Durable),
        (1, 1, None, Unknown),
    ];
    for ((room, counter, time_ms, outcome), id) in changes.into_iter().zip(10..) {
        let order = (Generation(0, counter, 0), id as u64);
        events.extend([SetWakeTime { id, room, order, time_ms }, Resolve { id, outcome }]);
    }
    events.extend([
        Listing { start_ns: events.len() as u64, now_ms: 100, rooms: scenario.listed_rooms },
        Point { states: scenario.point },
        Restore,
        ListingOfSenders { rooms: scenario.due_senders },
        Final { states: scenario.states, due_rooms: scenario.due_rooms },
    ]);
    let mut report = check_history(&[]);
    check_messages(&(0..).zip(events).collect::<Vec<_>>(), &mut report);
    report
}

type Mutation = (Promise, fn(&mut Scenario));

#[rustfmt::skip]
const MUTATIONS: &[Mutation] = &[
    (Promise::DurableMessage, |s| { s.states[0].sent.pop(); s.states[1].received.pop(); }),
    (Promise::SingleDelivery, |s| s.states[1].received.truncate(1)),
    (Promise::SingleDelivery, |s| s.states[1].received.push((2, 0))),
    (Promise::SingleDelivery, |s| s.states[0].received.push((2, 0))),
    (Promise::SingleDelivery, |s| s.states[1].received[0].1 = 1),
    (Promise::MessageOrder, |s| s.states[1].received.reverse()),
    (Promise::LostMessage, |s| s.handled_ids.push(4)),
    (Promise::RolledBackMessage, |s| s.handled_ids.push(3)),
    (Promise::RolledBackMessage, |s| { s.states[0].sent.push((3, 1)); s.states[1].received.push((3, 0)); }),
    (Promise::MessagesAtPoint, |s| s.point[0].pending.truncate(1)),
    (Promise::MessagesAtPoint, |s| s.point[0].sent.clear()),
    (Promise::RestoredMessages, |s| s.states[2].received.push((6, RESTORED))),
    (Promise::RestoredMessages, |s| s.states[2].received.clear()),
    (Promise::DueRoom, |s| s.listed_rooms = vec![1]),
    (Promise::DueSender, |s| s.due_senders.truncate(1)),
    (Promise::SettledListing, |s| s.due_rooms.clear()),
    (Promise::SettledListing, |s| s.due_rooms.push(1)),
    (Promise::DurableWakeTime, |s| s.states[0].wake_time_ms = Some(500)),
    (Promise::DurableWakeTime, |s| s.states[0].wake_time_ms = Some(900)),
];

#[test]
fn correct_history_exercises_and_keeps_every_promise() {
    let report = check_scenario(build_correct_scenario());
    assert_eq!(report.list_violated(), [], "{report}");
    assert_eq!(report.list_without_case(Promise::OF_MESSAGES), []);
}

#[test]
fn each_mutation_violates_only_its_promise() {
    for (index, (promise, mutate)) in MUTATIONS.iter().enumerate() {
        let mut scenario = build_correct_scenario();
        mutate(&mut scenario);
        assert_eq!(check_scenario(scenario).list_violated(), [*promise], "mutation {index}");
    }
    for promise in Promise::OF_MESSAGES {
        assert!(MUTATIONS.iter().any(|entry| entry.0 == *promise), "{promise:?} has no mutation");
    }
}
