//! The wire protocol: one message of each variant, and its stored encoding. A change of an encoding
//! in a released version needs a new `WireVersion`.
//!
//! `UPDATE_WIRE_EXAMPLE=1 cargo test -p pagegate-protocol --test wire_format` rewrites the stored file.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagegate_protocol::access::{AccessTable, HostIdentity};
use pagegate_protocol::admin::{
    AdminReply, AdminRequest, Fault, FoundingRequest, Latency, NodeStatus, ShardCondition,
};
use pagegate_protocol::founding::{
    DirectoryContents, Founding, StandbyReason, StandbyReport, StoredState,
};
use pagegate_protocol::*;

/// The version, then one message on each line: its variant, and its bytes in hexadecimal.
const STORED_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wire-version-3.txt");

const GENERATION: Generation = Generation { epoch: 1, counter: 2, nonce: 3 };
const POSITION: Position = Position { index: 4, hash: 5 };
const HEAD: Head = Head { generation: GENERATION, position: POSITION };
const INCARNATIONS: Incarnations = Incarnations { config_epoch: 6, slots: [7, 8, 9, 10] };
const CONFIG: ShardConfig = ShardConfig {
    epoch: 11,
    members: [NodeId(12), NodeId(13), NodeId(14)],
    join_epochs: [1, 2, 3],
    replacement: Some(Replacement {
        leaving: NodeId(12),
        joining: NodeId(15),
        join_epoch: 10,
        phase: ReplacementPhase::Joint,
    }),
    history: ShardHistory { number: 4, token: 5, base_token: 6 },
};
const CLUSTER_ID: ClusterId = ClusterId([7; 16]);
const STORED_SHARD: StoredShard =
    StoredShard { history: Some(CONFIG.history), state: MemberState::GivenUp, has_records: true };
/// Page 1: a copy of 3 bytes from offset 4 to offset 2, and the byte 9 at offset 7.
const PATCHES: Bytes = Bytes::from_static(&[12, 0, 0, 0, 0, 7, 1, 2, 3, 4, 7, 1, 9]);

fn build_name() -> DatabaseName {
    "room".parse().unwrap()
}

fn build_record(kind: RecordKind) -> Record {
    Record::seal(GENERATION, POSITION, kind, 16, 8192, PATCHES)
}

fn build_copy_request() -> CopyRequest {
    let (database, rank, position) = (build_name().to_id(), HEAD.get_rank(), HEAD.position);
    CopyRequest { database, rank, position, since_index: 22, first_page: Some(47) }
}

fn build_log_summary() -> LogSummary {
    let database = build_name().to_id();
    LogSummary { database, promised: GENERATION, head: HEAD, file_size: 30, durable_index: 31 }
}

fn build_map() -> Arc<ClusterMap> {
    let nodes = vec![NodeInfo { id: NodeId(12), address: "a:1".into(), zone: "z".into() }];
    let draining_nodes = [NodeId(12)].into();
    let mut access = AccessTable::default();
    let (id, namespace) = ("c".parse().unwrap(), "n".parse().unwrap());
    let identity = HostIdentity { id, namespace, is_read_only: true, creation_time_ms: 40 };
    access.add_credential(&identity).unwrap();
    access.revoke_credential(&identity.id, 41).unwrap();
    Arc::new(ClusterMap {
        former_addresses: vec![(NodeId(1), "old:1".to_owned())],
        access: Arc::new(access),
        cluster_id: Some(CLUSTER_ID),
        version: 17,
        nodes,
        draining_nodes,
        shards: vec![CONFIG],
    })
}

fn build_map_difference() -> Arc<MapDifference> {
    let mut map = ClusterMap::clone(&build_map());
    (map.version, map.shards[0].epoch) = (map.version + 1, map.shards[0].epoch + 1);
    Arc::new(MapDifference::from_maps(&build_map(), &map))
}

