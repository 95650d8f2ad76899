use pagegate_protocol::{ClusterMap, DatabaseName, NodeId, NodeInfo, PAGE_SIZE, SessionId, patch};

use super::*;
use crate::client::Event;

/// The position and the patch length of each record that was sent.
#[derive(Default)]
struct SentRecords(Vec<(Position, usize)>);

impl ClientOutput for SentRecords {
    fn send(&mut self, _nodes: &[NodeId], request: &Request) {
        if let Request::Append { record, .. } = request {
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
    let mut flusher = Flusher::new(route, start, Duration::ZERO);
    let options = ClientOptions { bulk_window_bytes: 64 << 20, ..ClientOptions::default() };
    let mut window = Window::new(options);
    let (page_count, mut patches) = (2048, Vec::new());
    for page_index in 0..page_count {
        patch::encode_difference(page_index, None, &[1; PAGE_SIZE], &mut patches);
    }
    let file_size = u64::from(page_count) * PAGE_SIZE as u64;
    flusher.add_commit(patches.into(), file_size, &window, Duration::ZERO);

    let mut first_window = SentRecords::default();
    while flusher.is_window_open(&window) {
        flusher.start_burst();
        flusher.send_records(&mut window, &mut first_window);
    }
    assert!((MAX_WINDOW_BYTES..MAX_WINDOW_BYTES + BURST_BYTES).contains(&window.in_flight_bytes));

    let mut released = SentRecords::default();
    let incarnations =
        Incarnations { config_epoch: route.get_config_epoch(), slots: [1; SLOT_COUNT] };
    flusher.start_burst();
    for (head, _) in first_window.0 {
        for slot in 0..2 {
            flusher.handle_ack(slot, head, incarnations, &mut window, Duration::ZERO).unwrap();
        }
        assert_eq!(flusher.get_flushed(), head);
        flusher.send_records(&mut window, &mut released);
    }
    let released_bytes: usize = released.0.iter().map(|(_, length)| length).sum();
    assert!((BURST_BYTES..2 * BURST_BYTES).contains(&released_bytes), "{released_bytes}");
    assert!(flusher.is_paced);
}
