//! A length, a checksum and a value: the unit of the log, of snapshots and of traffic between replicas.

use serde::{Serialize, de::DeserializeOwned};

/// The length, then the checksum.
pub const HEADER_BYTES: usize = 12;

/// Appends a frame, and returns its checksum. A frame can only be read back with the same `seed`, so using each
/// checksum as the next seed chains frames together: none can be dropped, repeated or left over from earlier.
pub fn append(out: &mut Vec<u8>, seed: u32, value: &impl Serialize) -> u32 {
    let start = out.len();
    out.resize(start + HEADER_BYTES, 0);
    *out = postcard::to_extend(value, std::mem::take(out)).expect("our types always encode");
    fill_header(&mut out[start..], seed)
}

/// The same into bytes that `room` gives, when it is told how many.
pub(crate) fn place<'a>(room: impl FnOnce(usize) -> &'a mut [u8], seed: u32, value: &impl Serialize) -> u32 {
    let frame = room(HEADER_BYTES + body_bytes(value));
    postcard::to_slice(value, &mut frame[HEADER_BYTES..]).expect("it has been measured");
    fill_header(frame, seed)
}

fn fill_header(frame: &mut [u8], seed: u32) -> u32 {
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    let checksum = checksum(seed, body);
    header[..8].copy_from_slice(&(body.len() as u64).to_le_bytes());
    header[8..].copy_from_slice(&checksum.to_le_bytes());
    checksum
}

/// How long a frame of this value would be, without its header.
pub fn body_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("our types always encode")
}

/// The length of the whole frame that starts with `header`, if the header is to be believed.
pub fn length(header: &[u8; HEADER_BYTES]) -> Option<usize> {
    usize::try_from(u64::from_le_bytes(*header.first_chunk()?)).ok()?.checked_add(HEADER_BYTES)
}

/// The checksum that the first frame's header gives, whether or not it is right.
pub(crate) fn stated_checksum(bytes: &[u8]) -> Option<u32> {
    bytes.get(..HEADER_BYTES)?.last_chunk().copied().map(u32::from_le_bytes)
}

/// Makes a lone, intact frame readable with another seed.
pub(crate) fn reseed(frame: &mut [u8], seed: u32) {
    let (header, body) = frame.split_at_mut(HEADER_BYTES);
    header[8..].copy_from_slice(&checksum(seed, body).to_le_bytes());
}

/// The frames at the start of `bytes`, by their lengths alone, up to a header of zeros if there is one.
pub fn without_padding(bytes: &[u8]) -> &[u8] {
    let mut rest = bytes;
    while let Some(length) = rest.first_chunk().and_then(length).filter(|&length| length > HEADER_BYTES) {
        rest = rest.get(length..).unwrap_or_default();
    }
    if rest.iter().take(HEADER_BYTES).all(|&byte| byte == 0) { &bytes[..bytes.len() - rest.len()] } else { bytes }
}

/// Takes the first frame off `bytes`, if it is whole and intact. Returns its value and its checksum.
pub fn take<T: DeserializeOwned>(bytes: &mut &[u8], seed: u32) -> Option<(T, u32)> {
    let header = bytes.first_chunk()?;
    let (frame, rest) = bytes.split_at_checked(length(header)?)?;
    let body = &frame[HEADER_BYTES..];
    let checksum = checksum(seed, body);
    let value = (header[8..] == checksum.to_le_bytes()).then(|| postcard::from_bytes(body).ok())??;
    *bytes = rest;
    Some((value, checksum))
}

/// Whether the first frame is whole and passes its checksum, whatever it holds.
pub(crate) fn is_intact(mut bytes: &[u8], seed: u32) -> bool {
    take::<()>(&mut bytes, seed).is_some()
}

fn checksum(seed: u32, body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&seed.to_le_bytes());
    hasher.update(&(body.len() as u64).to_le_bytes());
    hasher.update(body);
    hasher.finalize()
}
