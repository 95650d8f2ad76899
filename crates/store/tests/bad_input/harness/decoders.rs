//! The decoders of messages and of patches.

use pagegate_protocol::{Page, Reply, Request, TransferAssembler, codec, patch};

/// Decodes `frame` as requests and as replies. What decodes must survive another round trip.
pub fn check_wire(frame: &[u8]) {
    for request in codec::decode_all::<Request>(frame).flatten() {
        assert_eq!(codec::decode_next(&mut &codec::encode(&request)[..]).as_ref(), Ok(&request));
        if let Request::Append { record, .. } = request {
            assert!(!record.is_valid() || patch::is_valid(&record.patches));
        }
    }
    let mut assembler = TransferAssembler::default();
    for reply in codec::decode_all::<Reply>(frame).flatten() {
        assert_eq!(codec::decode_next(&mut &codec::encode(&reply)[..]).as_ref(), Ok(&reply));
        if let Reply::Transfer { part, .. } = reply
            && let Some(transfer) = assembler.add_part(part).filter(|transfer| transfer.is_valid())
        {
            let mut assembler = TransferAssembler::default();
            let parts = transfer.into_parts().into_iter();
            assert_eq!(parts.filter_map(|part| assembler.add_part(part)).count(), 1);
        }
    }
}

/// Applies and merges `list`. If it is valid, the merged list must have the same effect.
pub fn check_patches(list: &[u8]) {
    let merged = patch::merge_list(list, u32::MAX);
    let apply = |list: &[u8], page_index| {
        let mut page: Page = std::array::from_fn(|offset| (offset * offset / 7) as u8);
        let patches = patch::iter_patches(list).filter(|patch| patch.page_index == page_index);
        patches.for_each(|patch| patch.apply(&mut page));
        page
    };
    let is_valid = patch::is_valid(list);
    for page_index in patch::iter_patches(list).take(8).map(|patch| patch.page_index) {
        let (expected, mut replaced) = (apply(list, page_index), Vec::new());
        let patches = patch::iter_patches(&merged).filter(|patch| patch.page_index == page_index);
        patches.for_each(|patch| patch::replace_copies(patch, &expected, &mut replaced));
        let results = [apply(&merged, page_index), apply(&replaced, page_index)];
        assert!(results == [expected; 2] || !is_valid);
    }
    if is_valid {
        assert!(patch::is_valid(&merged));
        assert_eq!(patch::split_lengths(list, 16).iter().sum::<usize>(), list.len());
    }
}
