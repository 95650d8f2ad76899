//! The promises about messages between rooms, and about wake times.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use super::{Promise, Report};
use crate::chaos::binding::LIBRARY_NAME;
use crate::chaos::history::Generation;
use crate::chaos::messages::{CallOutcome, MessageEvent, ROOM_COUNT, RoomState, is_restored};

/// A call of `set_wake_time`.
struct WakeChange {
    start_ns: u64,
    durable_ns: Option<u64>,
    time_ms: Option<u64>,
}

struct MessageChecker<'a> {
    report: &'a mut Report,
    binding: Arc<str>,
    outcomes: HashMap<i64, (u64, CallOutcome)>,
    /// For each room that is never restored.
    wake_changes: BTreeMap<u32, BTreeMap<(Generation, u64), WakeChange>>,
}

/// Adds the cases of `history` to `report`.
pub fn check_messages(history: &[(u64, MessageEvent)], report: &mut Report) {
    let (outcomes, wake_changes) = Default::default();
    let mut checker =
        MessageChecker { report, binding: LIBRARY_NAME.into(), outcomes, wake_changes };
    checker.index_calls(history);
    let has_restore = history.iter().any(|(_, event)| *event == MessageEvent::Restore);
    for (index, (time_ns, event)) in history.iter().enumerate() {
        match event {
            MessageEvent::Listing { start_ns, now_ms, rooms } => {
                checker.check_listing((*start_ns, *time_ns), *now_ms, rooms);
            }
            MessageEvent::Point { states } => checker.check_point(states),
            MessageEvent::Final { states, due_rooms } => {
                checker.check_sends(&history[..index], states);
                checker.check_deliveries(states, has_restore);
                checker.check_final_wake_times(*time_ns, states, due_rooms);
            }
            MessageEvent::ListingOfSenders { rooms } => {
                for room in 0..ROOM_COUNT {
                    let describe = || format!("room {room} is missing from {rooms:?}");
                    checker.add_case(Promise::DueSender, rooms.contains(&room), describe);
                }
            }
            MessageEvent::Unexpected(text) => {
                checker.add_case(Promise::ExpectedErrors, false, || text.clone());
            }
            _ => {}
        }
    }
}

/// Returns, for each sender and receiver with any message, those that were sent and those that were received.
fn list_channels(states: &[RoomState]) -> BTreeMap<(u32, u32), [Vec<i64>; 2]> {
    let mut channels = BTreeMap::<_, [Vec<i64>; 2]>::new();
    for RoomState { room, sent, received, .. } in states {
        sent.iter().for_each(|(id, to)| channels.entry((*room, *to)).or_default()[0].push(*id));
        received
            .iter()
            .for_each(|(id, from)| channels.entry((*from, *room)).or_default()[1].push(*id));
    }
    channels
}

fn describe_channel(rooms: (u32, u32), [sent, received]: &[Vec<i64>; 2]) -> String {
    let index = sent.iter().zip(received).take_while(|(left, right)| left == right).count();
    let (sent_id, received_id) = (sent.get(index), received.get(index));
    format!("rooms {rooms:?}: at index {index}, {sent_id:?} was sent and {received_id:?} received")
}

