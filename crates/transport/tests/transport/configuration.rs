use std::path::PathBuf;

use pagegate_protocol::Role;
use pagegate_transport::{ClusterConfig, NodeConfig};

use crate::support::TestAuthority;

const NODES: &str = r#"nodes = [
    { id = 0, address = "127.0.0.1:7000", zone = "a" },
    { id = 1, address = "127.0.0.1:7001", zone = "b" },
    { id = 2, address = "127.0.0.1:7002", zone = "c" },
]
"#;
const CLUSTER_KEYS: &str = "format = 1\nca = 'ca.pem'\nhost_credential = 'host.pem'\n";
const NODE_KEYS: &str = "format = 1\nid = 1\nlisten = '127.0.0.1:7001'\ndata_directory = 'data'
ca = 'ca.pem'\ncredential = 'node-1.pem'\n";

fn write_config(authority: &TestAuthority, text: &str) -> PathBuf {
    let path = authority.0.path().join("config.toml");
    std::fs::write(&path, text).unwrap();
    path
}

#[test]
fn minimal_files_get_defaults_and_resolved_paths() {
    let authority = TestAuthority::generate();
    let path = write_config(&authority, &format!("{CLUSTER_KEYS}{NODES}"));
    let cluster = ClusterConfig::from_file(path).unwrap();
    assert_eq!(cluster.build_map().unwrap().shards.len(), 256);
    assert!(cluster.load_connector(Role::Host).is_ok());
    let error = cluster.load_connector(Role::Admin).err().unwrap();
    assert!(error.to_string().contains("no admin credential"));

    let path = write_config(&authority, &format!("{NODE_KEYS}{NODES}"));
    let node = NodeConfig::from_file(path).unwrap();
    assert_eq!(node.data_directory, authority.0.path().join("data"));
    assert!(!node.fault_injection && node.latency.max.is_zero());
    assert!(node.load_acceptor().is_ok() && node.load_connector().is_ok());
    assert_eq!(node.build_map().unwrap(), cluster.build_map().unwrap());
    assert_eq!(node.load_authority_id().unwrap(), cluster.load_authority_id().unwrap());

    let other_authority = TestAuthority::generate();
    let other = NodeConfig { ca: other_authority.get_ca_path(), ..node.clone() };
    assert_ne!(other.load_authority_id().unwrap(), node.load_authority_id().unwrap());
}

#[test]
fn errors_name_the_file_and_the_cause() {
    let authority = TestAuthority::generate();
    let valid_text = format!("{NODE_KEYS}{NODES}");
    for (original, replacement, expected) in [
        ("format = 1", "format = 1\nlatancy = '1ms'", "latancy"),
        ("format = 1", "format = 2\nnew_key = 1", "format is 2"),
        ("format = 1", "format = 1\nlatency = '9ms..1ms'", "minimum above"),
        ("format = 1", "format = 1\nshard_count = 0", "shard_count is 0"),
        ("id = 1\n", "id = 5\n", "id 5 is not listed"),
        ("zone = \"c\"", "zone = \"b\"", "2 distinct zones"),
        ("zone = \"c\"", "zone = \"c\", rack = 1", "rack"),
        (":7002", ":7000", "listed twice"),
        (":7002", "", "not HOST:PORT"),
    ] {
        let path = write_config(&authority, &valid_text.replace(original, replacement));
        let message = NodeConfig::from_file(path).unwrap_err().to_string();
        assert!(message.contains("config.toml") && message.contains(expected), "{message}");
    }
}
