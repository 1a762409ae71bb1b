//! Reads a body even if it is not wanted, since many clients cannot hear a refusal while they are still sending.

use axum::body::Body;
use bytes::BytesMut;
use tokio_stream::StreamExt;

/// Returns the body, unless it is longer than `keep_bytes`. Gives up on one that is longer than `read_bytes`.
pub(super) async fn drain(body: Body, keep_bytes: usize, read_bytes: usize) -> Result<Option<BytesMut>, axum::Error> {
    let (mut chunks, mut kept, mut length) = (body.into_data_stream(), BytesMut::new(), 0);
    while length <= read_bytes
        && let Some(chunk) = chunks.try_next().await?
    {
        length += chunk.len();
        if length <= keep_bytes {
            kept.extend_from_slice(&chunk);
        }
    }
    Ok((length <= keep_bytes).then_some(kept))
}