fn build_requests() -> Vec<Request> {
    let (database, generation, shard) = (build_name().to_id(), GENERATION, ShardId(18));
    let (config_epoch, token, durable_index) = (19, 20, 3);
    let kinds = [
        RecordKind::Batch,
        RecordKind::Chunk,
        RecordKind::Start { name: build_name(), exists: true, format: StartFormat::Version1 },
        RecordKind::new_start(build_name(), true),
        RecordKind::Close,
        RecordKind::WakeBatch(Some(pagegate_protocol::WakeTime::from_unix_ms(42))),
    ];
    let appends = kinds.map(build_record).map(|record| Request::Append {
        database,
        config_epoch,
        record,
        durable_index,
    });
    let reads = [PageSelection::Hot, PageSelection::Listed(vec![21, 300])].map(|selection| {
        Request::Read { database, config_epoch, generation, token, head: POSITION, selection }
    });
    let (min, max) = (Duration::from_millis(15), Duration::from_millis(1040));
    let faults = [
        Fault::Stall(max),
        Fault::SetLatency(Latency { min, max }),
        Fault::DropAcks(max),
        Fault::Disconnect,
        Fault::Partition { hosts: true, nodes: vec![NodeId(12)], duration: max },
        Fault::Clear,
        Fault::StallDisk(max),
    ];
    let admin = [
        AdminRequest::GetStatus,
        AdminRequest::GetUsage { namespace: None, shards: [shard].into() },
        AdminRequest::DeclareIntact,
    ];
    let founding = Founding { map: build_map(), voters: [NodeId(12)].into(), next_node_id: 16 };
    let founding_requests = [
        FoundingRequest::GetReport,
        FoundingRequest::Suspend,
        FoundingRequest::Prepare(CLUSTER_ID),
        FoundingRequest::Publish(founding),
    ];
    let admin = admin.into_iter().chain(founding_requests.map(AdminRequest::Founding));
    let admin = admin.chain(faults.map(AdminRequest::InjectFault));
    let others = [
        Request::Sync { database, config_epoch, generation, sent_index: 23, durable_index },
        Request::Prepare {
            database,
            config_epoch,
            generation,
            only_if_exists: true,
            lease: pagegate_protocol::LeaseMode::Take,
        },
        Request::Confirm { database, config_epoch, generation, token },
        Request::Query { database, config_epoch, token },
        Request::List {
            namespace: 5.try_into().unwrap(),
            shard,
            config_epoch,
            token,
            page: ListPage::First,
            prefix: "room/".into(),
        },
        Request::DecideTail { database },
        Request::Pull { database, token },
        Request::Copy { token, max_bytes: 46, is_paced: true, logs: vec![build_copy_request()] },
        Request::ListDue {
            token,
            request: DueRequest {
                namespace: NamespaceId::MAX,
                now: WakeTime::from_unix_ms(47),
                cursors: vec![DueCursor {
                    shard,
                    after: Some((WakeTime::from_unix_ms(46), database)),
                }],
            },
        },
        Request::Probe { shard, config: CONFIG, token },
        Request::Announce {
            shard,
            config_epoch,
            token,
            incarnation: 24,
            page: Some(SummaryPage::Leaves(
                [3, 200].into_iter().collect(),
                ListPage::After(database),
            )),
        },
        Request::Compare { shard, config_epoch, token, logs: vec![build_log_summary()] },
        Request::PrepareHistory { shard, config_epoch, token },
        Request::GetCredit { sequence: 30 },
        Request::GetMap { known_version: 25 },
        Request::InstallMap(build_map()),
        Request::UpdateMap(build_map_difference()),
        Request::ReportSilentNodes { nodes: vec![NodeId(12)], stalled_shards: vec![ShardId(61)] },
        Request::ReadChanges {
            database,
            config_epoch,
            nonce: 29,
            token,
            request: ChangeRequest {
                since: POSITION,
                adopted_head: Some(POSITION),
                selection: PageSelection::Hot,
            },
        },
        Request::Controller { token, payload: vec![26].into() },
        Request::GetPageDigest { database, token, position: Position { index: 27, hash: 28 } },
    ];
    let admin = admin.map(|request| Request::Admin { token, request });
    appends.into_iter().chain(reads).chain(others).chain(admin).collect()
}

