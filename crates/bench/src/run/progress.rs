//! Progress on standard error.

use indicatif::{ProgressBar, ProgressStyle};

use crate::metrics::{Window, Windows};

/// The lines that [`print_count`] prints in one phase.
const LINE_COUNT: u64 = 10;

/// Starts a bar that is cleared on drop. Without a terminal, prints one line instead.
pub fn start_phase(name: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:>22} [{bar:32}] {pos}/{len} {elapsed} {msg}");
    let style = style.expect("the template is valid").progress_chars("=> ");
    let progress = ProgressBar::new(length).with_style(style).with_prefix(name);
    if progress.is_hidden() {
        eprintln!("{name}");
    }
    progress.tick();
    progress
}

/// Prints the position of `progress`, if it has just passed another tenth.
pub fn print_count(progress: &ProgressBar) {
    let (count, length) = (progress.position(), progress.length().unwrap_or_default());
    if length > 0 && count * LINE_COUNT % length < LINE_COUNT {
        let (name, elapsed_s) = (progress.prefix(), progress.elapsed().as_secs());
        eprintln!("{name}: {count} of {length} databases after {elapsed_s} s");
    }
}

/// Prints what the hosts have reported so far about `second`, which counts from the warm-up's end.
pub fn print_second(windows: &Windows, second: i64) {
    let window = windows.get(&second).cloned().unwrap_or_default();
    let [p50_ms, p99_ms] = [0.5, 0.99].map(|rank| window.ticket.get_quantile_us(rank) / 1000);
    let Window { durable_count, failed_count, ticket, .. } = window;
    eprintln!(
        "second {second}: {durable_count} durable; {} of its arrivals have ended, {failed_count} \
         failed, p50 {p50_ms} ms, p99 {p99_ms} ms",
        ticket.get_count()
    );
}
