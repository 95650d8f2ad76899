//! The threads of a host that measure its machine for `--time-table`.

use std::thread;
use std::time::Instant;

use anyhow::Result;
use tokio::runtime::Builder;
use tokio::sync::oneshot;

use super::Host;
use crate::control::Notice;
use crate::monitor::probe::{compute_interval, select_targets, send_probes};
use crate::monitor::usage::report_usage;

impl Host {
    /// Sends [`Notice::Usage`] until the process ends.
    pub(super) fn spawn_usage_reporter(&self) -> Result<()> {
        let (directory, notices) = (self.directory.clone(), self.notices.clone());
        let report = move || {
            let get_pid = || std::process::id().try_into().ok();
            let send_usage = |usage| Ok(notices.send(Notice::Usage(Box::new(usage)))?);
            if let Err(error) = report_usage(&directory, get_pid, send_usage) {
                let _ = notices.send(Notice::Failed(format!("--time-table: {error:#}")));
            }
        };
        Ok(thread::Builder::new().name("bench-usage".to_owned()).spawn(report).map(drop)?)
    }

    /// Sends [`Notice::Probe`] from `start` on, until the returned value is dropped. The probe has a
    /// thread of its own, so that it does not wait behind the actors.
    pub(super) fn spawn_prober(&self, start: Instant) -> Result<oneshot::Sender<()>> {
        let (guard, stop) = oneshot::channel();
        let (nodes, notices) = (&self.setup.nodes, self.notices.clone());
        if nodes.is_empty() {
            return Ok(guard);
        }
        let targets = select_targets(nodes, self.setup.host_index as usize);
        let interval = compute_interval(self.setup.host_count, nodes.len());
        let send_notice = move |probe| drop(notices.send(Notice::Probe(probe)));
        let probe = async move {
            tokio::select! {
                () = send_probes(targets, start, interval, send_notice) => {}
                _ = stop => {}
            }
        };
        let runtime = Builder::new_current_thread().enable_all().build()?;
        thread::Builder::new()
            .name("bench-probe".to_owned())
            .spawn(move || runtime.block_on(probe))?;
        Ok(guard)
    }
}
