use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};

use crate::ticket::{BarrierGroup, Verdict};
use crate::{Error, Gated, Generation, OutputGate, PushError, StopReason, Ticket, TicketId};
use pagegate_host::Progress;

fn create_progress() -> Arc<Progress> {
    Arc::new(Progress::new(
        Generation { epoch: 3, counter: 9, nonce: 0xabc },
        Some(crate::Timeline(0xde)),
        0,
    ))
}

fn create_ticket(progress: Arc<Progress>, sequence: u64) -> Ticket {
    Ticket::new(pagegate_host::Ticket::new(progress, sequence), Verdict::Prefix)
}

fn poll_once<F: Future + Unpin>(future: &mut F) -> Poll<F::Output> {
    Pin::new(future).poll(&mut Context::from_waker(Waker::noop()))
}

fn advance_and_wake(progress: &Progress, flushed: u64) {
    let mut wakers = Vec::new();
    progress.advance(flushed, &mut wakers);
    wakers.into_iter().for_each(Waker::wake);
}

#[derive(Default)]
struct WakeCounter(AtomicUsize);

impl Wake for WakeCounter {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Relaxed);
    }
}

#[test]
fn stop_fails_pending_and_new_tickets_but_keeps_durable_ones() {
    let progress = create_progress();
    let [mut durable, mut pending] =
        [1, 2].map(|sequence| create_ticket(progress.clone(), sequence));
    assert!(poll_once(&mut pending).is_pending());
    advance_and_wake(&progress, 1);
    progress.stop(StopReason::DurabilityTimeout);
    progress.stop(StopReason::Closed);
    advance_and_wake(&progress, 2);

    assert!(durable.is_durable() && matches!(poll_once(&mut durable), Poll::Ready(Ok(()))));
    for mut ticket in [pending, create_ticket(progress.clone(), 1)] {
        assert!(!ticket.is_durable());
        let poll = poll_once(&mut ticket);
        assert!(matches!(poll, Poll::Ready(Err(Error::Stopped(StopReason::DurabilityTimeout)))));
    }
    assert_eq!(progress.get_flushed(), 1);
}

#[test]
fn repeated_polls_and_dropped_tickets_leave_no_waiters() {
    let progress = create_progress();
    let mut tickets = [5, 2, 5, 3].map(|sequence| create_ticket(progress.clone(), sequence));
    for _ in 0..100 {
        assert!(tickets.iter_mut().all(|ticket| poll_once(ticket).is_pending()));
    }
    drop(tickets[0].clone());
    assert_eq!(progress.count_waiters(), 4);
    drop(tickets);
    assert_eq!(progress.count_waiters(), 0);
}

#[test]
fn advance_wakes_the_latest_task_of_each_resolved_ticket_once() {
    let progress = create_progress();
    let [previous, current, unresolved]: [Arc<WakeCounter>; 3] = Default::default();
    let mut tickets = [2, 1, 3].map(|sequence| create_ticket(progress.clone(), sequence));
    for (index, counter) in [(2, &unresolved), (0, &previous), (0, &current), (1, &current)] {
        let waker = Waker::from(counter.clone());
        assert!(Pin::new(&mut tickets[index]).poll(&mut Context::from_waker(&waker)).is_pending());
    }
    advance_and_wake(&progress, 2);
    assert_eq!([previous, current, unresolved].map(|counter| counter.0.load(Relaxed)), [0, 1, 0]);
}

#[test]
fn ticket_text_round_trips() {
    let ticket = create_ticket(create_progress(), 17);
    assert_eq!(ticket.to_string(), "00000000000000de@3.9.0000000000000abc:17");
    for id in [
        ticket.id().to_not_applied(),
        TicketId { timeline: None, ..ticket.id() },
        ticket.id().with_first_sequence(16),
        ticket.id().to_not_applied().with_first_sequence(17),
    ] {
        assert_eq!(id.to_string().parse::<TicketId>().unwrap(), id);
    }
    assert_eq!(ticket.to_string().parse::<TicketId>().unwrap(), ticket.id());
    for text in ["", "17", "3.9:17", "3.9.abc:", "3.9.abc:-1", "3.9.xyz:1", "3.9.abc:2/"] {
        assert!(matches!(text.parse::<TicketId>(), Err(Error::InvalidTicket(_))), "{text}");
    }
}

#[test]
fn output_gate_is_ordered_bounded_and_cancel_safe() {
    let (slow, fast) = (create_progress(), create_progress());
    advance_and_wake(&fast, 1);
    let build_message = |value, progress: &Arc<Progress>, sequence| {
        Gated::new(value, create_ticket(progress.clone(), sequence))
    };
    let (gate, mut receiver) = OutputGate::new(3);
    gate.try_push(build_message("first", &slow, 1)).unwrap();
    gate.try_push(build_message("second", &fast, 1)).unwrap();
    gate.try_push(build_message("failed", &slow, 2)).unwrap();
    assert!(matches!(gate.try_push(build_message("excess", &fast, 1)), Err(PushError::Full(_))));

    let mut receive_once = || poll_once(&mut Box::pin(receiver.receive()));
    assert!(receive_once().is_pending());
    advance_and_wake(&slow, 1);
    assert!(matches!(receive_once(), Poll::Ready(Some(Ok("first")))));
    assert!(matches!(receive_once(), Poll::Ready(Some(Ok("second")))));
    assert!(receive_once().is_pending());
    slow.stop(StopReason::Closed);
    assert!(matches!(receive_once(), Poll::Ready(Some(Err(Error::Stopped(_))))));
    drop(gate);
    assert!(matches!(receive_once(), Poll::Ready(None)));
}

#[test]
fn determined_barrier_resolves_before_its_waiters_are_woken() {
    let commits = pagegate_host::Ticket::new(create_progress(), 0);
    let (resolver, mut barrier) = Ticket::new_barrier(commits.clone());
    assert!(poll_once(&mut barrier).is_pending());
    let group = BarrierGroup::default();
    resolver.set_ticket(Ticket::new(commits, Verdict::Prefix), &group);
    assert!(poll_once(&mut barrier).is_pending(), "the rest of its group may be undetermined");
    drop(group);
    assert!(barrier.is_durable());
    assert!(matches!(poll_once(&mut barrier), Poll::Ready(Ok(()))));
}
