//! The parts of a transfer.

use pagegate_protocol::{
    Generation, Position, Record, RecordKind, Snapshot, Transfer, TransferAssembler,
    TransferSplitter, codec, patch,
};

fn build_transfer(byte: u8) -> Transfer {
    let mut list = Vec::new();
    (0..200).for_each(|page| patch::encode_difference(page, None, &[byte; 4096], &mut list));
    let snapshot = Snapshot { patch_lists: vec![list.into()], ..Snapshot::default() };
    Transfer { snapshot: Some(snapshot), ..Transfer::default() }
}

#[test]
fn the_parts_of_two_answers_to_one_request_do_not_mix() {
    let (first, second) = (build_transfer(1), build_transfer(2));
    let expected = first.snapshot.clone().unwrap().patch_lists.concat();
    let (mut first, mut second) = (first.into_parts(), second.into_parts());
    assert!(first.len() > 2 && first.len() == second.len());
    let mut assembler = TransferAssembler::default();
    // The answers have the same first part, and differ from the second on.
    assert!(first.drain(..2).all(|part| assembler.add_part(part).is_none()));
    assert!(second.drain(..).all(|part| assembler.add_part(part).is_none()));
    let transfer = first.into_iter().find_map(|part| assembler.add_part(part)).unwrap();
    assert_eq!(transfer.snapshot.unwrap().patch_lists.concat(), expected);
}

#[test]
fn the_records_of_a_large_transfer_leave_in_bounded_slices() {
    let list = build_transfer(1).snapshot.unwrap().patch_lists.remove(0);
    let (mut previous, mut records) = (Position::default(), Vec::new());
    for _ in 0..20 {
        let record =
            Record::seal(Generation::default(), previous, RecordKind::Chunk, 0, 0, list.clone());
        previous = record.get_position();
        records.push(record);
    }
    let expected = Transfer { records, ..Transfer::default() };
    let (mut splitter, mut assembler) =
        (TransferSplitter::new(expected.clone()), TransferAssembler::default());
    let mut transfers = Vec::new();
    while !splitter.is_finished() {
        let parts = splitter.take_parts(Vec::new(), true);
        assert!(codec::encode(&parts).len() < 9 * list.len());
        transfers.extend(parts.into_iter().filter_map(|part| assembler.add_part(part)));
    }
    assert!(transfers == [expected]);
}
