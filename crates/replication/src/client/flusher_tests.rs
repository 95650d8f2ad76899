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

#[test]
fn group_of_acknowledgements_releases_one_burst() {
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
    let options = ClientOptions {
        credit_unit_bytes: 8 << 20,
        max_records_in_flight: 32,
        ..Default::default()
    };
    let (mut window, now) = (Window::new(options), Duration::ZERO);
    let mut flusher = Flusher::new(route, start, &mut window, now);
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
    let incarnations =
        Incarnations { config_epoch: route.get_config_epoch(), slots: [1; SLOT_COUNT] };
    flusher.start_burst();
    for (head, _) in first_window.0 {
        for slot in 0..2 {
            let ack = Ack { nonce: 0, head, incarnations };
            flusher.handle_ack(slot, &ack, &mut window, now, &mut released).unwrap();
        }
        assert_eq!(flusher.get_flushed(), head);
        flusher.send_records(None, &mut window, now, &mut released);
    }
    let released_bytes: usize = released.0.iter().map(|(_, length)| length).sum();
    assert!((BURST_BYTES..2 * BURST_BYTES).contains(&released_bytes), "{released_bytes}");
    assert!(flusher.is_paced);
}
