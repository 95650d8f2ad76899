//! The host for unit tests, which needs no other process.

use std::time::{Duration, Instant};

use pagegate::{
    ActivityMetric, Call, Database, Error, Host, HostConfig, OpenOptions, Outcome, StopReason,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const MIGRATIONS: [&str; 1] = ["CREATE TABLE log (number, padding)"];

async fn open_log(host: &Host, name: &str) -> Database {
    host.open_with(name, OpenOptions::new().create().migrations(&MIGRATIONS)).await.unwrap()
}

fn insert_number(db: &Database, number: u32, padding_bytes: u32) -> Call<usize> {
    let sql = "INSERT INTO log VALUES (?, randomblob(?))";
    db.transaction(move |tx| tx.execute(sql, [number, padding_bytes]))
}

async fn read_numbers(db: &Database) -> Vec<u32> {
    let call: Call<Vec<u32>> = db.transaction(|tx| {
        assert_eq!(
            tx.pragma_query_value(None, "integrity_check", |row| row.get(0)),
            Ok("ok".to_owned())
        );
        tx.prepare("SELECT number FROM log")?.query_map([], |row| row.get(0))?.collect()
    });
    call.durable().await.unwrap()
}

#[tokio::test]
async fn loss_undoes_exactly_the_commits_since_the_pause() {
    let (host, mut random) = (Host::create_in_memory(), StdRng::seed_from_u64(1));
    let (mut db, mut expected) = (open_log(&host, "room").await, Vec::new());
    for round in 0..60 {
        host.pause_flush();
        let mut commits = Vec::new();
        for number in 10 * round..10 * round + random.random_range(1..5) {
            let padding_bytes = [10, 5000, 400_000][random.random_range(0..3)];
            commits.push((number, insert_number(&db, number, padding_bytes).await.unwrap()));
        }
        tokio::time::sleep(Duration::from_millis(random.random_range(0..3))).await;
        assert_eq!(db.flushed() + commits.len() as u64, db.committed());
        if random.random() {
            host.resume_flush();
            db.ticket().await.unwrap();
            expected.extend(commits.iter().map(|(number, _)| number));
            continue;
        }
        host.lose_unflushed();
        assert_eq!(db.get_stop_reason(), Some(StopReason::DurabilityTimeout));
        db = open_log(&host, "room").await;
        for (_, gated) in commits {
            assert_eq!(db.get_outcome(gated.ticket().id()).unwrap(), Outcome::Lost);
        }
        assert_eq!(read_numbers(&db).await, expected);
    }
}

#[tokio::test]
async fn close_fails_behind_an_unobserved_call_that_an_earlier_close_has_rejected() {
    for cause in ["epoch", "other handle", "drain"] {
        for is_observed in [false, true] {
            let host = Host::create_in_memory();
            let settings = |epoch| OpenOptions::new().create().epoch(epoch).migrations(&MIGRATIONS);
            let room = host.acquire("room", settings(1)).await.unwrap();
            match cause {
                "epoch" => drop(host.acquire("room", settings(2)).await.unwrap()),
                "other handle" => room.clone().close().await.unwrap(),
                _ => assert_eq!(host.drain(Duration::from_secs(60)).await, []),
            }
            let call = insert_number(&room, 1, 0);
            if is_observed {
                assert!(matches!(call.await, Err(Error::Stopped(StopReason::Closed))));
                room.close().await.unwrap();
            } else {
                drop(call);
                let result = room.close().await;
                assert!(matches!(result, Err(Error::DiscardedCall(_))), "{cause}: {result:?}");
            }
        }
    }
}

#[tokio::test]
async fn open_during_a_pause_fences_the_held_commits() {
    let host = Host::create_in_memory();
    let old = open_log(&host, "room").await;
    host.pause_flush();
    let held = insert_number(&old, 1, 0).await.unwrap();
    let new = open_log(&host, "room").await;
    host.resume_flush();
    assert!(matches!(held.durable().await, Err(Error::Stopped(StopReason::Fenced(_)))));
    assert_eq!(read_numbers(&new).await, []);
}

#[tokio::test]
async fn every_other_call_of_a_host_works() {
    let host = Host::create_in_memory_with(HostConfig::default()).unwrap();
    let db = open_log(&host, "room").await;
    insert_number(&db, 1, 3 << 20).durable().await.unwrap();
    let prefetch = host.prefetch("room").await.unwrap();
    insert_number(&db, 2, 3 << 20).durable().await.unwrap();
    let db = open_log(&host, "room").await;
    drop(prefetch);
    db.confirm_ownership().await.unwrap();
    assert_eq!(read_numbers(&db).await, [1, 2]);

    let directory = tempfile::tempdir().unwrap();
    host.export("room", directory.path().join("room.db")).await.unwrap();
    host.import(directory.path().join("room.db"), "copy").await.unwrap();
    host.discard_local_state("copy");
    assert_eq!(read_numbers(&open_log(&host, "copy").await).await, [1, 2]);
    host.delete("room").await.unwrap();
    assert!(matches!(host.get_database_status("room").await, Err(Error::NotFound(_))));
    assert_eq!(read_numbers(&open_log(&host, "room").await).await, []);
    assert_eq!(host.list("").await.unwrap().len(), 2);
    assert!(host.render_metrics().contains("pagegate_host_commits"));
    assert_eq!(host.drain(Duration::from_secs(30)).await, []);
}

#[tokio::test]
async fn host_with_many_databases_ranks_its_busiest_open_ones_once_each() {
    let host = Host::create_in_memory();
    let open = async |index| host.open_or_create(&format!("room/{index}")).await.unwrap();
    let mut rooms = futures_util::future::join_all((0..2100).map(open)).await;
    let wait_for_ranking = async |expected: [(&str, u64); 2]| {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let busiest = host.get_busiest_databases(ActivityMetric::Commits, 2);
            if busiest.iter().map(|it| (it.name.as_str(), it.commit_count)).eq(expected) {
                return;
            }
            assert!(Instant::now() < deadline, "{busiest:?}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let mut calls = Vec::new();
    for (index, room) in rooms.iter().enumerate() {
        for version in 1..=[9, 7, 5].get(2099 - index).copied().unwrap_or(1) {
            calls.push(room.transaction(move |tx| tx.pragma_update(None, "user_version", version)));
        }
    }
    for call in calls {
        call.durable().await.unwrap();
    }
    wait_for_ranking([("room/2099", 9), ("room/2098", 7)]).await;
    // The next selection finds each candidate twice.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    rooms.pop().unwrap().close().await.unwrap();
    wait_for_ranking([("room/2098", 7), ("room/2097", 5)]).await;
}
