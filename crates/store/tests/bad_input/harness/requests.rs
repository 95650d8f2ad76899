//! Requests that decode and carry correct hashes, but that no correct host would send.

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use pagegate_protocol::{
    CopyRequest, DatabaseName, Generation, Head, LeaseMode, ListPage, MAX_FILE_SIZE, PAGE_SIZE,
    PageSelection, Position, Record, RecordKind, Request, ShardId, patch,
};

use super::cluster::{Cluster, build_append, build_read};

/// Sends requests for one database. Every node must keep another one intact, across a restart too.
pub fn check_requests(input: &[u8]) {
    let [reference, target]: [DatabaseName; 2] =
        ["reference", "target"].map(|n| n.parse().unwrap());
    let mut cluster = Cluster::start(Default::default(), 1).unwrap();
    cluster.write_reference_database(&reference);
    cluster.write_reference_database(&target);
    let mut input = Unstructured::new(input);
    for _ in 0..64 {
        if input.is_empty() || run_step(&mut input, &mut cluster, &target).is_err() {
            break;
        }
    }
    cluster.run_checkpoints();
    let mut restarted = Cluster::start(cluster.copy_directories(), 2).unwrap();
    for index in 0..3 {
        cluster.assert_reference_database(index, &reference);
        restarted.assert_reference_database(index, &reference);
    }
}

fn run_step(
    input: &mut Unstructured<'_>,
    cluster: &mut Cluster,
    name: &DatabaseName,
) -> Result<()> {
    match input.int_in_range(0..=9)? {
        0 => cluster.run_checkpoints(),
        1 => cluster.advance_time(Duration::from_millis(700), 1),
        _ => {
            let first_index = input.choose_index(3)?;
            let request = generate_request(input, name, cluster.get_head(first_index, name))?;
            for offset in 0..input.int_in_range(1..=3)? {
                cluster.call_node((first_index + offset) % 3, request.clone());
            }
        }
    }
    Ok(())
}

/// Returns `expected` most of the time, and otherwise a neighbor or an extreme.
fn vary_number(input: &mut Unstructured<'_>, expected: u64) -> Result<u64> {
    let neighbors = [expected.wrapping_sub(2), expected.wrapping_sub(1), expected.wrapping_add(1)];
    Ok(match input.int_in_range(0..=9)? {
        8 => *input.choose(&neighbors)?,
        9 => *input.choose(&[0, 1, u32::MAX.into(), u64::MAX / 2 - 1, u64::MAX])?,
        _ => expected,
    })
}

fn generate_patches(input: &mut Unstructured<'_>) -> Result<Vec<u8>> {
    let mut list = Vec::new();
    for _ in 0..input.int_in_range(0..=4)? {
        let (page_index, byte) = (*input.choose(&[0, 1, 2, 5, 6, 262_143])?, input.arbitrary()?);
        match input.int_in_range(0..=9)? {
            0..=4 => patch::encode_difference(page_index, None, &[byte; PAGE_SIZE], &mut list),
            5 => {
                let base = std::array::from_fn(|offset| (offset * offset / 7) as u8);
                let mut page = base;
                page.rotate_left(byte.into());
                patch::encode_difference(page_index, Some(&base), &page, &mut list);
            }
            6..=7 => {
                let mut page = patch::ZERO_PAGE;
                page[usize::from(byte)] = 1;
                patch::encode_difference(page_index, Some(&patch::ZERO_PAGE), &page, &mut list);
            }
            // A valid patch of 65,536 bytes of empty ranges.
            8 => {
                list.extend([byte & 27, 0, 0, 0, 0, 0x80, 0x80, 4].into_iter().chain([0; 1 << 16]))
            }
            _ => list.extend(input.arbitrary::<[u8; 9]>()?),
        }
    }
    Ok(list)
}

fn generate_request(
    input: &mut Unstructured<'_>,
    name: &DatabaseName,
    head: Head,
) -> Result<Request> {
    let (database, token) = (name.to_id(), 1);
    let counter = vary_number(input, head.generation.counter)?;
    let generation = Generation { counter, ..head.generation };
    let position = Position { index: vary_number(input, head.position.index)?, ..head.position };
    let (head, durable_index) =
        (Head { generation, position }, vary_number(input, position.index)?);
    let config_epoch = vary_number(input, 1)? as u32;
    Ok(match input.int_in_range(0..=11)? {
        0 => Request::Prepare {
            database,
            config_epoch,
            generation,
            only_if_exists: input.arbitrary()?,
            lease: *input.choose(&[LeaseMode::Wait, LeaseMode::Take, LeaseMode::Ignore])?,
        },
        1 => Request::Sync {
            database,
            config_epoch,
            generation,
            sent_index: position.index,
            durable_index,
        },
        2 => Request::List {
            prefix: String::new(),
            namespace: Default::default(),
            shard: ShardId(durable_index as u32),
            config_epoch,
            token,
            page: ListPage::First,
        },
        3 => Request::Query { database, config_epoch, token },
        4 => {
            let head = *input.choose(&[head, Head::default()])?;
            let (durable_index, base_index) = (vary_number(input, 0)?, vary_number(input, 0)?);
            let (rank, position, since_index) = (head.get_rank(), head.position, durable_index);
            let first_page = (base_index > 0).then(|| (base_index - 1) as u32);
            let logs = vec![CopyRequest { database, rank, position, since_index, first_page }];
            match head == Head::default() && base_index == 0 {
                true => Request::Pull { database, token },
                false => {
                    Request::Copy { token, max_bytes: durable_index as u32, is_paced: false, logs }
                }
            }
        }
        5 => build_read(name, head, PageSelection::Hot),
        6 => {
            let pages = vec![vary_number(input, 1)? as u32; *input.choose(&[0, 1, 512, 513])?];
            build_read(name, head, PageSelection::Listed(pages))
        }
        _ => {
            let start = RecordKind::new_start(name.clone(), input.arbitrary()?);
            let kind = input
                .choose(&[RecordKind::Batch, RecordKind::Chunk, RecordKind::Close, start])?
                .clone();
            let file_size = *input.choose(&[0, 1, 4096, 24576, 28672, MAX_FILE_SIZE, u64::MAX])?;
            let (sequence, patches) = (vary_number(input, 9)?, generate_patches(input)?.into());
            let record = Record::seal(generation, position, kind, sequence, file_size, patches);
            build_append(name, record, durable_index.wrapping_add(1))
        }
    })
}
