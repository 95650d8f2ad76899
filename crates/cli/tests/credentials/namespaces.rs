//! What a credential can do to the databases of its own namespace, and of any other.

use futures_util::{StreamExt, stream};
use pagegate::Outcome;
use pagegate_protocol::{
    DatabaseId, DatabaseName, Generation, ListPage, LogState, MAX_LISTED_LOG_COUNT, Position,
    Record, RecordKind,
};

use super::*;
use crate::support::ledger::Ledger;

async fn list_names(host: &Host) -> Vec<String> {
    host.list("").await.unwrap().into_iter().map(|info| info.name.to_string()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_name_is_a_separate_database_in_each_namespace() {
    let mut cluster = TestCluster::start().await;
    let paths = [
        cluster.get_config_path(),
        create_credential(&cluster, "a-hosts", &["--namespace", "a"]).await,
        create_credential(&cluster, "b-hosts", &["--namespace", "b"]).await,
    ];
    let (mut hosts, mut ledgers, mut tickets) = (Vec::new(), Vec::new(), Vec::new());
    for (index, path) in paths.iter().enumerate() {
        let host = connect_host(path).await.unwrap();
        ledgers.push(Ledger::create(&host, "room").await);
        Ledger::create(&host, &format!("only-{index}")).await;
        hosts.push(host);
    }
    for (index, ledger) in ledgers.iter_mut().enumerate() {
        let ticket = ledger.commit_next().await.unwrap();
        tickets.push(ticket.id());
        ledger.commit_durably(index + 1).await;
    }
    drop(ledgers);
    // The namespaces are on the disks, and a node that has lost its disk copies them.
    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    std::fs::remove_dir_all(cluster.get_node_directory(0)).unwrap();
    (0..3).for_each(|index| cluster.start_node(index).unwrap());
    cluster.wait_until_ready().await.unwrap();
    cluster.kill_node(1).unwrap();
    for (index, host) in hosts.iter().enumerate() {
        assert_eq!(list_names(host).await, [format!("only-{index}"), "room".to_owned()]);
        let count = index as u64 + 2;
        let database = Ledger::recover(host, "room", count..=count).await.database;
        for (ticket_index, ticket) in tickets.iter().enumerate() {
            let has_survived = database.get_outcome(*ticket).ok() == Some(Outcome::Survived);
            assert_eq!(has_survived, ticket_index == index);
        }
        let other_name = format!("only-{}", (index + 1) % 3);
        assert!(matches!(host.open(&other_name).await, Err(Error::NotFound(_))));
    }
    hosts[1].delete("room").await.unwrap();
    for (namespace, expected) in
        [("default", "only-0\nroom\n"), ("a", "only-1\n"), ("b", "only-2\nroom\n")]
    {
        let listing = cluster.build_command(&["list", "--namespace", namespace]);
        assert_eq!(listing.expect_success().await, expected);
    }
    let read_usages = async |path: &Path| {
        let report = build_command(path, &["status", "--json"]).expect_success().await;
        serde_json::from_str::<serde_json::Value>(&report).unwrap()["namespaces"].take()
    };
    let mut usages = Vec::new();
    for (namespace, host) in ["default", "a", "b"].into_iter().zip(&hosts) {
        let sizes: Vec<_> = host.list("").await.unwrap().iter().map(|it| it.file_size).collect();
        let bytes: u64 = sizes.iter().sum();
        usages.push(
            serde_json::json!({"namespace": namespace, "databases": sizes.len(), "bytes": bytes}),
        );
    }
    assert_eq!(read_usages(&paths[0]).await, serde_json::json!(usages));
    assert_eq!(read_usages(&paths[1]).await, serde_json::json!([usages[1]]));
    let arguments = ["list", "--namespace", "c"];
    cluster.build_command(&arguments).expect_failure("no namespace \"c\"").await;
    let arguments = ["list", "--namespace", "b"];
    build_command(&paths[1], &arguments).expect_failure("no admin credential").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_of_several_pages_has_each_name_of_its_namespace_once() {
    let cluster = TestCluster::start_with(|options| options.shard_count = 1).await;
    let path = create_credential(&cluster, "a-hosts", &["--namespace", "a"]).await;
    let (tenant, default) = (connect_host(&path).await.unwrap(), cluster.connect_host().await);
    let names: Vec<_> = (0..MAX_LISTED_LOG_COUNT + 9).map(|index| format!("{index:05}")).collect();
    let creates = stream::iter(&names).for_each_concurrent(64, async |name| {
        tenant.open_or_create(name).await.unwrap().close().await.unwrap();
    });
    creates.await;
    default.open_or_create("own").await.unwrap();
    assert_eq!(list_names(&tenant).await, names);
    assert_eq!(list_names(&default).await, ["own"]);

    let line = format!("namespace a: {} databases, 0 B\n", names.len());
    support::wait_until("the replica that counts has every database", async || {
        cluster.build_command(&["status"]).expect_success().await.contains(&line)
    })
    .await;

    // Not even a cursor shows that the shard has other databases.
    let mut client = connect_node(&cluster.get_config_path(), 0).await.unwrap();
    let request = build_list_request();
    let reply = call_node(&mut client, &request).await.unwrap();
    assert!(
        matches!(&reply, Reply::Listing { databases, next: None, .. } if databases.len() <= 1),
        "{reply:?}"
    );
}

/// Asks for the databases of namespace 1.
fn build_list_request() -> Request {
    Request::List {
        prefix: String::new(),
        namespace: 1.try_into().unwrap(),
        shard: pagegate_protocol::ShardId(0),
        config_epoch: 1,
        token: 1,
        page: ListPage::First,
    }
}

/// Asks about `database`, and tries to fence it for good. No reply may show a log.
async fn send_requests_for(client: &mut RpcClient, database: DatabaseId, epoch: u64) {
    let (config_epoch, token) = (1, 1);
    let generation = Generation { epoch, counter: 1, nonce: 1 << 20 };
    let reply = call_node(client, &Request::Query { database, config_epoch, token }).await.unwrap();
    assert!(
        matches!(&reply, Reply::State { state, .. } if **state == LogState::default()),
        "{reply:?}"
    );
    let pull = Request::Pull { database, token };
    let reply = call_node(client, &pull).await.unwrap();
    assert!(matches!(reply, Reply::Unavailable { .. }), "{reply:?}");
    let prepare = Request::Prepare {
        database,
        config_epoch,
        generation,
        only_if_exists: false,
        lease: pagegate_protocol::LeaseMode::Wait,
    };
    let reply = call_node(client, &prepare).await.unwrap();
    assert!(
        matches!(&reply, Reply::Promise { state, .. } if **state == LogState::default()),
        "{reply:?}"
    );
    let record =
        Record::seal(generation, Position::default(), RecordKind::Batch, 1, 0, Default::default());
    let append = Request::Append { database, config_epoch, record, durable_index: 0 };
    assert!(matches!(call_node(client, &append).await.unwrap(), Reply::Ack { .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stored_identifier_of_another_namespace_reaches_none_of_its_databases() {
    let cluster = TestCluster::start().await;
    let paths = [
        cluster.get_config_path(),
        create_credential(&cluster, "a-hosts", &["--namespace", "a"]).await,
        create_credential(&cluster, "b-hosts", &["--namespace", "b"]).await,
    ];
    for (owner_number, sender_number) in [(1, 0), (0, 1), (1, 2)] {
        let host = connect_host(&paths[owner_number]).await.unwrap();
        let names = ["open", "deleted", "absent"].map(|it| format!("{it}-{sender_number}"));
        let mut ledger = Ledger::create(&host, &names[0]).await;
        Ledger::create(&host, &names[1]).await;
        host.delete(&names[1]).await.unwrap();
        let namespace = (owner_number as u16).try_into().unwrap();
        let ids = names.each_ref().map(|it| it.parse::<DatabaseName>().unwrap().to_id());
        let mut clients = Vec::new();
        for index in 0..3 {
            clients.push(connect_node(&paths[sender_number], index).await.unwrap());
        }
        // The other replicas would copy a record from the first.
        for (client, id) in clients.iter_mut().zip(ids) {
            send_requests_for(client, id.to_namespace(namespace), u64::MAX - 1).await;
        }
        for (client, database) in
            (0..3).flat_map(|index| ids.map(|id| (index, id.to_namespace(namespace))))
        {
            let generation = Generation { epoch: u64::MAX, counter: 1, nonce: 1 << 20 };
            let request = Request::Prepare {
                database,
                config_epoch: 1,
                generation,
                only_if_exists: false,
                lease: pagegate_protocol::LeaseMode::Wait,
            };
            let reply = call_node(&mut clients[client], &request).await.unwrap();
            assert!(
                matches!(reply, Reply::Promise { is_promised: true, .. } | Reply::Fenced { .. }),
                "{reply:?}"
            );
        }
        ledger.commit_durably(3).await;
        for name in &names[1..] {
            assert_eq!(Ledger::create(&host, name).await.database.generation().epoch, 0);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_record_with_another_name_closes_its_connection() {
    let cluster = TestCluster::start().await;
    let [name, other_name] = ["room", "other"].map(|it| it.parse::<DatabaseName>().unwrap());
    let (generation, kind) =
        (Generation { epoch: 0, counter: 1, nonce: 1 }, RecordKind::new_start(other_name, true));
    let record = Record::seal(generation, Position::default(), kind, 0, 0, Default::default());
    let request =
        Request::Append { database: name.to_id(), config_epoch: 1, record, durable_index: 0 };
    let mut client = connect_node(&cluster.get_config_path(), 0).await.unwrap();
    call_node(&mut client, &request).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_only_credential_lists_and_exports_but_neither_fences_nor_writes() {
    let cluster = TestCluster::start().await;
    let writer_path = create_credential(&cluster, "writer", &["--namespace", "a"]).await;
    let path = create_credential(&cluster, "reader", &["--namespace", "a", "--read-only"]).await;
    let (writer, reader) =
        (connect_host(&writer_path).await.unwrap(), connect_host(&path).await.unwrap());
    let mut ledger = Ledger::create(&writer, "room").await;
    ledger.commit_durably(5).await;

    let file = cluster.get_scratch_path("room.db");
    assert_eq!(list_names(&reader).await, ["room"]);
    reader.export("room", &file).await.unwrap();
    let connection = pagegate::rusqlite::Connection::open(&file).unwrap();
    support::ledger::assert_prefix(
        "room",
        &support::ledger::read_contents(&connection).unwrap(),
        5..=5,
    );
    drop(reader.prefetch("room").await.unwrap());

    let message = "credential \"reader\" is read-only";
    assert_denied(reader.open("room"), message).await;
    assert_denied(reader.open_or_create("new"), message).await;
    assert_denied(reader.delete("room"), message).await;
    assert_denied(reader.import(&file, "copy"), message).await;
    build_command(&path, &["delete", "room"]).expect_failure(message).await;
    build_command(&path, &["import", format_path(&file), "copy"]).expect_failure(message).await;
    let shell = build_command(&path, &["sql", "room"]).with_input("DELETE FROM entries;");
    shell.expect_failure(message).await;
    ledger.commit_durably(1).await;
    assert_eq!(list_names(&writer).await, ["room"]);
}
