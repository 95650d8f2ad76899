//! Reads of the past, and rollbacks in place.

use std::time::SystemTime;

use pagegate::rusqlite::Connection;

use crate::payments::{Market, ROOM_COUNT, audit_gold};
use crate::support::command::format_path;
use crate::{create_point, list_values, run_command, set_value, start_cluster, toggle_damage};

#[tokio::test(flavor = "multi_thread")]
async fn export_and_shell_read_a_point_and_leave_the_owner_running() {
    let cluster = start_cluster().await;
    set_value(&cluster, "eu/room", "old").await;
    cluster.run_sql("eu/empty", "").await;
    let point = create_point(&cluster).await;
    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    set_value(&cluster, "eu/room", "new").await;
    set_value(&cluster, "eu/later", "new").await;
    create_point(&cluster).await;
    let owner = cluster.connect_host().await.open("eu/room").await.unwrap();

    let path = cluster.get_scratch_path("room.db");
    for (selector, expected) in
        [(point.as_str(), "old"), (&time, "old"), ("latest", "new"), ("0s", "new")]
    {
        run_command(&cluster, &["export", "eu/room", format_path(&path), "--at", selector]).await;
        let value = Connection::open(&path)
            .unwrap()
            .query_row("SELECT x FROM t", [], |row| row.get::<_, String>(0));
        assert_eq!(value.unwrap(), expected, "{selector}");
        let shell = cluster.build_command(&["sql", "eu/room", "--at", selector]);
        assert_eq!(
            shell.with_input("BEGIN; SELECT x FROM t; COMMIT;").expect_success().await.trim_end(),
            expected
        );
    }
    let shell = cluster.build_command(&["sql", "eu/room", "--at", &point]);
    shell.with_input("DELETE FROM t;").expect_failure("read-only").await;
    let export = cluster.build_command(&["export", "eu/later", format_path(&path), "--at", &point]);
    export.expect_failure("did not exist at point").await;
    cluster
        .build_command(&["sql", "eu/room", "--at", &point, "--create"])
        .expect_failure("--create")
        .await;
    let directory = cluster.get_scratch_path("rooms");
    let output =
        run_command(&cluster, &["export", "-r", "eu", format_path(&directory), "--at", &point])
            .await;
    assert_eq!(
        (output.as_str(), directory.read_dir().unwrap().count()),
        ("exported 2 databases", 2)
    );
    owner.confirm_ownership().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_rolls_back_changes_deletes_and_creates_and_its_point_undoes_that() {
    let cluster = start_cluster().await;
    for name in ["eu/changed", "eu/deleted", "europe"] {
        set_value(&cluster, name, "old").await;
    }
    let point = create_point(&cluster).await;
    for name in ["eu/changed", "eu/created", "europe"] {
        set_value(&cluster, name, "new").await;
    }
    run_command(&cluster, &["delete", "eu/deleted"]).await;
    let present = "eu/changed=new eu/created=new europe=new";
    let owner = cluster.connect_host().await.open("eu/changed").await.unwrap();

    let plan =
        run_command(&cluster, &["restore", "eu", "--recursive", "--at", &point, "--dry-run"]).await;
    let actions: Vec<_> = plan
        .lines()
        .map(|line| line.split([' ', ',']).skip(1).take(2).collect::<Vec<_>>().join(" "))
        .collect();
    assert_eq!(actions, ["restore eu/changed", "delete eu/created", "restore eu/deleted"]);
    assert_eq!(list_values(&cluster).await, present);
    owner.confirm_ownership().await.unwrap();

    let undo_point = run_command(&cluster, &["restore", "eu", "--recursive", "--at", &point]).await;
    assert_eq!(list_values(&cluster).await, "eu/changed=old eu/deleted=old europe=new");
    owner.confirm_ownership().await.unwrap_err();

    let path = cluster.get_scratch_path("names");
    std::fs::write(&path, "eu/created\r\n\neu/deleted\neu/changed\n").unwrap();
    run_command(
        &cluster,
        &["restore", "eu/changed", "--names-from", format_path(&path), "--at", &undo_point],
    )
    .await;
    assert_eq!(list_values(&cluster).await, present);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_that_cannot_succeed_fences_nobody() {
    let (cluster, other) = tokio::join!(start_cluster(), start_cluster());
    cluster.run_sql("room", "CREATE TABLE t AS SELECT randomblob(1000000) x;").await;
    let (point, foreign_point) = (create_point(&cluster).await, create_point(&other).await);
    let owner = cluster.connect_host().await.open("room").await.unwrap();
    toggle_damage(&cluster);
    for (arguments, message) in [
        (&["room", "--at", &point][..], "the archive is damaged"),
        (&["room", "--at", &foreign_point], "of another cluster"),
        (&["room", "--at", "1h"], "has no point before"),
        (&["room", "--at", "yesterday"], "is not an identifier"),
        (&["room", "rom", "--at", &point], "\"rom\" does not exist"),
        (&["rom", "--recursive", "--at", &point], "no database name starts with"),
        (&["--names-from", "/dev/null", "--at", &point], "has no names"),
        (&["--at", &point], "required"),
        (&["room"], "--at"),
    ] {
        let output = cluster
            .build_command(&[&["restore"], arguments].concat())
            .expect_failure(message)
            .await;
        assert_eq!(output, "");
        owner.confirm_ownership().await.expect(message);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rooms_that_trade_and_reopen_during_their_restore_keep_their_gold() {
    let cluster = start_cluster().await;
    let market = Market::start(&cluster.connect_host().await).await;
    let audit = async |point: &str| {
        let directory = cluster.get_scratch_path(point);
        run_command(&cluster, &["export", "-r", "market", format_path(&directory), "--at", point])
            .await;
        let (difference, credit_count) = audit_gold(&directory);
        assert_eq!(difference, 0, "at point {point}");
        credit_count
    };
    for _ in 0..3 {
        market.wait_for_payments(50).await;
        let point = create_point(&cluster).await;
        let credit_count = audit(&point).await;
        market.wait_for_payments(300).await;
        let undo_point =
            run_command(&cluster, &["restore", "market", "-r", "--at", &point, "--jobs", "2"])
                .await;
        // Each room's payment in flight may have been credited before the point.
        assert!(audit(&undo_point).await + ROOM_COUNT as u64 >= credit_count + 300);
        market.wait_for_payments(50).await;
        audit(&create_point(&cluster).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_refuses_to_overwrite_commits_that_the_archive_has_damaged() {
    let cluster = start_cluster().await;
    set_value(&cluster, "room", "old").await;
    let point = create_point(&cluster).await;
    let owner = cluster.connect_host().await.open("room").await.unwrap();
    let write = |sql| owner.transaction(move |it| it.execute_batch(sql)).durable();
    write("UPDATE t SET x = randomblob(1000000)").await.unwrap();
    // This record declares the previous one durable, so that no later layer repeats its pages.
    write("CREATE TABLE later (x)").await.unwrap();
    create_point(&cluster).await;
    toggle_damage(&cluster);

    let restore = cluster.build_command(&["restore", "room", "--at", &point]);
    assert_eq!(restore.expect_failure("could not be undone").await, "");
    owner.confirm_ownership().await.unwrap();

    // The command has marked the damage, so the next point has a new copy.
    let undo_point = run_command(&cluster, &["restore", "room", "--at", &point]).await;
    let shell = cluster.build_command(&["sql", "room", "--at", &undo_point]);
    assert_eq!(shell.with_input("SELECT length(x) FROM t;").expect_success().await, "1000000\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_can_be_repeated_after_its_deletes() {
    let cluster = start_cluster().await;
    set_value(&cluster, "eu/changed", "old").await;
    let point = create_point(&cluster).await;
    for arguments in [&["eu/changed", "us/created"][..], &["eu", "us", "--recursive"]] {
        set_value(&cluster, "us/created", "new").await;
        for _ in 0..2 {
            set_value(&cluster, "eu/changed", "new").await;
            run_command(&cluster, &[&["restore", "--at", &point], arguments].concat()).await;
            assert_eq!(list_values(&cluster).await, "eu/changed=old");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recursive_restore_deletes_the_rooms_that_are_created_before_it_stops_the_owners() {
    let cluster = start_cluster().await;
    cluster.run_sql("eu/seller", "CREATE TABLE t AS SELECT randomblob(20000000) x;").await;
    let point = create_point(&cluster).await;
    let host = cluster.connect_host().await;
    let seller = host.open("eu/seller").await.unwrap();
    let create_rooms = async {
        // Each of these rooms has existed while the seller could still pay it.
        let mut names = Vec::new();
        loop {
            let name = format!("eu/buyer-{}", names.len());
            host.open_or_create(&name).await.unwrap();
            if seller.confirm_ownership().await.is_err() {
                return names;
            }
            names.push(name);
        }
    };
    let arguments = ["restore", "eu", "--recursive", "--at", &point];
    let (names, _) = tokio::join!(create_rooms, run_command(&cluster, &arguments));
    let listing = run_command(&cluster, &["list"]).await;
    assert!(!names.is_empty());
    assert!(!listing.lines().any(|name| names.iter().any(|it| it == name)), "{names:?}: {listing}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_fences_nobody_if_the_archive_refuses_writes() {
    let cluster = start_cluster().await;
    set_value(&cluster, "room", "old").await;
    let point = create_point(&cluster).await;
    let owner = cluster.connect_host().await.open("room").await.unwrap();
    let mut clusters = cluster.get_config_path().with_file_name("archive").read_dir().unwrap();
    let probe_path = clusters.next().unwrap().unwrap().path().join("probe");
    std::fs::remove_file(&probe_path).unwrap();
    std::fs::create_dir(&probe_path).unwrap();

    let restore = cluster.build_command(&["restore", "room", "--at", &point]);
    restore.expect_failure("nothing was changed: cannot take a point").await;
    owner.confirm_ownership().await.unwrap();
    cluster.build_command(&["history", "room", "create-point"]).expect_failure("no NAME").await;
}
