//! The progress of a command that transfers databases: a bar on a terminal, and otherwise lines.

use std::fmt::Display;
use std::time::{Duration, Instant};

use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use tokio::task::JoinHandle;

use super::output::print_diagnostic;

const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// The time between two lines, if standard error is no terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    pub past_participle: &'static str,
    bar: ProgressBar,
    task: JoinHandle<()>,
}

impl Progress {
    /// `count_bytes` returns a counter that the transfers raise.
    pub fn start(
        past_participle: &'static str,
        database_count: usize,
        count_bytes: impl Fn() -> u64 + Send + 'static,
    ) -> Self {
        let style =
            ProgressStyle::with_template("{wide_bar} {msg}").expect("the template is valid");
        let bar = ProgressBar::new(database_count as u64).with_style(style);
        let (shown, initial_bytes) = (bar.clone(), count_bytes());
        let task = tokio::spawn(async move {
            let mut line_time = Instant::now();
            loop {
                tokio::time::sleep(REFRESH_INTERVAL).await;
                let bytes = count_bytes() - initial_bytes;
                let message = format!(
                    "{past_participle} {} of {database_count} databases, {}, {}/s",
                    shown.position(),
                    HumanBytes(bytes),
                    HumanBytes((bytes as f64 / shown.elapsed().as_secs_f64()) as u64)
                );
                if shown.is_hidden() && line_time.elapsed() >= LINE_INTERVAL {
                    print_diagnostic(&message);
                    line_time = Instant::now();
                }
                shown.set_message(message);
            }
        });
        Self { past_participle, bar, task }
    }

    pub fn count_database(&self) {
        self.bar.inc(1);
    }

    /// Writes `text` to standard error, above the bar.
    pub fn print_note(&self, text: impl Display) {
        self.bar.suspend(|| print_diagnostic(text));
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.task.abort();
        self.bar.finish_and_clear();
    }
}
