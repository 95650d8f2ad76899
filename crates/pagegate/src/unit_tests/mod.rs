//! Tests of the parts that need no store. The rest are in `crates/cli/tests/host_api`.

mod tickets;

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use proptest::test_runner::{Config, RngSeed};

pub(crate) fn build_seeded_config() -> Config {
    Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

fn poll_once<F: Future + Unpin>(future: &mut F) -> Poll<F::Output> {
    Pin::new(future).poll(&mut Context::from_waker(Waker::noop()))
}
