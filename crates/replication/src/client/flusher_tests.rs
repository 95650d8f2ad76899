use pagegate_protocol::{ClusterMap, DatabaseName, Incarnations, NodeInfo, PAGE_SIZE, patch};

use super::*;
use crate::client::{ClientOptions, Event};

/// The position and the patch length of each record that was sent to node 0.
#[derive(Default)]
struct SentRecords(Vec<(Position, usize)>);

impl ClientOutput for SentRecords {
    fn send(&mut self, nodes: &[NodeId], request: &Request) {
        if let Request::Append { record, .. } = request
            && nodes.contains(&NodeId(0))
        {
            self.0.push((record.get_position(), record.patches.len()));
        }
    }

    fn emit(&mut self, _session: SessionId, _event: Event) {}
}

/// Returns the flusher of a new database on three nodes.
fn create_flusher(window: &mut Window) -> Flusher {
    let build_node = |id| NodeInfo {
        id: NodeId(id),
        address: format!("node-{id}:1"),
        zone: format!("zone-{id}"),
    };
    let map = ClusterMap::build((0..3).map(build_node).collect(), 1).unwrap();
    let name: DatabaseName = "room".parse().unwrap();
    let route = Route::new(&map, name.to_id());
    let kind = RecordKind::new_start(name, true);
    let start = Record::seal(Generation::default(), Position::default(), kind, 0, 0, Bytes::new());
    Flusher::new(route, start, window, Duration::ZERO)
}

fn build_ack(flusher: &Flusher, head: Position) -> Ack {
    let config_epoch = flusher.pending.route.get_config_epoch();
    Ack { nonce: 0, head, incarnations: Incarnations { config_epoch, slots: [1; SLOT_COUNT] } }
}

#[test]
fn group_of_acknowledgements_releases_one_burst() {
    let options = ClientOptions {
        credit_unit_bytes: 8 << 20,
        max_records_in_flight: 32,
        ..Default::default()
    };
    let (mut window, now) = (Window::new(options), Duration::ZERO);
    let mut flusher = create_flusher(&mut window);
    let (page_count, mut patches) = (2048, Vec::new());
    for page_index in 0..page_count {
        patch::encode_difference(page_index, None, &[1; PAGE_SIZE], &mut patches);
    }
    let file_size = u64::from(page_count) * PAGE_SIZE as u64;
    flusher.add_commit(patches.into(), file_size, &window, Duration::ZERO);

    let mut first_window = SentRecords::default();
    while flusher.pending.count_records() < 32 {
        flusher.start_burst();
        flusher.send_records(None, &mut window, now, &mut first_window);
    }

    let mut released = SentRecords::default();
    flusher.start_burst();
    for (head, _) in first_window.0 {
        for slot in 0..2 {
            let ack = build_ack(&flusher, head);
            flusher.handle_ack(slot, &ack, &mut window, now, &mut released).unwrap();
        }
        assert_eq!(flusher.get_flushed(), head);
        flusher.send_records(None, &mut window, now, &mut released);
    }
    let released_bytes: usize = released.0.iter().map(|(_, length)| length).sum();
    assert!((BURST_BYTES..2 * BURST_BYTES).contains(&released_bytes), "{released_bytes}");
    assert!(flusher.is_paced);
}

#[test]
fn waits_for_a_node_that_has_voted_do_not_extend_the_timeout() {
    let (mut window, output) = (Window::new(ClientOptions::default()), &mut SentRecords::default());
    let (mut flusher, timeout) = (create_flusher(&mut window), window.options.durability_timeout);
    let busy_index = flusher.streams[0].connection;
    flusher.send_records(None, &mut window, Duration::ZERO, output);

    // Slots 1 and 2 are silent, with credit left. Slot 0 acknowledges each record after a wait.
    for now in (1..=timeout.as_secs() + 1).map(Duration::from_secs) {
        let ack = build_ack(&flusher, flusher.pending.get_last().0);
        assert_eq!(flusher.handle_ack(0, &ack, &mut window, now, output), Ok(false));
        let credits = &mut window.connections[busy_index].credits;
        credits.charge(TrafficClass::Commit, window.options.max_credit_bytes, now);
        let sequence = credits.start_request(now);
        flusher.add_commit(Vec::new().into(), 0, &window, now);
        flusher.send_records(None, &mut window, now, output);
        assert!(flusher.streams[0].is_waiting_for_credit(&flusher.pending));
        flusher.tick(&mut window, now, output);

        window.connections[busy_index].credits.handle_reply(sequence, 1, now);
        assert!(window.connections[busy_index].pop_turn(now, output).is_some());
        flusher.send_records(Some(0), &mut window, now, output);
        assert_eq!(flusher.has_timed_out(timeout, now), now >= timeout, "at {now:?}");
    }
}

