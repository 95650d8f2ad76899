//! Three nodes on one thread, with a perfect network.

use std::sync::Arc;
use std::time::Duration;

use pagegate_protocol::admin::NodeStatus;
use pagegate_protocol::{
    ClusterMap, DatabaseName, Generation, Head, NodeId, NodeInfo, PAGE_SIZE, PageSelection, Record,
    RecordKind, Reply, Request, Role, codec, patch,
};
use pagegate_replication::replica::{ConnectionId, Log};
use pagegate_store::{
    CommitLoop, Destination, Directory, Disk, Files, Identity, Job, JobContext, MemoryDisk, Node,
    OpenError, StorageOptions, recover_node,
};
use pagegate_transport::MAX_FRAME_BYTES;

/// The connection from node i is `ConnectionId(i)`.
const HOST_CONNECTION: ConnectionId = ConnectionId(100);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

pub const GENERATION: Generation = Generation { epoch: 1, counter: 1, nonce: 1 };
pub const PAGE_COUNT: u32 = 6;

pub struct Member {
    pub node: Node,
    pub commit_loop: CommitLoop,
    pub disk: MemoryDisk,
    pub context: JobContext,
    /// The size of the file system. It limits only the free space that the node is told.
    capacity_bytes: u64,
}

pub struct Cluster {
    pub members: Vec<Member>,
    host_replies: Vec<Reply>,
    now: Duration,
    /// Selects the jobs of node 0 that wait in `held_jobs` instead of running.
    pub is_held: fn(&Job) -> bool,
    pub held_jobs: Vec<Job>,
}

/// Recovers node `id` of the three from `directory`.
pub fn recover_member(
    directory: &Directory,
    id: u32,
    options: StorageOptions,
    nonce: u64,
) -> Result<(Node, CommitLoop), OpenError> {
    let describe = |id| NodeInfo { id: NodeId(id), address: String::new(), zone: id.to_string() };
    let map = Arc::new(ClusterMap::build((0..3).map(describe).collect(), 2).unwrap());
    let identity = Identity { authority_id: "test".into(), node: NodeId(id), shard_count: 2 };
    recover_node(directory, identity, map, options, nonce)
}

impl Cluster {
    /// Like [`Self::recover`], and lets the nodes complete their restart.
    pub fn start(directories: [Files; 3], nonce: u64) -> Result<Self, OpenError> {
        let mut cluster = Self::recover(directories, nonce)?;
        cluster.advance_time(Duration::from_millis(300), 4);
        Ok(cluster)
    }

    /// Recovers a node from each of `directories`. `nonce` differs at each start of a directory.
    pub fn recover(directories: [Files; 3], nonce: u64) -> Result<Self, OpenError> {
        Self::recover_with(directories, nonce, StorageOptions::default())
    }

    pub fn recover_with(
        directories: [Files; 3],
        nonce: u64,
        options: StorageOptions,
    ) -> Result<Self, OpenError> {
        let options = StorageOptions { checkpoint_interval: CHECKPOINT_INTERVAL, ..options };
        let mut cluster = Self {
            members: Vec::new(),
            host_replies: Vec::new(),
            now: Duration::ZERO,
            is_held: |_| false,
            held_jobs: Vec::new(),
        };
        for (files, id) in directories.into_iter().zip(0..) {
            let disk = MemoryDisk::new(files);
            let directory = Directory::new(Arc::new(disk.clone()));
            let (mut node, commit_loop) = recover_member(&directory, id, options.clone(), nonce)?;
            for peer in (0..3).filter(|peer| *peer != id) {
                node.handle_link(NodeId(peer), true, cluster.now);
            }
            let context = JobContext::new(directory);
            cluster.members.push(Member {
                node,
                commit_loop,
                disk,
                context,
                capacity_bytes: u64::MAX,
            });
        }
        Ok(cluster)
    }

    pub fn get_status(&self, index: usize) -> NodeStatus {
        self.members[index].node.get_status()
    }