fn build_status() -> NodeStatus {
    let conditions = [
        ShardCondition::WaitingForPeers(vec![NodeId(12)]),
        ShardCondition::WaitingForOperator(vec![NodeId(13)]),
        ShardCondition::CatchingUp(1),
        ShardCondition::NoIntactCopy(2),
        ShardCondition::Syncing,
        ShardCondition::LacksSpace,
    ];
    NodeStatus {
        disk_read_count: 51,
        disk_write_count: 52,
        disk_sync_count: 53,
        read_pause_us: 54,
        longest_read_pause_us: 55,
        process_nonce: 18,
        is_refusing_writes: true,
        silent_peers: vec![(NodeId(20), Duration::from_secs(21))],
        nodes_silent_for_hosts: vec![NodeId(22)],
        shards_stalled_for_hosts: vec![ShardId(62)],
        slow_peers: vec![NodeId(59)],
        loading_database_count: 60,
        wal_wait: Duration::from_millis(1019),
        map_version: 3,
        shard_count: 4,
        incomplete_shards: conditions.map(|condition| (ShardId(5), condition)).into(),
        copied_shards: vec![(ShardId(6), 7)],
        recovering_shards: vec![ShardId(56)],
        partial_copy_bytes: vec![(ShardId(57), 58)],
        is_comparing: true,
        standby: Some(StandbyReason::Excluded(CLUSTER_ID)),
        retired_shard_count: 8,
        database_count: 9,
        wal_bytes: 10,
        checkpoint_count: 11,
        damage_count: 12,
        disk_error: Some("error".into()),
        free_disk_bytes: 13,
        stored_bytes: 21,
        disk_written_bytes: 14,
        wire_bytes: 15,
        cpu_time_us: 16,
        certificate_expiry_s: 17,
    }
}

fn build_standby_report() -> StandbyReport {
    let stored = StoredState {
        map: build_map(),
        shards: [(ShardId(1), STORED_SHARD)].into(),
        nonces: [(ShardId(1), [4, 5, 6, 7])].into(),
        generation_samples: [(ShardId(1), [8, 9].into())].into(),
        fingerprint: 2,
    };
    let (reason, contents) = (StandbyReason::AwaitsUpgrade, DirectoryContents::Stored(stored));
    StandbyReport { reason, contents, initial_map: Some(build_map()), next_node_id: 3 }
}

fn build_replies() -> Vec<Reply> {
    let (nonce, token, incarnations, shard) = (27, 28, INCARNATIONS, ShardId(29));
    let (head, promised, exists, file_size, durable_index) = (HEAD, GENERATION, true, 30, 31);
    let mut state = LogState::default();
    for nonce in [1 << 12, 2 << 12, 3 << 12] {
        let (generation, kind) =
            (Generation { nonce, ..GENERATION }, RecordKind::new_start(build_name(), true));
        state.apply(&Record::seal(generation, state.head.position, kind, 33, 30, Bytes::new()));
    }
    let snapshot = Snapshot { since_index: 34, state: state.clone(), patch_lists: vec![PATCHES] };
    let records = vec![build_record(RecordKind::Batch)];
    let (first_page, next_page, patch_lists) = (47, Some(48), vec![PATCHES]);
    let slice =
        SnapshotSlice { since_index: 34, state: state.clone(), first_page, next_page, patch_lists };
    let (slice, database) = (Some(slice.into()), build_name().to_id());
    let piece =
        CopyPiece { database, slice, records: records.clone(), durable_index, is_last: true };
    let part = Transfer { snapshot: Some(snapshot), records, durable_index }.into_parts().remove(0);
    let (logs, next) = (vec![build_log_summary()], Some(build_name().to_id()));
    let summary = ShardSummary {
        incarnations,
        nonces: [42, 43, 44, 45],
        state: MemberState::Lost,
        is_recovered: false,
        digests: vec![(3, u128::MAX - 1)],
        logs,
    };
    let pages = vec![FetchedPage { page_index: 35, checksum: 36, bytes: vec![37].into() }];
    let databases = vec![ListedDatabase { name: build_name(), head, exists, file_size }];
    let changes = Changes {
        since: POSITION,
        state: state.clone(),
        patch_lists: vec![PATCHES],
        stale_page_indexes: vec![47],
        pages: pages.clone(),
        checksums: vec![48, 0, 0, 0].into(),
    };
    let state = Box::new(state);
    vec![
        Reply::Changes { nonce, token, changes: Box::new(changes) },
        Reply::Ack { nonce, head: POSITION, incarnations },
        Reply::Gap { nonce, head: POSITION, end_index: Some(49) },
        Reply::Credit { sequence: 50, share: 51 },
        Reply::Fenced { nonce, promised },
        Reply::Conflict { nonce, index: 38 },
        Reply::Promise {
            nonce,
            is_promised: true,
            ends_with_chunk: false,
            loss_marker: 46,
            state: state.clone(),
            incarnations,
        },
        Reply::Confirmed { nonce, token, incarnations },
        Reply::Pages { nonce, token, pages },
        Reply::Unavailable { nonce, token, reason: "reason".into() },
        Reply::State { token, state, promised, durable_index, incarnations },
        Reply::Listing { token, databases, next, incarnations },
        Reply::DueListing {
            token,
            pages: vec![DuePage {
                cursor: DueCursor { shard, after: None },
                databases: vec![(WakeTime::from_unix_ms(46), "room".parse().unwrap())],
                has_more: true,
                incarnations,
            }],
        },
        Reply::Transfer { token, part },
        Reply::Probed {
            access_version: 43,
            shard,
            token,
            is_complete: true,
            state: MemberState::Learning,
            incarnations,
            nonces: [42, 43, 44, 45],
        },
        Reply::Summary {
            shard,
            token,
            summary,
            page: Some(SummaryPage::Leaves([3, 200].into_iter().collect(), ListPage::First)),
            next,
        },
        Reply::Compared { shard, token, logs: vec![Some(build_log_summary()), None], incarnations },
        Reply::HistoryPrepared { shard, token, stored: Some(STORED_SHARD) },
        Reply::Admin { token, reply: AdminReply::Running(build_map()) },
        Reply::Admin { token, reply: AdminReply::Standby(Box::new(build_standby_report())) },
        Reply::EarlierConfig { shard, config: CONFIG },
        Reply::MapVersion(39),
        Reply::Map(build_map()),
        Reply::MapDifference(build_map_difference()),
        Reply::Admin { token, reply: AdminReply::Status(Box::new(build_status())) },
        Reply::Admin { token, reply: AdminReply::Done { shard_count: 40 } },
        Reply::Admin { token, reply: AdminReply::Refused("reason".into()) },
        Reply::Controller { token, payload: vec![41].into() },
        Reply::PageDigest {
            token,
            answer: DigestAnswer::Digest { digest: 42, is_confirmed: true },
        },
        Reply::PageDigest { token, answer: DigestAnswer::Damaged },
        Reply::PageDigest { token, answer: DigestAnswer::OtherLog(build_copy_request()) },
        Reply::Copies { token, pieces: vec![piece], is_last: true },
    ]
}

