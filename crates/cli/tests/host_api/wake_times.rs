//! Wake times and `list_due`.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::future::join_all;
use pagegate::{Call, Database, DatabaseName, Error, Host};

use crate::support::TestCluster;
use crate::{build_seed_sql, run_durably};

fn build_time(time_s: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(time_s)
}

fn set_wake_time(db: &Database, time_s: Option<u64>) -> Call<()> {
    db.transaction(move |tx| tx.set_wake_time(time_s.map(build_time)))
}

async fn list_names(host: &Host, now: SystemTime) -> Vec<String> {
    host.list_due(.., now).await.unwrap().iter().map(ToString::to_string).collect()
}

async fn assert_wake_time(host: &Host, name: &str, time_s: Option<u64>) {
    let time = build_time(time_s.unwrap_or(1 << 40));
    let is_listed = async |now| list_names(host, now).await.iter().any(|it| it == name);
    let found = [is_listed(time - Duration::from_millis(1)).await, is_listed(time).await];
    assert_eq!(found, [false, time_s.is_some()], "{name} at {time_s:?}");
}

#[tokio::test]
async fn listing_follows_exactly_what_is_committed_to_the_table() {
    let host = Host::create_in_memory();
    let mut db = host.open_or_create("room").await.unwrap();
    set_wake_time(&db, None).durable().await.unwrap();
    assert_eq!(db.committed(), 0);
    set_wake_time(&db, Some(10)).durable().await.unwrap();
    assert_wake_time(&host, "room", Some(10)).await;

    let rolled_back =
        db.transaction(|tx| tx.set_wake_time(build_time(5)).and(tx.execute_batch("x")));
    assert!(rolled_back.durable().await.is_err());
    let call: Call<_> = db.transaction(|tx| {
        tx.set_wake_time(build_time(20))?;
        tx.execute_batch("SAVEPOINT inner")?;
        tx.set_wake_time(None)?;
        tx.execute_batch("ROLLBACK TO inner")?;
        tx.execute_batch(&build_seed_sql(3000))?;
        tx.get_wake_time()
    });
    assert_eq!(call.durable().await.unwrap(), Some(build_time(20)));
    assert_wake_time(&host, "room", Some(20)).await;

    // The second run takes its statement from the cache.
    for time_s in [30, 40] {
        let sql = "UPDATE pagegate_wake_time SET unix_ms = unix_ms + 10000";
        db.transaction(move |tx| tx.execute(sql, [])).durable().await.unwrap();
        assert_wake_time(&host, "room", Some(time_s)).await;
    }
    for (sql, time_s) in [
        ("ALTER TABLE pagegate_wake_time RENAME TO saved", None),
        ("ALTER TABLE saved RENAME TO pagegate_wake_time; VACUUM", Some(40)),
        ("DROP TABLE pagegate_wake_time", None),
    ] {
        db = host.open("room").await.unwrap();
        run_durably(&mut db, sql).await;
        assert_wake_time(&host, "room", time_s).await;
    }

    set_wake_time(&db, Some(50)).durable().await.unwrap();
    host.pause_flush();
    drop(set_wake_time(&db, None).await.unwrap());
    host.lose_unflushed();
    assert_wake_time(&host, "room", Some(50)).await;
}

#[tokio::test]
async fn pending_message_makes_its_sender_due_without_changing_its_own_time() {
    let host = Host::create_in_memory();
    let (db, start_time) = (host.open_or_create("room").await.unwrap(), SystemTime::now());
    let call = db.transaction(|tx| tx.send_to("other", "text").and_then(|()| tx.get_wake_time()));
    assert_eq!(call.durable().await.unwrap(), None);
    assert_eq!(list_names(&host, start_time + Duration::from_secs(9)).await, [""; 0]);
    assert_eq!(list_names(&host, SystemTime::now() + Duration::from_secs(10)).await, ["room"]);
    let other = host.open_or_create("other").await.unwrap();
    let transport =
        |_, delivery| other.receive_messages(delivery, |_, _| Ok::<_, Error>(())).durable();
    let wait_for_delivery = crate::support::wait_until("the outbox is empty", async || {
        list_names(&host, build_time(1 << 40)).await.is_empty()
    });
    tokio::select! {
        reason = db.deliver_messages(transport) => panic!("{reason}"),
        () = wait_for_delivery => {}
    }
}

#[tokio::test]
async fn import_takes_the_time_of_its_file() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let [timed_path, plain_path] =
        ["timed.db", "plain.db"].map(|name| cluster.get_scratch_path(name));
    let mut db = host.open_or_create("room").await.unwrap();
    run_durably(&mut db, &build_seed_sql(1000)).await;
    host.export("room", &plain_path).await.unwrap();
    set_wake_time(&db, Some(10)).durable().await.unwrap();
    host.export("room", &timed_path).await.unwrap();
    host.import(&timed_path, "copy").await.unwrap();
    assert_wake_time(&host, "copy", Some(10)).await;
    host.import(&plain_path, "plain").await.unwrap();
    assert_wake_time(&host, "plain", None).await;
    host.replace(&timed_path, "plain").await.unwrap();
    assert_wake_time(&host, "plain", Some(10)).await;
    host.replace(&plain_path, "copy").await.unwrap();
    assert_wake_time(&host, "copy", None).await;
    host.delete("room").await.unwrap();
    drop(host.open_or_create("room").await.unwrap());
    assert_wake_time(&host, "room", None).await;
}

#[tokio::test]
async fn closed_rooms_are_listed_by_time_and_key_after_a_restart_and_without_one_node() {
    let mut cluster = TestCluster::start().await;
    let host = cluster.connect_host_with(|it| it.open_timeout = Duration::from_secs(60)).await;
    let create_room = async |time_s: u64| {
        let db = host.open_or_create(&format!("room/{time_s}")).await.unwrap();
        // A burst is merged, and its last time counts.
        let calls = [Some(1), None, Some(time_s)].map(|time_s| set_wake_time(&db, time_s));
        assert!(join_all(calls).await.iter().all(Result::is_ok));
        let name = db.name().clone();
        db.close().await.map(|()| (time_s, name)).unwrap()
    };
    let names: BTreeMap<_, DatabaseName> =
        join_all((1..=300).map(create_room)).await.into_iter().collect();
    let list_expected = |now_s, keys: std::ops::Range<u32>| {
        let due = names.range(..=now_s).map(|(_, name)| name.clone());
        Vec::from_iter(due.filter(|name| keys.contains(&name.to_placement_key())))
    };
    let key = names[&7].to_placement_key();
    for keys in [0..u32::MAX, 0..key, key..u32::MAX, key..key + 1, 0..0] {
        assert_eq!(
            host.list_due(keys.clone(), build_time(200)).await.unwrap(),
            list_expected(200, keys)
        );
    }
    for index in 0..3 {
        cluster.kill_node(index).unwrap();
    }
    let brief_host =
        cluster.connect_host_with(|it| it.open_timeout = Duration::from_millis(300)).await;
    assert!(matches!(brief_host.list_due(.., build_time(200)).await, Err(Error::Unavailable(_))));
    for index in 0..3 {
        cluster.start_node(index).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    cluster.kill_node(1).unwrap();
    assert_eq!(host.list_due(.., build_time(300)).await.unwrap(), list_expected(300, 0..u32::MAX));
}
