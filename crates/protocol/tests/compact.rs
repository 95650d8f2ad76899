//! The short form of `Append`, and the decoder of acknowledgements.

use bytes::Bytes;
use pagegate_protocol::compact::{Decoded, RequestDecoder, encode_compact};
use pagegate_protocol::patch::{self, ZERO_PAGE};
use pagegate_protocol::{
    Ack, DatabaseId, Generation, Incarnations, Position, Record, RecordKind, Reply, Request,
    WakeTime, codec,
};
use proptest::prelude::*;

fn build_append(nonce: u64) -> Request {
    build_append_of_kind(nonce, RecordKind::Batch)
}

fn build_append_of_kind(nonce: u64, kind: RecordKind) -> Request {
    let mut patches = Vec::new();
    patch::encode_difference(1, Some(&ZERO_PAGE), &[7; 4096], &mut patches);
    let generation = Generation { epoch: 3, counter: 1 << 40, nonce };
    let previous = Position { index: 70_000, hash: 99 };
    let record = Record::seal(generation, previous, kind, 5, 8192, patches.into());
    let database = DatabaseId::from_bytes(u128::from(nonce).to_le_bytes());
    Request::Append { database, config_epoch: 2, record, durable_index: 69_990 }
}

fn encode_short(request: &Request) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_compact(request, &mut bytes);
    bytes
}

fn decode(decoder: &mut RequestDecoder, bytes: Vec<u8>) -> Result<Decoded, codec::DecodeError> {
    let frame = Bytes::from(bytes);
    decoder.decode_next(&frame, &mut &frame[..])
}

#[test]
fn the_short_form_decodes_like_the_full_form_once_the_generation_is_known() {
    [RecordKind::Batch, RecordKind::Chunk].into_iter().for_each(check_short_form);
}

#[test]
fn a_batch_with_a_wake_time_keeps_the_full_form_and_its_hash_covers_the_time() {
    let times = [None, Some(WakeTime::from_unix_ms(0)), Some(WakeTime::from_unix_ms(2))];
    let kinds = times.map(RecordKind::WakeBatch).into_iter().chain([RecordKind::Batch]);
    let mut hashes = std::collections::BTreeSet::new();
    for kind in kinds {
        let request = build_append_of_kind(1, kind.clone());
        assert_eq!(encode_short(&request) == codec::encode(&request), kind != RecordKind::Batch);
        let Request::Append { record, .. } = request else { unreachable!() };
        assert!(hashes.insert(record.hash));
    }
}

fn check_short_form(kind: RecordKind) {
    let (mut decoder, request) = (RequestDecoder::default(), build_append_of_kind(1, kind));
    let (short, full) = (encode_short(&request), codec::encode(&request));
    assert_eq!(full.len() - short.len(), 33);
    assert_eq!(decode(&mut decoder, short.clone()), Ok(Decoded::UnknownGeneration { nonce: 1 }));
    let expected = decode(&mut decoder, full).unwrap();
    assert_eq!(decode(&mut decoder, short), Ok(expected));
}

#[test]
fn a_changed_or_truncated_short_form_is_never_a_valid_record() {
    let (mut decoder, request) = (RequestDecoder::default(), build_append(1));
    decode(&mut decoder, codec::encode(&request)).unwrap();
    let mut short = encode_short(&request);
    assert!(decode(&mut decoder, short[..short.len() - 1].to_vec()).is_err());
    *short.last_mut().unwrap() ^= 1;
    let decoded = decode(&mut decoder, short).unwrap();
    assert!(
        matches!(decoded, Decoded::Request(Request::Append { record, .. }) if !record.is_valid())
    );
}

