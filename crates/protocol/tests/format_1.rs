//! Records and states that format 1 stored decode with their hashes, and encode to the same bytes.

use pagegate_protocol::{Generation, LogState, Outcome, Record, RecordKind, StartFormat, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Written by release 0.1.0.
const BATCH: &str = "0102030000000000000004050000000000000000108040\
                     0d0c00000000070102030407010908237a2f06c333a3";
const START: &str = "010203000000000000000405000000000000000204726f6f6d01108040\
                     0d0c0000000007010203040701095c2c27af6351047f";
const STATE: &str = "01020300000000000000040500000000000000\
                     0104726f6f6d011e21010102030000000000000020";

fn decode<T: Serialize + DeserializeOwned>(text: &str) -> T {
    let parse_byte = |index| u8::from_str_radix(&text[index..index + 2], 16).unwrap();
    let bytes: Vec<u8> = (0..text.len()).step_by(2).map(parse_byte).collect();
    let value = codec::decode_next(&mut &bytes[..]).unwrap();
    assert_eq!(codec::encode(&value), bytes);
    value
}

#[test]
fn records_keep_their_hashes() {
    let (batch, start): (Record, Record) = (decode(BATCH), decode(START));
    assert!(batch.is_valid() && start.is_valid());
    assert_eq!(batch.kind, RecordKind::Batch);
    let name = "room".parse().unwrap();
    assert_eq!(start.kind, RecordKind::Start { name, exists: true, format: StartFormat::Version1 });
}

#[test]
fn a_state_keeps_its_history() {
    let state: LogState = decode(STATE);
    assert_eq!((state.exists, state.file_size, state.commit_sequence), (true, 30, 33));
    let generation = Generation { epoch: 1, counter: 2, nonce: 3 };
    let outcomes = [32, 33].map(|sequence| state.get_outcome(None, generation, sequence));
    assert_eq!(outcomes, [Outcome::Survived, Outcome::Lost]);
}