impl MessageChecker<'_> {
    fn add_case(&mut self, promise: Promise, holds: bool, describe: impl Fn() -> String) {
        self.report.add_case(promise, &self.binding, holds, describe);
    }

    fn index_calls(&mut self, history: &[(u64, MessageEvent)]) {
        for (time_ns, event) in history {
            if let MessageEvent::Resolve { id, outcome } = event {
                self.outcomes.insert(*id, (*time_ns, *outcome));
            }
        }
        for (start_ns, event) in history {
            if let MessageEvent::SetWakeTime { id, room, order, time_ms } = *event
                && !is_restored(room)
            {
                let durable_ns = match self.outcomes.get(&id) {
                    Some((_, CallOutcome::NotApplied)) => continue,
                    Some((time_ns, CallOutcome::Durable)) => Some(*time_ns),
                    _ => None,
                };
                let change = WakeChange { start_ns: *start_ns, durable_ns, time_ms };
                self.wake_changes.entry(room).or_default().insert(order, change);
            }
        }
    }

    /// Returns the wake times that `room` may have had at some instant from `start_ns` to `end_ns`: that of
    /// the last change that was durable before, and those of the changes after it.
    fn list_possible_times(&self, room: u32, (start_ns, end_ns): (u64, u64)) -> Vec<Option<u64>> {
        let mut times = Vec::new();
        let changes = self.wake_changes.get(&room).into_iter().flat_map(|it| it.values().rev());
        for change in changes.filter(|change| change.start_ns < end_ns) {
            times.push(change.time_ms);
            if change.durable_ns.is_some_and(|time_ns| time_ns < start_ns) {
                return times;
            }
        }
        times.push(None);
        times
    }

    fn check_listing(&mut self, interval: (u64, u64), now_ms: u64, listed: &[u32]) {
        for room in self.wake_changes.keys().copied().collect::<Vec<_>>() {
            let times = self.list_possible_times(room, interval);
            if times.iter().all(|time| time.is_some_and(|time| time <= now_ms)) {
                self.add_case(Promise::DueRoom, listed.contains(&room), || {
                    format!(
                        "room {room} with {times:?} is not due at {now_ms}, during {interval:?}"
                    )
                });
            }
        }
    }

    fn check_final_wake_times(&mut self, time_ns: u64, states: &[RoomState], due_rooms: &[u32]) {
        for &RoomState { room, wake_time_ms, .. } in states {
            let is_listed = due_rooms.contains(&room);
            let describe =
                || format!("room {room} has {wake_time_ms:?}, and is_listed is {is_listed}");
            self.add_case(Promise::SettledListing, is_listed == wake_time_ms.is_some(), describe);
            if !is_restored(room) {
                let times = self.list_possible_times(room, (time_ns, time_ns));
                let describe =
                    || format!("room {room} has {wake_time_ms:?}, and not one of {times:?}");
                self.add_case(Promise::DurableWakeTime, times.contains(&wake_time_ms), describe);
            }
        }
    }

    /// Compares what the senders and the handlers of `history` saw with the commits that have survived.
    fn check_sends(&mut self, history: &[(u64, MessageEvent)], states: &[RoomState]) {
        let survivors: HashSet<_> = states.iter().flat_map(|it| &it.sent).map(|it| it.0).collect();
        let find_handled = |(_, event): &(_, MessageEvent)| match event {
            MessageEvent::Handle { id } => Some(*id),
            _ => None,
        };
        let handled: HashSet<_> = history.iter().filter_map(find_handled).collect();
        for (_, event) in history {
            let &MessageEvent::Send { id, sender } = event else { continue };
            let (has_survived, is_handled) = (survivors.contains(&id), handled.contains(&id));
            let (promise, holds) = match self.outcomes.get(&id).map(|(_, outcome)| outcome) {
                Some(CallOutcome::NotApplied) => {
                    (Promise::RolledBackMessage, !has_survived && !is_handled)
                }
                _ if is_restored(sender) => continue,
                Some(CallOutcome::Durable) => (Promise::DurableMessage, has_survived),
                _ if has_survived => continue,
                _ => (Promise::LostMessage, !is_handled),
            };
            self.add_case(promise, holds, || {
                format!("message {id} of room {sender}: has_survived is {has_survived}, is_handled {is_handled}")
            });
        }
    }

    fn check_deliveries(&mut self, states: &[RoomState], has_restore: bool) {
        for (rooms, channel) in list_channels(states) {
            let describe = || describe_channel(rooms, &channel);
            let mut sorted = channel.clone();
            sorted.iter_mut().for_each(|ids| ids.sort_unstable());
            if is_restored(rooms.0) && has_restore {
                self.add_case(Promise::RestoredMessages, channel[0] == channel[1], describe);
                continue;
            }
            self.add_case(Promise::SingleDelivery, sorted[0] == sorted[1], describe);
            if sorted[0] == sorted[1] {
                self.add_case(Promise::MessageOrder, channel[0] == channel[1], describe);
            }
        }
    }

    fn check_point(&mut self, states: &[RoomState]) {
        let pending: HashSet<_> = states.iter().flat_map(|state| &state.pending).collect();
        for (rooms, channel) in list_channels(states) {
            let rest = channel[0].strip_prefix(&channel[1][..]);
            let holds = rest.is_some_and(|rest| rest.iter().all(|id| pending.contains(id)));
            self.add_case(Promise::MessagesAtPoint, holds, || describe_channel(rooms, &channel));
        }
    }
}
