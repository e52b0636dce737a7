//! The fragment format, and decoding under loss and corruption.

use std::ops::Range;

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use stripefold_erasure::{BlockLayout, Decoder, EncodedStripe, FragmentBlocks};
use stripefold_protocol::*;

fn create_stripe((data_count, parity_count): (u8, u8), length: u32) -> Stripe {
    Stripe {
        id: StripeId { shard: ShardId(1), session: SessionId(2), sequence: 3 },
        group: PlacementGroupId(0),
        codec: Codec::CauchyReedSolomon,
        data_count,
        parity_count,
        slot_mask: u32::MAX >> (32 - data_count - parity_count),
        rotation: 0,
        length,
    }
}

fn create_data(length: u32) -> Bytes {
    (0..u64::from(length)).map(|index| ((index * index + 7 * index + 3) % 251) as u8).collect()
}

/// The payload of each fragment.
fn encode_payloads(stripe: &Stripe) -> Vec<Vec<u8>> {
    let encoded = EncodedStripe::encode(stripe, create_data(stripe.length)).unwrap();
    (0..stripe.get_fragment_count() as u8)
        .map(|index| encoded.get_payload(index).concat())
        .collect()
}

fn read_blocks(stripe: &Stripe, payload: &[u8], index: u8, blocks: Range<u32>) -> FragmentBlocks {
    let layout = BlockLayout::locate(stripe, blocks.start, blocks.len() as u32).unwrap();
    let response = [&payload[layout.checksums], &payload[layout.data]].concat();
    FragmentBlocks::parse(stripe, index, blocks, response.into()).unwrap()
}

fn create_decoder(
    stripe: &Stripe,
    payloads: &[Vec<u8>],
    indexes: &[u8],
    blocks: Range<u32>,
) -> Decoder {
    let mut decoder = Decoder::new(stripe, blocks.clone());
    for &index in indexes {
        let source = read_blocks(stripe, &payloads[usize::from(index)], index, blocks.clone());
        decoder.add_source(source).unwrap();
    }
    decoder
}

struct KnownAnswer {
    code: (u8, u8),
    length: u32,
    parity_ends: &'static [[u8; 3]],
    last_row: &'static [u32],
}

/// The values come from a bitwise implementation of GF(2^8) modulo 0x11d, with the coefficient
/// `1 / (row XOR column)`, and of CRC-32C. A difference is a change of the on-disk format.
#[test]
fn parity_and_checksums_match_known_answers() {
    let answers = [
        KnownAnswer {
            code: (1, 2),
            length: 3,
            parity_ends: &[[3, 11, 21], [143, 139, 132]],
            last_row: &[0x9eead7f3, 0x6ad401bb, 0xc5d365e3],
        },
        KnownAnswer {
            code: (4, 2),
            length: 11,
            parity_ends: &[[182, 94, 32], [121, 56, 31]],
            last_row: &[0x9ae31945, 0xbaa8422c, 0x3623f7b3, 0xb0e1841f, 0xfd9a8f4c, 0x8ee4f593],
        },
        KnownAnswer {
            code: (4, 2),
            length: 70001,
            parity_ends: &[[95, 155, 189], [25, 96, 5]],
            last_row: &[0xbaa182c2, 0x1ef18ec2, 0xbd0d983e, 0x8f6378f9, 0x17f4e5d8, 0x6d6b9e59],
        },
        KnownAnswer {
            code: (8, 3),
            length: 40000,
            parity_ends: &[[153, 20, 84], [238, 9, 184], [226, 136, 194]],
            last_row: &[
                0x29d35fbc, 0x7883855e, 0xab3fc9b0, 0x2c14a3f9, 0x6580a7cd, 0x46932f34, 0xaf26e423,
                0xf8f621ff, 0x8cccc0dd, 0x1a194557, 0xe598df4f,
            ],
        },
    ];
    for answer in answers {
        let stripe = create_stripe(answer.code, answer.length);
        let payloads = encode_payloads(&stripe);
        let parity = &payloads[usize::from(stripe.data_count)..];
        let ends: Vec<_> = parity.iter().map(|payload| *payload.last_chunk().unwrap()).collect();
        assert_eq!(ends, answer.parity_ends);
        let layout = BlockLayout::locate(&stripe, stripe.get_block_count() - 1, 1).unwrap();
        let expected_row: Vec<_> =
            answer.last_row.iter().flat_map(|sum| sum.to_le_bytes()).collect();
        for payload in &payloads {
            assert_eq!(payload[layout.checksums.clone()], expected_row);
        }
    }
}

