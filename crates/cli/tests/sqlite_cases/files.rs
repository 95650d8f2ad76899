//! `import` and `export`, with files as applications and people leave them.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pagegate::rusqlite::Connection;
use pagegate::{Error, Host};

use crate::script::{Contents, read_contents};
use crate::support::TestCluster;
use crate::support::command::format_path;
use crate::support::ledger::{self, Ledger};
use crate::{build_insert_sql, load_contents};

fn create_source(path: &Path, pragmas: &str) -> (Connection, Contents) {
    let connection = Connection::open(path).unwrap();
    let sql = format!(
        "PRAGMA synchronous = OFF; {pragmas}; {} CREATE VIRTUAL TABLE search USING fts5(body);
         INSERT INTO search VALUES ('Grüße, 世界'); DELETE FROM item WHERE id % 4 = 0",
        build_insert_sql(1, 150, 2000, 'é')
    );
    connection.execute_batch(&sql).unwrap();
    let contents = read_contents(&connection).unwrap();
    (connection, contents)
}

/// Asserts that the store has `expected` as `name`, both for an open and for an export.
async fn assert_imported(cluster: &TestCluster, host: &Host, name: &str, expected: &Contents) {
    host.discard_local_state(name);
    assert_eq!(&load_contents(&host.open(name).await.unwrap()).await, expected, "{name}");
    let path = cluster.get_scratch_path("export.db");
    host.export(name, &path).await.unwrap();
    assert_eq!(&read_contents(&Connection::open(path).unwrap()).unwrap(), expected, "{name}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_page_size_encoding_and_journal_mode_imports_its_committed_rows() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let mut encodings = ["UTF-8", "UTF-16le", "UTF-16be"].into_iter().cycle();
    for page_size in (9..=16).map(|shift| 1 << shift) {
        for journal_mode in ["DELETE", "TRUNCATE", "PERSIST", "WAL"] {
            let encoding = encodings.next().unwrap();
            let name = format!("{page_size}-{journal_mode}-{encoding}");
            let pragmas = format!(
                "PRAGMA page_size = {page_size}; PRAGMA encoding = '{encoding}';
                 PRAGMA auto_vacuum = {}; PRAGMA journal_mode = {journal_mode}",
                page_size % 3
            );
            let path = cluster.get_scratch_path(&name);
            let (source, expected) = create_source(&path, &pragmas);
            let spill = build_insert_sql(1, 300, 3000, 'u');
            source.execute_batch(&format!("PRAGMA cache_size = 2; BEGIN; {spill}")).unwrap();
            host.import(&path, &format!("{name}/in-transaction")).await.unwrap();
            drop(source);
            host.import(&path, &format!("{name}/closed")).await.unwrap();
            for state in ["in-transaction", "closed"] {
                assert_imported(&cluster, &host, &format!("{name}/{state}"), &expected).await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn truncated_or_zero_filled_file_is_refused_or_complete() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let path = cluster.get_scratch_path("source.db");
    let expected = create_source(&path, "PRAGMA page_size = 1024").1;
    let bytes = fs::read(&path).unwrap();
    for length in [1, 16, 99, 100, 1023, 1024, bytes.len() / 2, bytes.len() - 1024] {
        // An interrupted download leaves a short file, or a preallocated one with a tail of zeros.
        for padded_length in [length, bytes.len()] {
            let mut damaged = bytes[..length].to_vec();
            damaged.resize(padded_length, 0);
            fs::write(&path, damaged).unwrap();
            let result = host.import(&path, "room").await;
            let is_refused = matches!(result, Err(Error::InvalidFile { .. }));
            assert!(is_refused, "{length} of {padded_length} bytes: {result:?}");
        }
    }
    assert_eq!(host.list("").await.unwrap(), []);
    fs::write(&path, [bytes, vec![0; 5000]].concat()).unwrap();
    host.import(&path, "preallocated").await.unwrap();
    assert_imported(&cluster, &host, "preallocated", &expected).await;

    fs::write(&path, "").unwrap();
    host.import(&path, "empty").await.unwrap();
    let empty = read_contents(&Connection::open_in_memory().unwrap()).unwrap();
    assert_imported(&cluster, &host, "empty", &empty).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn schema_that_needs_an_extension_of_its_application_is_imported() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    for (name, definition) in [
        ("collation", "CREATE TABLE note (body COLLATE localized)"),
        ("function", "CREATE TABLE note (body CHECK (is_valid(body)))"),
        ("module", "CREATE VIRTUAL TABLE note USING vec0(body)"),
        ("tokenizer", "CREATE VIRTUAL TABLE note USING fts5(body, tokenize = icu)"),
    ] {
        let path = cluster.get_scratch_path(name);
        let source = create_source(&path, "PRAGMA journal_mode = WAL").0;
        let create = match name {
            "module" | "tokenizer" => "CREATE VIRTUAL TABLE note USING fts5(body)",
            _ => "CREATE TABLE note (body)",
        };
        let sql = format!(
            "{create}; INSERT INTO note VALUES ('text'); PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET sql = '{definition}' WHERE name = 'note'"
        );
        source.execute_batch(&sql).unwrap();
        host.import(&path, &format!("{name}/open")).await.unwrap();
        drop(source);
        host.import(&path, name).await.unwrap();
        assert_eq!(cluster.run_sql(name, "SELECT count(*) FROM item").await, "113\n");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn odd_file_names_are_plain_paths() {
    let cluster = TestCluster::start().await;
    let host = cluster.connect_host().await;
    let source_path = cluster.get_scratch_path("source.db");
    let (_source, expected) = create_source(&source_path, "PRAGMA journal_mode = WAL");
    let long_name = [b'n'; 251];
    let file_names: [&[u8]; 7] = [
        b"file:a?mode=memory#%41",
        b":memory:",
        b"-r",
        b"it's \"new\"\n ",
        b"caf\xe9",
        b"a-wal",
        &long_name,
    ];
    for (index, file_name) in file_names.into_iter().enumerate() {
        let (name, file_name) = (index.to_string(), OsStr::from_bytes(file_name));
        let path = cluster.get_scratch_path(file_name);
        let wal_path =
            cluster.get_scratch_path(OsStr::from_bytes(&[file_name.as_bytes(), b"-wal"].concat()));
        fs::copy(&source_path, &path).unwrap();
        fs::copy(cluster.get_scratch_path("source.db-wal"), &wal_path).unwrap();
        host.import(&path, &name).await.unwrap();
        fs::remove_file(wal_path).unwrap();
        host.export(&name, &path).await.unwrap();
        host.import(&path, &format!("{name}/again")).await.unwrap();
        assert_imported(&cluster, &host, &format!("{name}/again"), &expected).await;
    }
    let link_path = cluster.get_scratch_path("link.db");
    std::os::unix::fs::symlink(&source_path, &link_path).unwrap();
    host.import(&link_path, "link").await.unwrap();
    assert_imported(&cluster, &host, "link", &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn other_files_in_a_directory_do_not_become_databases_or_prevent_the_import() {
    let cluster = TestCluster::start().await;
    let directory = cluster.get_scratch_path("rooms");
    fs::create_dir_all(directory.join(".git")).unwrap();
    let (_source, expected) = create_source(&directory.join("a b.db"), "PRAGMA journal_mode = WAL");
    drop(create_source(&directory.join("no-extension"), "PRAGMA page_size = 512"));
    fs::write(directory.join("empty.db"), "").unwrap();
    for (file_name, contents) in [
        (".DS_Store", "Bud1"),
        ("._a b.db", "\0\x05\x16\x07"),
        (".gitkeep", ""),
        (".git/HEAD", "ref"),
    ] {
        fs::write(directory.join(file_name), contents).unwrap();
    }
    let import = cluster.build_command(&["import", format_path(&directory), "first"]).run().await;
    assert!(import.status.success() && import.stderr.contains(".DS_Store"), "{import:?}");

    for file_name in [&b"LOCK"[..], b"caf\xe9.txt", b"Icon\r"] {
        fs::write(directory.join(OsStr::from_bytes(file_name)), "").unwrap();
    }
    let import = cluster.build_command(&["import", format_path(&directory), "second"]);
    assert_eq!(import.expect_failure("3 of 6").await, "imported 3 databases\n");
    let names = cluster.build_command(&["list"]).expect_success().await;
    let expected_names =
        ["first", "second"].map(|p| format!("{p}/a b\n{p}/empty\n{p}/no-extension\n"));
    assert_eq!(names, expected_names.concat());
    assert_imported(&cluster, &cluster.connect_host().await, "second/a b", &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn export_during_writes_is_a_prefix_with_every_resolved_ticket() {
    let cluster = TestCluster::start().await;
    let mut room = Ledger::create(&cluster.connect_host().await, "room").await;
    let (exporter, path) = (cluster.connect_host().await, cluster.get_scratch_path("export.db"));
    let (durable_count, export_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let write = async {
        while export_count.load(Relaxed) < 10 || room.commit_count < 1500 {
            room.commit_durably(20).await;
            durable_count.store(room.commit_count, Relaxed);
        }
    };
    let mut exports = Vec::new();
    let export = async {
        loop {
            let min_count = durable_count.load(Relaxed);
            exporter.export("room", &path).await.unwrap();
            let contents = ledger::read_contents(&Connection::open(&path).unwrap()).unwrap();
            exports.push((contents, min_count));
            export_count.fetch_add(1, Relaxed);
        }
    };
    tokio::select! { () = write => {}, () = export => {} }
    for (contents, min_count) in exports.iter().step_by(exports.len() / 10) {
        ledger::assert_prefix("room", contents, *min_count..=room.commit_count);
    }
    cluster.verify_prefix("room", room.get_exact_count()).await;
}
