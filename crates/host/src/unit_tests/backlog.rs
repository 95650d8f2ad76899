use proptest::prelude::*;

use super::{build_seeded_config, poll_once};
use crate::backlog::{Account, HostBacklog};
use crate::error::Error;

const MIB: usize = 1 << 20;

#[test]
fn oversized_commit_is_admitted_only_to_an_empty_backlog() {
    let account = Account::new(HostBacklog::new(64 * MIB, MIB));
    assert!(account.try_reserve(0, 100));
    assert!(!account.try_reserve(0, 2 * MIB));
    let mut reservation = Box::pin(account.reserve(2 * MIB));
    assert!(poll_once(&mut reservation).is_pending());
    account.release(100);
    assert!(poll_once(&mut reservation).is_ready());
    assert!(account.try_reserve(2 * MIB, 3 * MIB));
    assert!(!account.try_reserve(0, 1));
    assert!(account.check_size(56 * MIB).is_ok());
    assert!(matches!(account.check_size(56 * MIB + 1), Err(Error::TooLarge { .. })));
}

#[test]
fn quiet_database_commits_while_busy_ones_wait() {
    let host = HostBacklog::new(8 * MIB, 8 * MIB);
    let [busy, waiting, quiet] = std::array::from_fn(|_| Account::new(host.clone()));
    while busy.try_reserve(0, 1000) {}
    assert!(host.get_free_bytes() >= MIB);
    let mut reservation = Box::pin(waiting.reserve(MIB));
    assert!(poll_once(&mut reservation).is_pending());
    assert!(quiet.try_reserve(0, 1000));
}

#[test]
fn databases_exceed_their_share_only_within_half_of_the_reserve() {
    let host = HostBacklog::new(16 * MIB, 16 * MIB);
    let accounts: [_; 16] = std::array::from_fn(|_| Account::new(host.clone()));
    let share_bytes = host.get_reserve_bytes() / accounts.len();
    let used_bytes = accounts.each_ref().map(|account| {
        while account.try_reserve(0, 1024) {}
        account.get_used_bytes()
    });
    assert_eq!(used_bytes[0], 14 * MIB);
    assert_eq!(used_bytes[1..3], [3 * share_bytes; 2]);
    assert_eq!(used_bytes[4..11], [share_bytes; 7]);
}

#[test]
fn send_queues_of_many_slow_nodes_leave_space_for_a_large_commit() {
    let host = HostBacklog::new(1024 * MIB, 16 * MIB);
    let accounts: Vec<_> = (0..2000).map(|_| Account::new(host.clone())).collect();
    while host.try_charge_queue(MIB / 8, false) {}
    assert!(accounts[0].try_reserve(0, 16 * MIB));
    assert!(host.try_charge_queue(MIB / 8, true));
}

#[test]
fn waiters_are_served_in_order_and_cancellation_frees_their_turn() {
    let host = HostBacklog::new(8 * MIB, 8 * MIB);
    let [holder, first, second, third] = std::array::from_fn(|_| Account::new(host.clone()));
    assert!(holder.try_reserve(0, 6 * MIB));
    let mut large = Box::pin(first.reserve(4 * MIB));
    let mut small = Box::pin(second.reserve(MIB / 2));
    assert!(poll_once(&mut large).is_pending() && poll_once(&mut small).is_pending());
    assert!(!third.try_reserve(0, MIB / 2));
    drop(large);
    assert!(poll_once(&mut small).is_ready());

    let mut served_then_cancelled = Box::pin(first.reserve(4 * MIB));
    assert!(poll_once(&mut served_then_cancelled).is_pending());
    holder.close();
    drop(served_then_cancelled);
    assert_eq!(host.get_free_bytes(), 8 * MIB - MIB / 2);
}