#[test]
fn data_fragments_are_slices_of_the_input() {
    let data = create_data(40_000);
    let encoded = EncodedStripe::encode(&create_stripe((4, 2), 40_000), data.clone()).unwrap();
    assert_eq!(encoded.get_payload(3)[1].as_ptr(), data[30_000..].as_ptr());
}

#[test]
fn valid_block_of_a_corrupt_fragment_needs_no_other_source() {
    let stripe = create_stripe((4, 2), 8 * BLOCK_SIZE);
    let mut payloads = encode_payloads(&stripe);
    let mut flip_bit = |index: usize, block| {
        payloads[index][BlockLayout::locate(&stripe, block, 1).unwrap().data.start] ^= 1;
    };
    flip_bit(0, 0);
    (1..4).for_each(|index| flip_bit(index, 1));
    let decoder = create_decoder(&stripe, &payloads, &[0, 1, 2, 3, 4, 5], 0..2);
    assert_eq!(decoder.count_missing_sources(), 1);
    assert_eq!(decoder.decode_data(0).unwrap(), create_data(2 * BLOCK_SIZE));
    assert!(matches!(decoder.decode_data(1), Err(Error::Unavailable(_))));
}

#[test]
fn block_is_invalid_at_any_other_address() {
    // With k = 1, fragments 0 and 1 have the same bytes.
    let stripe = create_stripe((1, 2), 2 * BLOCK_SIZE);
    let block = read_blocks(&stripe, &encode_payloads(&stripe)[0], 0, 0..1);
    let mut payload = block.into_payload().concat();
    payload.copy_within(0..4, 4);
    let verify = |stripe: &Stripe, index, blocks| {
        FragmentBlocks::parse(stripe, index, blocks, payload.clone().into()).unwrap().verify()
    };
    assert_eq!(verify(&stripe, 0, 0..1), Ok(()));
    let other_stripe = Stripe { id: StripeId { sequence: 4, ..stripe.id }, ..stripe };
    assert!(matches!(verify(&other_stripe, 0, 0..1), Err(Error::Corrupt(_))));
    assert!(matches!(verify(&stripe, 1, 0..1), Err(Error::Corrupt(_))));
    assert!(matches!(verify(&stripe, 0, 1..2), Err(Error::Corrupt(_))));
}

#[test]
fn fragments_of_other_content_under_the_same_id_are_invalid() {
    let stripe =
        Stripe { codec: Codec::ContentBound { digest: [0; 4] }, ..create_stripe((2, 2), 9000) };
    let [encoded, other] = [create_data(9000), vec![9; 9000].into()]
        .map(|data| EncodedStripe::encode(&stripe, data).unwrap());
    let stripe = encoded.get_stripe();
    // Computed by this code. A difference is a change of the on-disk format.
    assert_eq!(stripe.codec, Codec::ContentBound { digest: [140, 56, 96, 191] });
    let list_payloads = |source: &EncodedStripe| {
        (0..4).map(|index| source.get_payload(index).concat()).collect::<Vec<_>>()
    };
    let payloads = list_payloads(&encoded);
    let restored = create_decoder(&stripe, &payloads, &[1, 3], 0..2).decode_fragment(0).unwrap();
    assert_eq!(restored.into_payload().concat(), payloads[0]);
    let payloads = list_payloads(&other);
    assert!(read_blocks(&stripe, &payloads[0], 0, 0..2).verify().is_err());
    assert!(create_decoder(&stripe, &payloads, &[0, 1, 2, 3], 0..2).decode_data(0).is_err());
}

#[test]
fn invalid_parameters_are_errors() {
    let stripe = create_stripe((4, 2), 40_000);
    let payload = Bytes::from(encode_payloads(&stripe).remove(0));
    assert!(EncodedStripe::encode(&stripe, create_data(1)).is_err());
    assert!(BlockLayout::locate_all(&Stripe { data_count: 0, ..stripe }).is_err());
    for (first_block, block_count) in [(0, 0), (3, 1), (u32::MAX, 2)] {
        assert!(BlockLayout::locate(&stripe, first_block, block_count).is_err());
    }
    assert!(FragmentBlocks::parse_whole(&stripe, 6, payload.clone()).is_err());
    assert!(FragmentBlocks::parse_whole(&stripe, 0, payload.slice(1..)).is_err());
    let mut decoder = Decoder::new(&stripe, 0..1);
    assert!(decoder.add_source(FragmentBlocks::parse_whole(&stripe, 0, payload).unwrap()).is_err());
    assert!(matches!(decoder.decode_data(0), Err(Error::Unavailable(_))));
}