    pub fn count_damaged_copies(&self, index: usize) -> u64 {
        self.members[index].node.count_damaged_copies()
    }

    /// Sets the size of the file system of node `index` so that `free_bytes` are left now.
    pub fn limit_free_bytes(&mut self, index: usize, free_bytes: u64) {
        let member = &mut self.members[index];
        member.capacity_bytes = member.disk.count_bytes() + free_bytes;
    }

    pub fn count_disk_bytes(&self, index: usize) -> u64 {
        self.members[index].disk.count_bytes()
    }

    /// Runs the oldest of `held_jobs` on `disk` instead of the node's own.
    pub fn run_held_job_on(&mut self, disk: Arc<dyn Disk>) {
        let context = JobContext::new(Directory::new(disk));
        let completion = self.held_jobs.remove(0).run(&context, |_, _| ()).unwrap();
        self.members[0].node.complete_job(completion, self.now);
    }

    /// Runs the oldest of `held_jobs` without sleeping. Returns the sleeps that it asked for.
    pub fn run_held_job(&mut self) -> Vec<Duration> {
        let (member, (sender, sleeps)) = (&mut self.members[0], std::sync::mpsc::channel());
        let context = JobContext::new(Directory::new(Arc::new(member.disk.clone())))
            .with_sleep(move |duration| sender.send(duration).unwrap());
        let completion = self.held_jobs.remove(0).run(&context, |_, _| ()).unwrap();
        member.node.complete_job(completion, self.now);
        sleeps.try_iter().collect()
    }

    pub fn copy_directories(&self) -> [Files; 3] {
        [0, 1, 2].map(|index| self.members[index].disk.copy_files())
    }

    pub fn get_log(&self, index: usize, name: &DatabaseName) -> &Log {
        self.members[index].node.get_replica().get_log(name.to_id()).unwrap()
    }

    pub fn get_head(&self, index: usize, name: &DatabaseName) -> Head {
        let log = self.members[index].node.get_replica().get_log(name.to_id());
        log.map(|log| log.get_head()).unwrap_or_default()
    }

    pub fn advance_time(&mut self, interval: Duration, tick_count: usize) {
        for _ in 0..tick_count {
            self.now += interval;
            for Member { node, disk, capacity_bytes, .. } in &mut self.members {
                node.tick(capacity_bytes.saturating_sub(disk.count_bytes()), self.now);
            }
            self.run_until_idle();
        }
    }

    pub fn run_checkpoints(&mut self) {
        self.advance_time(CHECKPOINT_INTERVAL, 1);
    }

    /// Sends a host's `request` to node `index`, and returns the replies.
    pub fn call_node(&mut self, index: usize, mut request: Request) -> Vec<Reply> {
        self.host_replies.clear();
        let is_of_peer = matches!(request, Request::Copy { .. });
        let role = if is_of_peer { Role::Node(NodeId((index as u32 + 1) % 3)) } else { Role::Host };
        if pagegate_protocol::Grant::from_role(role).authorize_request(&mut request).is_ok() {
            self.members[index].node.handle_request(HOST_CONNECTION, role, request, self.now);
        }
        self.run_until_idle();
        std::mem::take(&mut self.host_replies)
    }

    fn run_until_idle(&mut self) {
        while (0..3).fold(false, |has_worked, index| self.run_member(index) | has_worked) {}
    }

    /// Runs one job and one group of node `index`. Returns whether it had either.
    fn run_member(&mut self, index: usize) -> bool {
        let (Member { node, commit_loop, context, .. }, mut frames) =
            (&mut self.members[index], Vec::new());
        let send = |id, reply| frames.push((Destination::Connection(id), codec::encode(&reply)));
        let mut job = node.take_job(self.now);
        let has_job = job.is_some();
        self.held_jobs.extend(job.take_if(|job| index == 0 && (self.is_held)(job)));
        let completion = job.map(|job| job.run(context, send).unwrap());
        completion.into_iter().for_each(|completion| node.complete_job(completion, self.now));
        let has_group = commit_loop.exchange_group(node, self.now);
        if has_group {
            commit_loop.commit_group(|to, frame| frames.push((to, frame))).unwrap();
        }
        for (destination, frame) in frames {
            assert!(frame.len() <= MAX_FRAME_BYTES, "a frame has {} bytes", frame.len());
            self.deliver_frame(NodeId(index as u32), destination, &frame);
        }
        has_job || has_group
    }