#[test]
fn waits_for_a_node_that_never_votes_at_most_double_the_timeout() {
    let (mut window, output) = (Window::new(ClientOptions::default()), &mut SentRecords::default());
    let (mut flusher, timeout) = (create_flusher(&mut window), window.options.durability_timeout);
    let busy_index = flusher.streams[0].connection;
    flusher.send_records(None, &mut window, Duration::ZERO, output);

    // Slot 0 returns credit for each record after a wait, and refuses the record.
    for now in (1..=2 * timeout.as_secs() + 1).map(Duration::from_secs) {
        let credits = &mut window.connections[busy_index].credits;
        credits.charge(TrafficClass::Commit, window.options.max_credit_bytes, now);
        let sequence = credits.start_request(now);
        flusher.add_commit(Vec::new().into(), 0, &window, now);
        flusher.send_records(None, &mut window, now, output);
        flusher.tick(&mut window, now, output);
        assert_eq!(flusher.has_timed_out(timeout, now), now >= 2 * timeout, "at {now:?}");

        window.connections[busy_index].credits.handle_reply(sequence, 1, now);
        while window.connections[busy_index].pop_turn(now, output).is_some() {}
        flusher.send_records(Some(0), &mut window, now, output);
        flusher.handle_refusal(0);
    }
}

#[test]
fn no_record_of_a_large_commit_keeps_its_memory() {
    let (mut unsealed, mut patches) = (UnsealedCommits::default(), Vec::new());
    (0..100).for_each(|page| patch::encode_difference(page, None, &[1; PAGE_SIZE], &mut patches));
    let (patches, mut records) = (Bytes::from(patches), Vec::new());
    unsealed.add_closed_batch(patches.clone(), 100 * PAGE_SIZE as u64, 1);
    while !unsealed.is_empty() {
        records.push(unsealed.take_record(2 * PAGE_SIZE).1.patches);
    }
    assert!(patches.is_unique() && records.concat() == patches);
}

#[test]
fn small_commits_do_not_give_all_bulk_credit_to_the_queue() {
    const CREDIT_BYTES: usize = 64 << 10;
    let options = ClientOptions { max_credit_bytes: CREDIT_BYTES, ..Default::default() };
    let (mut window, output) = (Window::new(options), &mut SentRecords::default());
    let (pending, now) = (create_flusher(&mut window).pending, Duration::ZERO);
    let (previous, patches) = (pending.get_last().0, vec![0; CREDIT_BYTES].into());
    let chunk = Record::seal(pending.generation, previous, RecordKind::Chunk, 0, 0, patches);
    let (connection, id) = (window.get_connection(NodeId(0)), SessionId::from_nonce(0));
    connection.add_waiter((TrafficClass::Bulk, connection.get_end_position()), id);

    // In each round trip, other databases queue a durable chunk and use all credit for commits.
    let mut turn_count = 0;
    for _ in 0..20 {
        let request = pending.build_append(chunk.clone());
        connection.enqueue(TrafficClass::Bulk, request, output).unwrap();
        connection.record_send(TrafficClass::Commit, CREDIT_BYTES, now, output);
        while connection.pop_turn(now, output).is_some() {
            turn_count += 1;
            connection.record_send(TrafficClass::Bulk, CREDIT_BYTES, now, output);
            connection.add_waiter((TrafficClass::Bulk, Default::default()), id);
        }
        let sequence = connection.credits.start_request(now);
        connection.credits.handle_reply(sequence, 1, now);
    }
    assert_eq!((turn_count, output.0.len()), (10, 10), "the waiter's turns and the queue's chunks");
}
