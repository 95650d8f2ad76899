//! The two fsyncs of `Directory::replace_file`, whose absence random seeds rarely or never show.

use std::sync::Arc;

use pagegate_simulation::{SimulatedDisk, Termination};
use pagegate_store::Directory;

const OLD_BYTES: [u8; 8192] = [1; 8192];
const NEW_BYTES: [u8; 8192] = [2; 8192];

/// Replaces a file, and loses power after `operation_count` operations or else after the last one.
/// Returns whether the replacement had succeeded.
fn check_power_loss(seed: u64, operation_count: u32) -> bool {
    let disk = SimulatedDisk::new(seed);
    let directory = Directory::new(Arc::new(disk.clone()));
    let file = directory.create("file").unwrap();
    file.write_all_at(&OLD_BYTES, 0).and_then(|()| file.sync()).unwrap();
    directory.sync().unwrap();

    disk.plan_termination(operation_count, Termination::PowerLoss);
    let is_replaced = directory.replace_file("file", &NEW_BYTES).is_ok();
    assert_eq!(disk.take_termination().is_none(), is_replaced);
    disk.clear_faults();
    disk.lose_power_with(0.5);

    let bytes = Directory::new(Arc::new(disk)).read_file("file").unwrap();
    assert!(
        bytes == NEW_BYTES || !is_replaced && bytes == OLD_BYTES,
        "wrong contents: seed {seed}, operation_count {operation_count}, is_replaced {is_replaced}"
    );
    is_replaced
}

#[test]
fn a_power_loss_leaves_the_old_or_the_new_file_and_keeps_a_completed_replacement() {
    for seed in 0..32 {
        let operation_count = (0..100).find(|count| check_power_loss(seed, *count));
        assert!(operation_count.is_some_and(|count| count > 0), "{operation_count:?}");
    }
}
