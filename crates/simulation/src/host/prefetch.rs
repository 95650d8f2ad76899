//! Keeps a copy of a database current as the host library does. After each reply, and after the open
//! that takes the copy, every page of it must have the contents that the owner had written.

use std::collections::BTreeMap;

use pagegate_protocol::{Changes, NodeId, Page, Request, codec, compute_checksum};
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::page_copy::{CopyError, CopyVersion, PageCopy, PageStorage};

use crate::contents::Contents;
use crate::random::Distributions;
use crate::{Endpoint, Simulation};

const FAULTY_BYTE: u8 = 0xa5;

pub(super) struct SimulatedPages {
    pages: BTreeMap<u32, Box<Page>>,
    capacity: usize,
    /// Whatever is written to this page, the storage keeps `FAULTY_BYTE`s, and their checksum.
    faulty_page_index: Option<u32>,
}

impl PageStorage for SimulatedPages {
    fn contains_page(&self, page_index: u32) -> bool {
        self.pages.contains_key(&page_index)
    }

    fn has_checksum(&self, page_index: u32, checksum: u32) -> bool {
        self.pages.get(&page_index).is_some_and(|page| compute_checksum(&page[..]) == checksum)
    }

    fn read_page(&self, page_index: u32, page: &mut Page) -> bool {
        self.pages.get(&page_index).map(|stored| *page = **stored).is_some()
    }

    fn write_pages(&mut self, first_index: u32, pages: &[Page]) -> bool {
        (first_index..).zip(pages).all(|(page_index, page)| {
            let has_space = self.pages.len() < self.capacity;
            let mut page = Box::new(*page);
            if self.faulty_page_index == Some(page_index) {
                page.fill(FAULTY_BYTE);
            }
            assert!(!has_space || self.pages.insert(page_index, page).is_none());
            has_space
        })
    }

    fn remove_page(&mut self, page_index: u32) {
        self.pages.remove(&page_index);
    }

    fn truncate_pages(&mut self, page_count: u32) {
        self.pages.split_off(&page_count);
    }
}

impl SimulatedPages {
    pub fn new_unlimited() -> Self {
        Self { pages: BTreeMap::new(), capacity: usize::MAX, faulty_page_index: None }
    }

    fn check_pages(&self, expected: &Contents, exempt_index: Option<u32>) {
        for (page_index, page) in &self.pages {
            let expected_page = expected.pages.get(*page_index as usize);
            assert!(
                Some(*page_index) == exempt_index || expected_page.is_some_and(|it| **it == **page),
                "stale page: the copy's page {page_index} is not that of {expected:?}"
            );
        }
    }
}

pub(super) struct Prefetch(PageCopy<SimulatedPages>);

impl std::fmt::Debug for Prefetch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_version().fmt(formatter)
    }
}

impl Prefetch {
    pub fn get_version(&self) -> CopyVersion {
        self.0.get_version()
    }

    /// Returns the number of pages that an open keeps.
    pub fn check_opened_pages(self, changes: &Changes, expected: &Contents) -> usize {
        let storage = self.0.into_opened_pages(changes);
        storage.check_pages(expected, None);
        storage.pages.keys().for_each(|_| count_branch("host: prefetched page kept"));
        storage.pages.len()
    }
}

impl Simulation {
    /// Starts a prefetch, unless `host` has one of `database`. Its storage holds `capacity` pages.
    fn start_prefetch(
        &mut self,
        host: usize,
        database: usize,
        capacity: usize,
        faulty_page_index: Option<u32>,
    ) {
        let storage = SimulatedPages { pages: BTreeMap::new(), capacity, faulty_page_index };
        self.hosts[host].prefetches.entry(database).or_insert(Prefetch(PageCopy::new(storage)));
    }

    /// Asks `node` for the changes to the copy that `host` has, and for `page_count` absent pages.
    /// The first call starts the prefetch.
    pub fn send_prefetch_request(
        &mut self,
        host: usize,
        database: usize,
        node: usize,
        page_count: usize,
    ) {
        self.start_prefetch(host, database, usize::MAX, None);
        let (map, id) = (self.get_host_map(host), self.names[database].to_id());
        let config_epoch = map.get_config(map.get_shard(id)).epoch;
        let copy = &self.hosts[host].prefetches[&database].0;
        let request = copy.build_request(copy.iter_absent_pages(0).take(page_count).collect());
        let token = self.hosts[host].allocate_token();
        let request = Request::ReadChanges { database: id, config_epoch, nonce: 0, token, request };
        self.send_requests(Endpoint::Host(host), NodeId(node as u32), codec::encode(&request));
    }

    pub(crate) fn send_random_prefetch_request(&mut self, host: usize, database: usize) {
        let capacity = self.random.draw_item(&[2, usize::MAX, usize::MAX, usize::MAX]);
        let faulty_page_index = self.random.draw_chance(0.1).then(|| self.random.u32(..3));
        self.start_prefetch(host, database, capacity, faulty_page_index);
        let node = self.random.draw_item(&self.get_members(database));
        let page_count = self.random.draw_item(&[0, 2, 512, 512]);
        self.send_prefetch_request(host, database, node, page_count);
    }

    /// Offers any reply to the copy, also a late or a duplicated one.
    pub(super) fn handle_prefetch_reply(&mut self, host: usize, changes: &Changes) {
        let database = self.names.iter().position(|name| Some(name) == changes.state.name.as_ref());
        let Some(database) = database else { return };
        let Some(Prefetch(copy)) = self.hosts[host].prefetches.get_mut(&database) else { return };
        let result = copy.apply_changes(changes);
        assert!(result != Err(CopyError::Malformed), "wrong read: the changes are malformed");
        if result != Err(CopyError::Outdated) {
            count_branch("host: prefetched pages verified");
            let (oracle, storage) = (&mut self.oracles[database], copy.get_storage());
            oracle.mark_durable(copy.get_position());
            storage
                .check_pages(oracle.get_contents(copy.get_position()), storage.faulty_page_index);
        }
    }
}
