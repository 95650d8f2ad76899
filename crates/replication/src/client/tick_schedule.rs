//! When each session needs its next tick, so that a tick costs nothing for the sessions that make progress.
//!
//! Invariant: a session is listed once, under its `timer`, which is no later than the one that it
//! needs. A timer that has become too early is not moved; the session states a new one at its tick.

use std::collections::BTreeSet;
use std::time::Duration;

use pagegate_protocol::SessionId;

/// Ordered from the most urgent. While commits are pending, a session declares nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Timer {
    EachTick,
    /// The pending commits may count as stalled from this time on.
    Stall(Duration),
    /// The durable head is to be declared at this time.
    Declaration(Duration),
    Idle,
}

type Deadlines = BTreeSet<(Duration, SessionId)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct TickSchedule {
    each_tick: Vec<SessionId>,
    stalls: Deadlines,
    declarations: Deadlines,
    last_tick_time: Duration,
}

impl TickSchedule {
    /// Replaces `timer`, which is that of the session `id`, if `required_timer` is more urgent.
    #[inline]
    pub fn advance_timer(&mut self, id: SessionId, timer: &mut Timer, required_timer: Timer) {
        if required_timer < *timer {
            self.remove_timer(id, *timer);
            *timer = self.insert_timer(id, required_timer);
        }
    }

    fn insert_timer(&mut self, id: SessionId, timer: Timer) -> Timer {
        match timer {
            Timer::Stall(time) if time > self.last_tick_time => _ = self.stalls.insert((time, id)),
            Timer::EachTick | Timer::Stall(_) => {
                self.each_tick.push(id);
                return Timer::EachTick;
            }
            Timer::Declaration(time) => _ = self.declarations.insert((time, id)),
            Timer::Idle => {}
        }
        timer
    }

    /// A session with [`Timer::EachTick`] stays listed until the next tick.
    pub fn remove_timer(&mut self, id: SessionId, timer: Timer) {
        match timer {
            Timer::Stall(time) => _ = self.stalls.remove(&(time, id)),
            Timer::Declaration(time) => _ = self.declarations.remove(&(time, id)),
            Timer::EachTick | Timer::Idle => {}
        }
    }

    /// Removes the sessions that need a tick at `now`. The caller sets their timers to [`Timer::Idle`].
    pub fn take_due_sessions(&mut self, now: Duration) -> Vec<SessionId> {
        self.last_tick_time = now;
        let mut ids = std::mem::take(&mut self.each_tick);
        for deadlines in [&mut self.stalls, &mut self.declarations] {
            while deadlines.first().is_some_and(|(time, _)| *time <= now) {
                ids.extend(deadlines.pop_first().map(|(_, id)| id));
            }
        }
        ids
    }

    pub fn is_empty(&self) -> bool {
        self.each_tick.is_empty() && self.stalls.is_empty() && self.declarations.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &SessionId> {
        self.each_tick.iter().chain(self.stalls.iter().chain(&self.declarations).map(|(_, id)| id))
    }

    /// Iterates over the sessions that may have pending commits.
    pub fn iter_busy_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.each_tick.iter().copied().chain(self.stalls.iter().map(|(_, id)| *id))
    }
}

#[test]
fn each_session_is_due_once_and_no_later_than_it_requires() {
    use rand::{RngExt, SeedableRng};
    const SESSION_COUNT: usize = 50;
    let mut random = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(1);
    let ids: [_; SESSION_COUNT] =
        std::array::from_fn(|it| SessionId::from_nonce((it as u64) << 32));
    let (mut schedule, mut timers) = (TickSchedule::default(), [Timer::Idle; SESSION_COUNT]);
    let mut expected_timers = timers;
    for now in (0..2000).map(|step| Duration::from_millis(50 * step)) {
        for _ in 0..5 {
            let index = random.random_range(0..SESSION_COUNT);
            let time = (now + Duration::from_millis(random.random_range(0..1000)))
                .saturating_sub(Duration::from_millis(100));
            let timer =
                [Timer::EachTick, Timer::Stall(time), Timer::Declaration(time), Timer::Idle]
                    [random.random_range(0..4)];
            schedule.advance_timer(ids[index], &mut timers[index], timer);
            expected_timers[index] = expected_timers[index].min(timer);
        }
        let (mut due_ids, mut expected_ids) = (schedule.take_due_sessions(now), Vec::new());
        for (index, id) in ids.iter().enumerate() {
            let is_due = match expected_timers[index] {
                Timer::Stall(time) | Timer::Declaration(time) => time <= now,
                timer => timer == Timer::EachTick,
            };
            if is_due {
                expected_ids.push(*id);
                (timers[index], expected_timers[index]) = (Timer::Idle, Timer::Idle);
            }
        }
        due_ids.sort_unstable();
        assert_eq!(due_ids, expected_ids, "at {now:?}");
    }
}
