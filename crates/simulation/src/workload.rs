//! What the applications on the hosts do.

use std::rc::Rc;

use fastrand::Rng;
use pagegate_protocol::patch::{self, ZERO_PAGE};
use pagegate_protocol::{PAGE_SIZE, SessionId, compute_checksum};
use pagegate_replication::client::OpenMode;

use crate::contents::Contents;
use crate::random::Distributions;
use crate::{Endpoint, SessionState, Simulation};

/// The length of the prefix of a page within which bytes shift.
const SHIFTED_BYTES: usize = 160;
/// The generator polynomial of CRC-32C. Adding it to a page at any offset keeps the checksum.
const CHECKSUM_POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

/// The changes of one commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    /// Changes nothing.
    Empty,
    /// Changes a few bytes of, or shifts bytes in, up to three pages, and creates a page if there is none.
    Small,
    /// Shrinks or grows the file to this many pages. About half of the new pages are holes.
    Resize(u32),
    /// Replaces the file with this many pages of incompressible bytes.
    Fill(u32),
    /// Grows the file by this many pages of incompressible bytes.
    Append(u32),
    /// Changes this page, and keeps its checksum. A second such write restores the page.
    Collide(u32),
}

impl Write {
    /// Returns the contents after this write, and the patch list from `before` to them.
    pub(crate) fn apply(self, before: &Contents, random: &mut Rng) -> (Contents, Vec<u8>) {
        let mut pages = before.pages.clone();
        let change_bytes = |page: &mut Rc<_>, random: &mut Rng| {
            let page: &mut [u8; PAGE_SIZE] = Rc::make_mut(page);
            // Most changes overlap, some restore zeros, and some mark the page as hot.
            let offset_limit = random.draw_item(&[1, 64, 64, PAGE_SIZE]);
            let start = random.usize(..offset_limit);
            let end = PAGE_SIZE.min(start + random.usize(1..40));
            match random.u8(..11) {
                8 => random.fill(&mut page[..SHIFTED_BYTES]),
                // Patches encode these as copies. Two rotations often cancel each other.
                9 => page[..SHIFTED_BYTES].rotate_left(random.draw_item(&[2, 2, 100])),
                10 => page[..SHIFTED_BYTES].rotate_right(random.draw_item(&[2, 2, 100])),
                value @ (0 | 2) => page[start..end].fill(value),
                _ => random.fill(&mut page[start..end]),
            }
        };
        let page_count = match self {
            Self::Empty => pages.len(),
            Self::Small => pages.len().max(1),
            Self::Collide(page_index) => pages.len().max(page_index as usize + 1),
            Self::Append(page_count) => pages.len() + page_count as usize,
            Self::Resize(page_count) | Self::Fill(page_count) => page_count as usize,
        };
        pages.resize_with(page_count, || Rc::new(ZERO_PAGE));
        match self {
            Self::Empty => {}
            Self::Small => (0..random.usize(1..=3))
                .for_each(|_| change_bytes(&mut pages[random.usize(..page_count)], random)),
            Self::Collide(page_index) => {
                let page = Rc::make_mut(&mut pages[page_index as usize]);
                let checksum = compute_checksum(page);
                page[PAGE_SIZE / 2..]
                    .iter_mut()
                    .zip(CHECKSUM_POLYNOMIAL)
                    .for_each(|(byte, mask)| *byte ^= mask);
                assert_eq!(compute_checksum(page), checksum);
            }
            Self::Resize(_) => {
                for page in pages.iter_mut().skip(before.pages.len()) {
                    random.bool().then(|| change_bytes(page, random));
                }
            }
            Self::Fill(count) | Self::Append(count) => {
                for page in &mut pages[page_count - count as usize..] {
                    random.fill(&mut Rc::make_mut(page)[..]);
                }
            }
        }
        let mut patches = Vec::new();
        for (index, page) in pages.iter().enumerate() {
            let base = before.pages.get(index);
            if !base.is_some_and(|base| Rc::ptr_eq(base, page)) {
                patch::encode_difference(index as u32, base.map(Rc::as_ref), page, &mut patches);
            }
        }
        let file_size = match self {
            // SQLite's page size can be below ours.
            Self::Resize(1..) => (page_count * PAGE_SIZE - random.draw_item(&[0, 0, 512])) as u64,
            _ if page_count == before.pages.len() => before.file_size,
            _ => (page_count * PAGE_SIZE) as u64,
        };
        let commit_sequence = before.commit_sequence + 1;
        (
            Contents {
                exists: true,
                commit_sequence,
                file_size,
                pages,
                wake_time: before.wake_time,
            },
            patches,
        )
    }
}

