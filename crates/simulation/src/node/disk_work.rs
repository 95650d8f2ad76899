//! The events in which a node's commit loop and jobs use its disk.

use std::time::Duration;

use pagegate_protocol::codec;
use pagegate_replication::instrumentation::count_branch;
use pagegate_replication::replica::ConnectionId;
use pagegate_store::{Completion, Destination, Job, JobClass};

use super::StorageNode;
use super::audit::LogMarks;
use crate::costs::DiskLane;
use crate::random::Distributions;
use crate::simulation::Event;
use crate::{Endpoint, Simulation, Termination};

pub(crate) enum DiskWork {
    /// The commit loop's group, with the state of the logs that it makes durable if that is audited.
    CommitGroup(Option<LogMarks>),
    /// The frames of a group or a job whose disk operations have taken their time.
    SendFrames(Vec<(Destination, Vec<u8>)>),
    /// The end of the commit loop's sleep.
    ResumeCommitLoop,
    /// The end of a pause in reading requests.
    RetryRead,
    RunJob(Box<Job>),
    /// A completion, and whether its job is one of the scrub.
    CompleteJob(Box<Completion>, bool),
}

impl std::fmt::Debug for DiskWork {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::CommitGroup(marks) => write!(formatter, "CommitGroup({marks:?})"),
            Self::SendFrames(frames) => write!(formatter, "SendFrames({})", frames.len()),
            Self::ResumeCommitLoop => formatter.write_str("ResumeCommitLoop"),
            Self::RetryRead => formatter.write_str("RetryRead"),
            Self::RunJob(job) => job.fmt(formatter),
            Self::CompleteJob(completion, _) => completion.fmt(formatter),
        }
    }
}

impl StorageNode {
    /// Returns whether the node has yet to take a frame that it has read from `connection`.
    pub fn has_paused_reading(&self, connection: ConnectionId) -> bool {
        self.process.as_ref().is_some_and(|process| process.unread_frames.contains_key(&connection))
    }
}

impl Simulation {
    pub(crate) fn run_disk_work(&mut self, node: usize, start_count: u64, work: DiskWork) {
        let state = &self.nodes[node];
        if state.start_count != start_count || !state.is_running() {
            return;
        }
        let stall_end = match &work {
            DiskWork::CommitGroup(_) => state.wal_stall_end,
            DiskWork::RunJob(job) if job.get_class() == JobClass::Maintenance => {
                state.maintenance_stall_end
            }
            _ => Duration::ZERO,
        };
        let next = match work {
            _ if stall_end > self.now => Some((stall_end - self.now, work)),
            DiskWork::CommitGroup(marks) => self.commit_group(node, marks),
            DiskWork::SendFrames(frames) => {
                self.send_frames(node, frames, Duration::ZERO);
                None
            }
            DiskWork::ResumeCommitLoop => {
                self.get_process(node).is_committing = false;
                self.update_node(node, |_, _| ());
                None
            }
            DiskWork::RetryRead => {
                self.get_process(node).is_read_retry_scheduled = false;
                self.update_node(node, |_, _| ());
                None
            }
            DiskWork::RunJob(job) => self.run_job(node, *job),
            DiskWork::CompleteJob(completion, is_scrub) => {
                let process = self.get_process(node);
                process.job_count -= usize::from(!is_scrub);
                process.completed_scrub_count += u64::from(is_scrub);
                self.update_node(node, |core, now| core.complete_job(*completion, now));
                self.explain_late_damage(node);
                if self.draw_audit() {
                    self.check_node_status(node);
                }
                None
            }
        };
        if let Some((delay, work)) = next {
            self.schedule_event(delay, Event::Disk { node, start_count, work });
        }
    }

    fn send_frames(&mut self, node: usize, frames: Vec<(Destination, Vec<u8>)>, delay: Duration) {
        if !delay.is_zero() && !frames.is_empty() {
            let (start_count, work) = (self.nodes[node].start_count, DiskWork::SendFrames(frames));
            return self.schedule_event(delay, Event::Disk { node, start_count, work });
        }
        for (destination, frame) in frames {
            match destination {
                Destination::Connection(id) => self.send_replies(node, id, frame),
                Destination::Peer(id) => self.send_requests(Endpoint::Node(node), id, frame),
            }
        }
    }

    fn commit_group(
        &mut self,
        node: usize,
        marks: Option<LogMarks>,
    ) -> Option<(Duration, DiskWork)> {
        let (mut frames, commit_loop) = (Vec::new(), &mut self.get_process(node).commit_loop);
        let result = commit_loop.commit_group(|to, frame| frames.push((to, frame)));
        let is_committed = result.is_ok() && !commit_loop.has_failed_group();
        // A message may promise everything in `marks`, whatever happens to the process afterwards.
        if !is_committed && frames.is_empty() {
            self.get_process(node).retried_marks = marks;
        } else if let Some(marks) = marks {
            self.nodes[node].synced_marks = marks;
        }
        let disk_time = self.charge_disk(node, DiskLane::Wal);
        self.send_frames(node, frames, disk_time);
        if self.handle_termination(node) {
            count_branch("process: ended during a WAL write");
            return None;
        }
        let Ok(interval) = result else {
            self.restart_node_later(node, Termination::Crash);
            return None;
        };
        if is_committed && self.draw_audit() {
            self.check_wal_size(node);
        }
        Some((interval.max(disk_time), DiskWork::ResumeCommitLoop))
    }

    fn run_job(&mut self, node: usize, job: Job) -> Option<(Duration, DiskWork)> {
        let (mut frames, is_scrub, class) = (Vec::new(), job.is_scrub(), job.get_class());
        let send = |id, reply| frames.push((Destination::Connection(id), codec::encode(&reply)));
        let result = job.run(&self.get_process(node).context, send);
        if self.handle_termination(node) {
            count_branch("process: ended during a job");
            return None;
        }
        let Ok(completion) = result else {
            self.restart_node_later(node, Termination::Crash);
            return None;
        };
        let disk_time = self.charge_disk(node, DiskLane::Job(class));
        self.send_frames(node, frames, disk_time);
        let delay = disk_time + self.random.draw_duration(self.profile.max_job_delay);
        Some((delay, DiskWork::CompleteJob(completion.into(), is_scrub)))
    }
}