    fn deliver_frame(&mut self, sender: NodeId, destination: Destination, frame: &[u8]) {
        let replies = codec::decode_all::<Reply>(frame).map(Result::unwrap);
        match destination {
            Destination::Connection(HOST_CONNECTION) => self.host_replies.extend(replies),
            Destination::Connection(ConnectionId(peer)) => {
                let node = &mut self.members[peer as usize].node;
                replies.for_each(|reply| node.handle_reply(sender, reply, self.now));
            }
            Destination::Peer(peer) => {
                let (node, connection) =
                    (&mut self.members[peer.0 as usize].node, ConnectionId(sender.0.into()));
                for request in codec::decode_all(frame) {
                    node.handle_request(connection, Role::Node(sender), request.unwrap(), self.now);
                }
            }
        }
    }

    /// Appends a record to the log of `name` on every node, and declares the previous one durable.
    pub fn append_record(&mut self, name: &DatabaseName, kind: RecordKind, patches: Vec<u8>) {
        let previous = self.get_head(0, name).position;
        let page_count = if previous.index == 0 { 0 } else { PAGE_COUNT };
        let file_size = u64::from(page_count) * PAGE_SIZE as u64;
        let record =
            Record::seal(GENERATION, previous, kind, previous.index, file_size, patches.into());
        for index in 0..3 {
            self.call_node(index, build_append(name, record.clone(), previous.index));
        }
    }

    /// Creates `name` with two layers and further commits in the WAL.
    pub fn write_reference_database(&mut self, name: &DatabaseName) {
        self.append_record(name, RecordKind::new_start(name.clone(), true), Vec::new());
        for version in 0..=LAST_VERSION {
            let mut patches = Vec::new();
            for page_index in 0..PAGE_COUNT {
                let base = version.checked_sub(1).map(|version| build_page(page_index, version));
                let page = build_page(page_index, version);
                patch::encode_difference(page_index, base.as_ref(), &page, &mut patches);
            }
            self.append_record(name, RecordKind::Batch, patches);
            if version == 1 || version == 3 {
                self.run_checkpoints();
            }
        }
    }

    /// Asserts that node `index` serves the last version of the reference database.
    pub fn assert_reference_database(&mut self, index: usize, name: &DatabaseName) {
        let selection = PageSelection::Listed((0..PAGE_COUNT).collect());
        let head = self.get_head(2, name);
        let replies = self.call_node(index, build_read(name, head, selection));
        let [Reply::Pages { pages, .. }] = &replies[..] else { panic!("{replies:?}") };
        let expected =
            (0..PAGE_COUNT).map(|page_index| build_page(page_index, LAST_VERSION).to_vec());
        assert!(pages.iter().map(|page| page.bytes.to_vec()).eq(expected));
    }
}

const LAST_VERSION: usize = 6;

fn build_page(page_index: u32, version: usize) -> [u8; PAGE_SIZE] {
    let mut page = patch::ZERO_PAGE;
    page[..(version + 1) * 9].fill(page_index as u8 + 1);
    // These bytes shift in each version, so that the patches have copies.
    (1000..1200).for_each(|offset| page[offset + 2 * version] = (offset * offset / 7) as u8);
    page
}

pub fn build_append(name: &DatabaseName, record: Record, durable_index: u64) -> Request {
    Request::Append { database: name.to_id(), config_epoch: 1, record, durable_index }
}

pub fn build_read(name: &DatabaseName, head: Head, selection: PageSelection) -> Request {
    let Head { generation, position: head } = head;
    Request::Read { database: name.to_id(), config_epoch: 1, generation, token: 1, head, selection }
}