/// A kind of step of the random workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Opens a database, whether or not it has an owner.
    Open(OpenMode),
    Commit,
    /// Enough commits to be merged.
    CommitBurst,
    Resize,
    CommitLarge,
    Read,
    Confirm,
    /// Ends a session at once, as the exit of its process does.
    Close,
    CloseCleanly,
    Export,
    /// One request of a host's prefetch, which the first one starts.
    Prefetch,
    CommitCollision,
    /// With it, some commits change their database's wake time.
    ListDue,
}

impl Action {
    /// The actions of any seed, with their typical weights.
    pub(crate) const WEIGHTS: [(Self, u32); 13] = [
        (Self::Open(OpenMode::ExistingOrCreate), 4),
        (Self::Open(OpenMode::Existing), 4),
        (Self::Open(OpenMode::Import), 1),
        (Self::Open(OpenMode::Delete), 1),
        (Self::Commit, 40),
        (Self::CommitBurst, 1),
        (Self::Resize, 8),
        (Self::CommitLarge, 2),
        (Self::Read, 8),
        (Self::Confirm, 3),
        (Self::Close, 2),
        (Self::CloseCleanly, 2),
        (Self::Export, 2),
    ];
    /// The actions that some seeds add to those.
    pub(crate) const PREFETCH_WEIGHTS: [(Self, u32); 2] =
        [(Self::Prefetch, 40), (Self::CommitCollision, 10)];
    pub(crate) const REPLACEMENT_WEIGHT: (Self, u32) = (Self::Open(OpenMode::Replace), 3);
}

impl Simulation {
    pub(crate) fn run_random_action(&mut self) {
        let host = self.random.usize(..self.hosts.len());
        let database = self.random.usize(..self.names.len());
        let action = self.random.draw_weighted(&self.profile.action_weights);
        let is_paused = |host| self.find_pause(Endpoint::Host(host)).is_some();
        let sessions = self.hosts.iter().flat_map(|host| &host.sessions).copied();
        let sessions: Vec<_> = sessions
            .filter(|id| {
                self.sessions[id].database == database && !is_paused(self.sessions[id].host)
            })
            .collect();
        let is_host_paused = is_paused(host);
        match (action.unwrap_or(Action::Commit), self.random.choice(sessions)) {
            (Action::ListDue, _) => self.check_due_listing(),
            (Action::Open(_) | Action::Export | Action::Prefetch, _) | (_, None)
                if is_host_paused => {}
            (Action::Open(mode), _) => self.start_random_open(host, database, mode),
            (Action::Export, _) => self.start_export(host, database, None),
            (Action::Prefetch, _) => self.send_random_prefetch_request(host, database),
            (_, None) => self.start_random_open(host, database, OpenMode::ExistingOrCreate),
            (Action::Close, Some(id)) => self.close_session(id),
            (action, Some(id)) if self.sessions[&id].state == SessionState::Open => {
                self.run_session_action(id, action);
            }
            _ => {}
        }
    }

    fn start_random_open(&mut self, host: usize, database: usize, mode: OpenMode) {
        let owner = self.oracles[database].get_owner();
        let epoch = (owner.epoch + self.random.u64(..4)).saturating_sub(1);
        let epoch = self.random.draw_chance(self.profile.epoch_probability).then_some(epoch);
        let mut counter_hint = self.now.as_micros() as u64;
        if self.random.draw_chance(self.profile.arbitrary_hint_probability) {
            let hints = [0, owner.counter, self.random.u64(..100), self.random.u64(..), u64::MAX];
            counter_hint = self.random.draw_item(&hints);
        }
        self.start_open_with(host, database, mode, epoch, counter_hint);
    }

    fn run_session_action(&mut self, id: SessionId, action: Action) {
        let (session, max_page_count) = (&self.sessions[&id], self.profile.max_page_count);
        let host = session.host;
        let (write, commit_count) = match action {
            Action::Read => {
                let pages = (0..=session.count_pages()).filter(|_| self.random.bool()).collect();
                let min_flushed = self.random.draw_item(&[0, session.get_committed()]);
                return self.start_read(id, pages, min_flushed);
            }
            Action::CloseCleanly => return self.start_clean_close(id),
            Action::Confirm => return self.start_confirmation(id),
            Action::CommitBurst => (Write::Small, self.random.u32(20..70)),
            Action::Resize => (Write::Resize(self.random.u32(..=max_page_count)), 1),
            Action::CommitCollision => {
                (Write::Collide(self.random.u32(..max_page_count.min(3))), 1)
            }
            Action::CommitLarge => (Write::Fill(self.random.u32(1..=max_page_count)), 1),
            _ if self.random.draw_chance(0.03) => (Write::Empty, 1),
            _ => (Write::Small, self.random.u32(1..3)),
        };
        for _ in 0..commit_count {
            let resizes = commit_count > 2 && self.random.draw_chance(0.05);
            let page_count = self.random.u32(..=max_page_count);
            self.commit_write(id, if resizes { Write::Resize(page_count) } else { write });
        }
        if self.random.draw_chance(0.9) {
            self.flush_commits(host);
        }
    }
}
