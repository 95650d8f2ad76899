//! Runs the controller in virtual time, against a link with a queue.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(25);
/// The transmission of one reply, at about 2 Gbit/s.
const REPLY_DURATION: Duration = Duration::from_millis(1);
const REPLY_COUNT: u32 = 20_000;

/// Downloads `REPLY_COUNT` replies. `get_delay` returns the further delay of each after the link.
/// Returns the link's utilization, and the 99th percentile of the waits in its queue.
fn simulate_download(get_delay: impl Fn(u32) -> Duration) -> (f64, Duration) {
    let start = Instant::now();
    let (mut controller, mut now, mut idle_time) = (Controller::new(start), start, start);
    let (mut replies, mut waits) = (BinaryHeap::new(), Vec::new());
    for number in 0..REPLY_COUNT {
        while (replies.len() + 1) * REQUEST_PAGE_COUNT > controller.window_page_count {
            let Reverse((arrival_time, send_time)) = replies.pop().unwrap();
            (now, controller.round.is_limited) = (arrival_time, true);
            controller.record_reply(REQUEST_PAGE_COUNT, send_time, now);
        }
        waits.push(idle_time.saturating_duration_since(now + ROUND_TRIP));
        idle_time = idle_time.max(now + ROUND_TRIP) + REPLY_DURATION;
        replies.push(Reverse((idle_time + get_delay(number), now)));
    }
    waits.sort_unstable();
    let utilization = (REPLY_DURATION * REPLY_COUNT).div_duration_f64(idle_time - start);
    (utilization, waits[waits.len() * 99 / 100])
}

#[test]
fn window_fills_the_link_and_keeps_its_queue_short() {
    let (utilization, wait) = simulate_download(|_| Duration::ZERO);
    assert!(utilization > 0.9 && wait < ROUND_TRIP / 3, "{utilization} {wait:?}");
}

#[test]
fn delays_that_the_window_does_not_cause_leave_the_link_busy() {
    // Periods in which a third of the replies wait 15 ms for a core alternate with idle ones.
    let is_delayed = |number: u32| number % 400 >= 50 && number.is_multiple_of(3);
    let (utilization, wait) =
        simulate_download(|number| Duration::from_millis(15) * u32::from(is_delayed(number)));
    assert!(utilization > 0.8 && wait < ROUND_TRIP / 2, "{utilization} {wait:?}");
}