proptest! {
    #![proptest_config(build_seeded_config())]

    #[test]
    fn limits_hold_and_every_byte_returns(
        steps in prop::collection::vec((0..4usize, 0..8u8, 1..300_000usize), 0..200),
    ) {
        let host = HostBacklog::new(MIB, MIB / 2);
        let accounts: [_; 4] = std::array::from_fn(|_| Account::new(host.clone()));
        for (index, action, bytes) in steps {
            let account = &accounts[index];
            let previous_bytes = account.get_used_bytes();
            match action {
                0 => account.trim(),
                1 | 2 => account.release(bytes.min(previous_bytes)),
                _ => {
                    let added_bytes = if account.try_reserve(0, bytes) { bytes } else { 0 };
                    prop_assert_eq!(account.get_used_bytes(), previous_bytes + added_bytes);
                }
            }
            prop_assert!(account.get_used_bytes() <= MIB / 2);
            let used_bytes: usize = accounts.iter().map(Account::get_used_bytes).sum();
            prop_assert!(used_bytes <= MIB - host.get_free_bytes() && host.get_peak_bytes() <= MIB);
        }
        drop(accounts);
        prop_assert_eq!(host.get_free_bytes(), MIB);
    }
}

#[test]
fn commit_of_the_largest_size_is_admitted_beside_quiet_databases() {
    let host = HostBacklog::new(64 * MIB, 16 * MIB);
    let [large, busy, quiet] = std::array::from_fn(|_| Account::new(host.clone()));
    assert!(busy.try_reserve(0, 8 * MIB) && quiet.try_reserve(0, 1000));
    assert!(host.try_charge_queue(1000, true));
    let mut reservation = Box::pin(large.reserve(56 * MIB));
    assert!(poll_once(&mut reservation).is_pending());
    busy.release(8 * MIB);
    assert!(poll_once(&mut reservation).is_ready());
    assert!(quiet.try_reserve(0, 100_000) && host.try_charge_queue(MIB, true));
}

#[test]
fn unused_grants_of_many_databases_leave_the_backlog_free() {
    let host = HostBacklog::new(64 * MIB, 16 * MIB);
    let accounts: Vec<_> = (0..40_000).map(|_| Account::new(host.clone())).collect();
    for account in &accounts {
        assert!(account.try_reserve(0, 1800));
        account.release(1800);
    }
    assert!(64 * MIB - host.get_free_bytes() <= host.get_reserve_bytes() / 2);
}

#[test]
fn databases_do_not_exceed_their_share_ahead_of_a_large_waiter() {
    let host = HostBacklog::new(64 * MIB, 16 * MIB);
    let [large, busy, borrower] = std::array::from_fn(|_| Account::new(host.clone()));
    assert!(busy.try_reserve(0, 8 * MIB));
    let mut reservation = Box::pin(large.reserve(56 * MIB));
    assert!(poll_once(&mut reservation).is_pending());
    let share_bytes = host.get_reserve_bytes() / 3;
    assert!(!borrower.try_reserve(0, share_bytes + 1) && borrower.try_reserve(0, share_bytes));
}

#[test]
fn grants_within_a_share_leave_seven_eighths_to_busy_databases() {
    let host = HostBacklog::new(64 * MIB, 16 * MIB);
    let [large, busy, quiet] = std::array::from_fn(|_| Account::new(host.clone()));
    assert!(quiet.try_reserve(0, MIB) && large.try_reserve(0, 50 * MIB));
    assert!(!busy.try_reserve(0, 6 * MIB + 1) && busy.try_reserve(0, 6 * MIB));
}

#[test]
fn space_of_a_stopped_generation_is_no_progress() {
    let host = HostBacklog::new(8 * MIB, 8 * MIB);
    let [stopped, flushed] = std::array::from_fn(|_| Account::new(host.clone()));
    assert!(stopped.try_reserve(0, MIB) && flushed.try_reserve(0, MIB));
    let mut has_advanced = host.observe_progress();
    stopped.close();
    assert!(!has_advanced());
    flushed.release(MIB);
    assert!(has_advanced() && !has_advanced());
}
