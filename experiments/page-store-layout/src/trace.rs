//! Records the patches that SQLite produces for `workloads/peak.toml`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use pagegate_protocol::{PAGE_SIZE, Page, patch};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Zipf};
use rusqlite::Connection;
use rusqlite::types::Value;

const WORKLOAD: &str = include_str!("../../../workloads/peak.toml");
const WAL_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: usize = 24;

pub struct Trace {
    /// The seeded database, as patch lists of about 1 MiB.
    pub seed_lists: Vec<Bytes>,
    pub seed_file_size: u64,
    /// Each commit's patches and file size.
    pub commits: Vec<(Bytes, u64)>,
    /// The pages after the last commit.
    pub final_pages: Vec<Page>,
}

fn draw_value(definition: &toml::Value, sequence: i64, random: &mut StdRng) -> Value {
    let get_bound = |key| definition[key].as_integer().unwrap();
    let draw_integer =
        |random: &mut StdRng| random.random_range(get_bound("min")..=get_bound("max"));
    match definition["kind"].as_str().unwrap() {
        "sequence" => sequence.into(),
        "int" => draw_integer(random).into(),
        "float" => random.random_range(0.0..definition["max"].as_float().unwrap()).into(),
        "zipf" => {
            let exponent = definition["exponent"].as_float().unwrap();
            (Zipf::new(get_bound("max") as f64, exponent).unwrap().sample(random) as i64).into()
        }
        "text" => (0..draw_integer(random))
            .map(|_| random.random_range('a'..='z'))
            .collect::<String>()
            .into(),
        _ => (0..draw_integer(random)).map(|_| random.random()).collect::<Vec<u8>>().into(),
    }
}

fn run_program(
    connection: &Connection,
    program: &toml::Value,
    scale: i64,
    sequence: i64,
    random: &mut StdRng,
) {
    let mut values = vec![(":scale".to_owned(), scale.into()), (":actor".to_owned(), 1.into())];
    for (name, definition) in
        program.get("params").and_then(toml::Value::as_table).into_iter().flatten()
    {
        values.push((format!(":{name}"), draw_value(definition, sequence, random)));
    }
    connection.execute_batch("BEGIN").unwrap();
    for sql in program["sql"].as_array().unwrap() {
        let mut statement = connection.prepare_cached(sql.as_str().unwrap()).unwrap();
        for (name, value) in &values {
            if let Some(index) = statement.parameter_index(name).unwrap() {
                statement.raw_bind_parameter(index, value).unwrap();
            }
        }
        statement.raw_execute().unwrap();
    }
    connection.execute_batch("COMMIT").unwrap();
}

/// Seeds `scale` steps of `row_count` rows, which is 1 MiB for 4,000, and records `commit_count` commits.
pub fn record_trace(path: &Path, scale: i64, row_count: u32, commit_count: usize) -> Trace {
    let text = WORKLOAD
        .replace("* 4000", &format!("* {row_count}"))
        .replace("3999", &(row_count - 1).to_string());
    let (workload, random) =
        (text.parse::<toml::Table>().unwrap(), &mut StdRng::seed_from_u64(scale as u64));
    let connection = Connection::open(path).unwrap();
    connection.execute_batch("PRAGMA synchronous = OFF").unwrap();
    for sql in workload["schema"].as_array().unwrap() {
        connection.execute_batch(sql.as_str().unwrap()).unwrap();
    }
    run_program(&connection, &workload["seed"][0], scale, 0, random);
    (1..=scale)
        .for_each(|step| run_program(&connection, &workload["seed"][1], scale, step, random));
    connection.execute_batch("PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0").unwrap();
    let mut pages: Vec<Page> = fs::read(path).unwrap().as_chunks().0.to_vec();
    let encode_pages = |(list_index, chunk): (usize, &[Page])| {
        let mut list = Vec::new();
        for (offset, page) in chunk.iter().enumerate() {
            patch::encode_difference((list_index * 256 + offset) as u32, None, page, &mut list);
        }
        Bytes::from(list)
    };
    let seed_lists = pages.chunks(256).enumerate().map(encode_pages).collect();
    let seed_file_size = (pages.len() * PAGE_SIZE) as u64;

    let programs = workload["transaction"].as_array().unwrap();
    let repeat = |program: &'_ toml::Value| program["weight"].as_integer().unwrap() as usize;
    let choices: Vec<_> =
        programs.iter().flat_map(|program| std::iter::repeat_n(program, repeat(program))).collect();
    let (mut commits, mut offset) = (Vec::new(), WAL_HEADER_BYTES);
    for sequence in 1..=commit_count {
        let program = choices[random.random_range(0..choices.len())];
        run_program(&connection, program, scale, sequence as i64, random);
        let wal = File::open(format!("{}-wal", path.display())).unwrap();
        let (mut frame, mut list) = ([0; FRAME_HEADER_BYTES + PAGE_SIZE], Vec::new());
        let old_page_count = pages.len();
        while wal.read_exact_at(&mut frame, offset).is_ok() {
            offset += frame.len() as u64;
            let index = u32::from_be_bytes(*frame.first_chunk().unwrap()) as usize - 1;
            let page: &Page = frame.last_chunk().unwrap();
            pages.resize(pages.len().max(index + 1), patch::ZERO_PAGE);
            if index < old_page_count {
                patch::encode_difference(index as u32, Some(&pages[index]), page, &mut list);
            }
            pages[index] = *page;
        }
        for (index, page) in pages.iter().enumerate().skip(old_page_count) {
            patch::encode_difference(index as u32, None, page, &mut list);
        }
        commits.push((list.into(), (pages.len() * PAGE_SIZE) as u64));
        if sequence % 1000 == 0 {
            connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
            offset = WAL_HEADER_BYTES;
        }
    }
    drop(connection);
    fs::remove_file(path).unwrap();
    Trace { seed_lists, seed_file_size, commits, final_pages: pages }
}
