use pagegate_protocol::{NodeId, NodeInfo};
use pagegate_transport::ClusterConfig;

use super::{read_config, update_config};

const HEADER: &str = "# Production.\nformat = 1\nca = 'ca.pem'\nhost_credential = 'host.pem'\n";
const HOST_TABLE: &str = "[host]\npage_cache_mib = 1_024 # Half of the memory.\n";
const NODE_TABLES: &str = "[[nodes]]\nid = 0\naddress = 'a:1'\nzone = 'a'\n\
    # Rack 7.\n[[nodes]]\nid = 1\naddress = 'b:1'\nzone = 'b'\n";
const INLINE_NODES: &str =
    "nodes = [{ id = 0, address = 'a:1', zone = 'a' }, { id = 1, address = 'b:1', zone = 'b' }]\n";

#[test]
fn update_changes_the_nodes_and_keeps_the_comments_in_any_layout() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    let update = |config: &mut ClusterConfig| {
        config.nodes.remove(0);
        config.nodes[0].address = "b:2".to_owned();
        config.nodes.push(NodeInfo { id: NodeId(2), address: "c:1".into(), zone: "c".into() });
    };
    for parts in [
        [HEADER, NODE_TABLES, HOST_TABLE],
        [HEADER, HOST_TABLE, NODE_TABLES],
        [HEADER, INLINE_NODES, HOST_TABLE],
    ] {
        std::fs::write(&path, parts.concat()).unwrap();
        let mut expected: ClusterConfig = read_config(&path).unwrap();
        update(&mut expected);
        update_config(&path, update).unwrap();
        assert_eq!(read_config::<ClusterConfig>(&path).unwrap(), expected);
        let text = std::fs::read_to_string(&path).unwrap();
        assert!(text.starts_with(HEADER) && text.contains(HOST_TABLE), "{text}");
        assert_eq!(text.contains("# Rack 7."), parts.contains(&NODE_TABLES), "{text}");
    }
}