#[test]
fn sources_are_chosen_per_block() {
    let stripe = create_stripe((4, 2), 4 * 6 * BLOCK_SIZE);
    let intact_payloads = encode_payloads(&stripe);
    let mut payloads = intact_payloads.clone();
    for (block, payload) in (0..).zip(&mut payloads) {
        payload[BlockLayout::locate(&stripe, block, 1).unwrap().data.start] ^= 1;
    }
    let decoder = create_decoder(&stripe, &payloads, &[0, 1, 2, 3, 4], 0..6);
    for (index, expected) in (0..).zip(intact_payloads) {
        assert_eq!(decoder.decode_fragment(index).unwrap().into_payload().concat(), expected);
    }
}

#[test]
fn source_of_a_different_encoding_is_detected_after_decoding() {
    let stripe = create_stripe((2, 2), 100);
    let mut payloads = encode_payloads(&stripe);
    let other = EncodedStripe::encode(&stripe, vec![9; 100].into()).unwrap();
    payloads[2] = other.get_payload(2).concat();
    let decoder = create_decoder(&stripe, &payloads, &[1, 2], 0..1);
    assert!(matches!(decoder.decode_data(0), Err(Error::Corrupt(_))));
}

prop_compose! {
    /// A stripe, a block range, and the fragment indexes in random order.
    fn generate_case()(
        code in (1..=10u8, 2..=4u8),
        length in prop_oneof![1..40u32, 1..200_000u32],
    )(
        stripe in Just(create_stripe(code, length)),
        bounds in any::<[Index; 2]>(),
        order in Just((0..code.0 + code.1).collect::<Vec<_>>()).prop_shuffle(),
    ) -> (Stripe, Range<u32>, Vec<u8>) {
        let [first, last] = bounds.map(|bound| bound.index(stripe.get_block_count() as usize) as u32);
        (stripe, first.min(last)..first.max(last) + 1, order)
    }
}

proptest! {
    #[test]
    fn any_k_fragments_restore_every_fragment((stripe, blocks, order) in generate_case()) {
        let payloads = encode_payloads(&stripe);
        let data_count = usize::from(stripe.data_count);
        let layout = BlockLayout::locate_all(&stripe).unwrap();
        let fragments = payloads[..data_count].iter().map(|payload| &payload[layout.data.clone()]);
        let data = fragments.collect::<Vec<_>>().concat();
        prop_assert!(data[..stripe.length as usize] == create_data(stripe.length));

        let decoder = create_decoder(&stripe, &payloads, &order[..data_count], blocks.clone());
        for (index, payload) in (0..).zip(&payloads) {
            let expected = read_blocks(&stripe, payload, index, blocks.clone());
            prop_assert_eq!(expected.verify(), Ok(()));
            prop_assert!(decoder.decode_fragment(index) == Ok(expected));
        }
        let decoder = create_decoder(&stripe, &payloads, &order[1..data_count], blocks);
        prop_assert_eq!(decoder.count_missing_sources(), 1);
        prop_assert!(decoder.decode_data(order[0]).is_err());
    }

    #[test]
    fn corrupt_checksum_table_of_one_source_is_tolerated((stripe, blocks, order) in generate_case()) {
        let mut payloads = encode_payloads(&stripe);
        let target = order[order.len() - 1];
        let expected = read_blocks(&stripe, &payloads[usize::from(target)], target, blocks.clone());
        let table = BlockLayout::locate_all(&stripe).unwrap().checksums;
        payloads[usize::from(order[0])][table].iter_mut().for_each(|byte| *byte ^= 0x55);
        let sources = &order[..usize::from(stripe.data_count.max(2))];
        let decoder = create_decoder(&stripe, &payloads, sources, blocks);
        prop_assert!(decoder.decode_fragment(target) == Ok(expected));
    }

    #[test]
    fn bit_flips_never_give_wrong_bytes(
        (stripe, blocks, order) in generate_case(),
        flips in prop::collection::vec(any::<(Index, Index)>(), 1..12),
    ) {
        let intact_payloads = encode_payloads(&stripe);
        let mut payloads = intact_payloads.clone();
        for (fragment, bit) in flips {
            let payload = fragment.get_mut(&mut payloads);
            let bit = bit.index(8 * payload.len());
            payload[bit / 8] ^= 1 << (bit % 8);
        }
        let intact_count = payloads.iter().zip(&intact_payloads).filter(|(a, b)| a == b).count();
        let decoder = create_decoder(&stripe, &payloads, &order, blocks.clone());
        for (index, payload) in (0..).zip(&intact_payloads) {
            match decoder.decode_fragment(index) {
                Ok(actual) => prop_assert!(actual == read_blocks(&stripe, payload, index, blocks.clone())),
                Err(_) => prop_assert!(intact_count < usize::from(stripe.data_count)),
            }
        }
    }
}