fn format_line(message: &impl std::fmt::Debug, bytes: &[u8]) -> String {
    let variant: String =
        format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect();
    let digits: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
    format!("{variant} {digits}\n")
}

/// Returns the contents of the stored file. Each message must decode to itself.
fn format_messages() -> String {
    let version = WireVersion::CURRENT;
    let mut text = format!("{version}\n");
    for request in build_requests() {
        let mut bytes = Vec::new();
        version.encode_request(&request, &mut bytes);
        assert_eq!(version.decode_request(&mut &bytes[..]).as_ref(), Ok(&request));
        text += &format_line(&request, &bytes);
    }
    for reply in build_replies() {
        let mut bytes = Vec::new();
        version.encode_reply(&reply, &mut bytes);
        assert_eq!(version.decode_reply(&mut &bytes[..]).as_ref(), Ok(&reply));
        text += &format_line(&reply, &bytes);
    }
    let (append, mut short_form) = (&build_requests()[0], Vec::new());
    compact::encode_compact(append, &mut short_form);
    text + &format_line(append, &short_form)
}

#[test]
fn every_message_has_its_stored_encoding() {
    let found = format_messages();
    if std::env::var_os("UPDATE_WIRE_EXAMPLE").is_some() {
        std::fs::write(STORED_PATH, &found).unwrap();
    }
    let expected = std::fs::read_to_string(STORED_PATH).unwrap();
    for (found, expected) in found.lines().zip(expected.lines()) {
        assert_eq!(found, expected, "the encoding has changed; UPDATE_WIRE_EXAMPLE=1 stores it");
    }
    assert_eq!(found.lines().count(), expected.lines().count());
}

#[test]
fn the_stored_patch_has_its_documented_effect() {
    let mut page: Page = std::array::from_fn(|offset| offset as u8);
    patch::iter_patches(&PATCHES).for_each(|patch| patch.apply(&mut page));
    assert_eq!(page[..9], [0, 1, 4, 5, 6, 5, 6, 9, 8]);
}