#[test]
fn a_generation_in_use_is_remembered_and_an_unused_one_forgotten() {
    let mut decoder = RequestDecoder::default();
    let (busy, unused) = (encode_short(&build_append(0)), encode_short(&build_append(1)));
    for nonce in 0..40_000 {
        let (database, generation) =
            (DatabaseId::from_bytes([0; 16]), Generation { nonce, ..Generation::default() });
        let sync = Request::Sync {
            database,
            config_epoch: 0,
            generation,
            sent_index: 0,
            durable_index: 0,
        };
        decode(&mut decoder, codec::encode(&sync)).unwrap();
        if nonce % 1000 == 0 {
            assert!(matches!(decode(&mut decoder, busy.clone()), Ok(Decoded::Request(_))));
        }
    }
    assert_eq!(decode(&mut decoder, unused), Ok(Decoded::UnknownGeneration { nonce: 1 }));
}

#[test]
fn a_connection_comes_to_remember_any_number_of_generations_in_use() {
    let mut decoder = RequestDecoder::default();
    let requests: Vec<_> = (0..100_000).map(build_empty_append).collect();
    let miss_counts = [(); 4].map(|()| {
        let is_missed = |request: &&Request| {
            let decoded = decode(&mut decoder, encode_short(request)).unwrap();
            matches!(decoded, Decoded::UnknownGeneration { .. })
                && decode(&mut decoder, codec::encode(request)).is_ok()
        };
        requests.iter().filter(is_missed).count()
    });
    assert_eq!(miss_counts[3], 0, "{miss_counts:?}");
}

fn build_empty_append(nonce: u64) -> Request {
    let (generation, kind) = (Generation { nonce, ..Generation::default() }, RecordKind::Batch);
    let record = Record::seal(generation, Position::default(), kind, 1, 0, Bytes::new());
    let database = DatabaseId::from_bytes([0; 16]);
    Request::Append { database, config_epoch: 1, record, durable_index: 0 }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_frame_of_short_forms_keeps_integers_of_any_width(
        appends in prop::collection::vec((any::<[u64; 4]>(), any::<u32>(), 0..64_u32), 1..200),
    ) {
        let (mut decoder, mut frame, mut expected) = (RequestDecoder::default(), Vec::new(), Vec::new());
        for (nonce, (integers, config_epoch, shift)) in (0..).zip(appends) {
            let [index, durable_index, commit_sequence, file_size] = integers.map(|it| it >> shift);
            let Request::Append { database, record, .. } = build_append(nonce) else { unreachable!() };
            let previous = Position { index, hash: !index };
            let record = Record::seal(record.generation, previous, record.kind, commit_sequence, file_size, record.patches);
            let request = Request::Append { database, config_epoch, record, durable_index };
            expected.push(decode(&mut decoder, codec::encode(&request)));
            encode_compact(&request, &mut frame);
        }
        let frame = Bytes::from(frame);
        let mut input = &frame[..];
        for expected in expected {
            prop_assert_eq!(decoder.decode_next(&frame, &mut input), expected);
        }
        prop_assert!(input.is_empty());
    }

    #[test]
    fn the_codec_of_acknowledgements_agrees_with_the_generic_one(
        (nonce, index, hash) in any::<(u64, u64, u64)>(),
        (config_epoch, slots) in any::<(u32, [u32; 4])>(),
        shift in 0..32_u32,
        (offset, changed_byte) in (0..80_usize, any::<u8>()),
    ) {
        let head = Position { index: index >> (2 * shift), hash };
        let incarnations = Incarnations { config_epoch: config_epoch >> shift, slots: slots.map(|slot| slot >> shift) };
        let mut bytes = codec::encode(&(Reply::Ack { nonce, head, incarnations }, 0_u8));
        let mut own_bytes = Vec::new();
        Ack { nonce, head, incarnations }.encode_into(&mut own_bytes);
        prop_assert_eq!(&own_bytes, &bytes[..bytes.len() - 1]);
        let is_changed = bytes.get_mut(offset).map(|byte| *byte = changed_byte).is_some();
        let (mut input, mut expected_input) = (&bytes[..], &bytes[..]);
        match Ack::decode_next(&mut input) {
            Some(Ack { nonce, head, incarnations }) => {
                let expected = codec::decode_next(&mut expected_input);
                prop_assert_eq!(Ok(Reply::Ack { nonce, head, incarnations }), expected);
            }
            None => prop_assert!(is_changed),
        }
        prop_assert_eq!(input, expected_input);
    }
}
