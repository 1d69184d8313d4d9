//! The wire format: messages, cut into frames that interleave.
//!
//! The caller begins with one byte, which is 1 if the connection is for urgent calls. All else is frames.
//! A frame is a kind (1 byte), a call's number (8), the bytes of the message that are still to
//! come (4), and then the first [`FRAME_BYTES`] of those. Numbers are little-endian.

use std::{
    collections::{HashMap, VecDeque},
    io,
};

use bytes::{Buf, BufMut, Bytes};
use halocline_platform::{Buffer, Channel, MESSAGE_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt};

pub(crate) const HEADER_BYTES: usize = 13;

/// With its header, a full frame fills four TLS records exactly.
pub(crate) const FRAME_BYTES: usize = (64 << 10) - HEADER_BYTES;

/// The most calls in progress on one connection. Further callers wait.
pub(crate) const CALLS: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The sender is alive.
    Ping,
    /// The sender has given up the call, and any message that it had begun.
    Cancel,
    Reply,
    Request(Channel),
}

/// Each kind, at the index that stands for it on the wire.
const KINDS: [Kind; 6] = [
    Kind::Ping,
    Kind::Cancel,
    Kind::Reply,
    Kind::Request(Channel::Catalog),
    Kind::Request(Channel::Control),
    Kind::Request(Channel::Bulk),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Message {
    pub kind: Kind,
    pub call: u64,
    pub body: Bytes,
}

/// What is left to send of a message. Its parts are sent from where they lie.
pub(crate) struct Outgoing {
    kind: Kind,
    pub call: u64,
    parts: VecDeque<Bytes>,
    pub bytes: usize,
}

pub(crate) struct Frame {
    header: [u8; HEADER_BYTES],
    body: Vec<Bytes>,
}

impl Frame {
    pub fn slices(&self) -> impl Iterator<Item = &[u8]> {
        [&self.header[..]].into_iter().chain(self.body.iter().map(|part| &part[..]))
    }
}

impl Outgoing {
    pub fn new(kind: Kind, call: u64, parts: Vec<Bytes>) -> Self {
        Self { kind, call, bytes: parts.iter().map(Bytes::len).sum(), parts: parts.into() }
    }

    /// Takes the next frame off the front.
    pub fn cut(&mut self) -> Frame {
        let code = KINDS.iter().position(|&kind| kind == self.kind).expect("every kind is listed");
        let mut header = [0; HEADER_BYTES];
        let mut fields = &mut header[..];
        fields.put_u8(code as u8);
        fields.put_u64_le(self.call);
        fields.put_u32_le(self.bytes as u32);
        let (mut body, left) = (Vec::new(), self.bytes.saturating_sub(FRAME_BYTES));
        while self.bytes > left {
            let room = self.bytes - left;
            let part = self.parts.pop_front_if(|part| part.len() <= room);
            let part = part.unwrap_or_else(|| self.parts[0].split_to(room));
            self.bytes -= part.len();
            body.push(part);
        }
        Frame { header, body }
    }
}

/// Puts messages together again.
#[derive(Default)]
pub(crate) struct Assembler {
    /// For each call, room for the whole message, and the number of bytes that have come.
    partial: HashMap<u64, (Buffer, usize)>,
    /// The size of the last frame's body.
    pub latest_bytes: usize,
}

impl Assembler {
    pub fn is_busy(&self) -> bool {
        !self.partial.is_empty()
    }

    /// Reads one frame, straight into its message, and gives the message if that completes it.
    pub async fn read(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<Message>> {
        let mut header = [0; HEADER_BYTES];
        stream.read_exact(&mut header).await?;
        let mut fields = &header[..];
        let kind =
            *KINDS.get(fields.get_u8() as usize).ok_or_else(|| broken("an unknown frame"))?;
        let (call, left) = (fields.get_u64_le(), fields.get_u32_le() as usize);
        if left > MESSAGE_BYTES {
            return Err(broken("an oversized message"));
        }
        self.latest_bytes = left.min(FRAME_BYTES);
        match (kind, left) {
            (Kind::Ping, 0) => return Ok(None),
            (Kind::Cancel, 0) => drop(self.partial.remove(&call)),
            (Kind::Ping | Kind::Cancel, _) => return Err(broken("a signal with a body")),
            _ => {}
        }

        let begun = self.partial.remove(&call);
        if begun.is_none() && left <= FRAME_BYTES {
            let mut body = vec![0; left];
            stream.read_exact(&mut body).await?;
            return Ok(Some(Message { kind, call, body: body.into() }));
        }
        let (mut body, mut filled) = begun.unwrap_or_else(|| (Buffer::take(left), 0));
        if filled + left != body.len() {
            return Err(broken("a frame out of place"));
        }
        filled += stream.read_exact(&mut body[filled..][..self.latest_bytes]).await?;
        if filled == body.len() {
            return Ok(Some(Message { kind, call, body: body.freeze() }));
        }
        if self.partial.len() == CALLS {
            return Err(broken("too many messages at once"));
        }
        self.partial.insert(call, (body, filled));
        Ok(None)
    }
}

/// The lengths of the messages in a stream of frames, up to the first fault. It is for fuzzing.
pub async fn message_lengths(mut frames: &[u8]) -> Vec<usize> {
    let (mut assembler, mut lengths) = (Assembler::default(), Vec::new());
    while let Ok(message) = assembler.read(&mut frames).await {
        lengths.extend(message.map(|message| message.body.len()));
    }
    lengths
}

pub(crate) fn broken(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the peer sent {what}"))
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;
    use crate::outbox::Outbox;

    /// Random messages, queued and withdrawn as frames go out: the bytes, and what should arrive.
    fn conversation(rng: &mut Rng) -> (Vec<u8>, Vec<Message>) {
        let (mut outbox, mut wire, mut sent) = (Outbox::default(), Vec::new(), Vec::new());
        let mut send = |outbox: &mut Outbox| {
            let frames = outbox.batch(1);
            frames.iter().flat_map(Frame::slices).for_each(|slice| wire.extend_from_slice(slice));
        };
        for call in 0..8 {
            let size = (rng.usize(..4) * FRAME_BYTES + rng.usize(..3)).saturating_sub(1);
            let mut body = vec![0; size];
            rng.fill(&mut body);
            let (kind, mut body) = (KINDS[rng.usize(2..6)], Bytes::from(body));
            sent.push(Message { kind, call, body: body.clone() });
            let mut parts = Vec::from_iter((0..3).map(|_| body.split_to(rng.usize(..=body.len()))));
            parts.extend([Bytes::new(), body, Bytes::new()]);
            outbox.push(Outgoing::new(kind, call, parts));
            if rng.bool() {
                send(&mut outbox);
            }
            let victim = rng.u64(..16);
            if let Some(begun) = outbox.withdraw(victim) {
                sent.retain(|message| message.call != victim);
                begun.then(|| outbox.cancel(victim));
            }
        }
        (0..32).for_each(|_| send(&mut outbox));
        (wire, sent)
    }

    async fn parse(mut wire: &[u8]) -> (Vec<Message>, Assembler) {
        let (mut assembler, mut messages) = (Assembler::default(), Vec::new());
        while let Ok(message) = assembler.read(&mut wire).await {
            messages.extend(message.filter(|message| message.kind != Kind::Cancel));
        }
        messages.sort_by_key(|message| message.call);
        (messages, assembler)
    }

    #[tokio::test]
    async fn interleaved_messages_arrive_whole_and_withdrawn_ones_leave_nothing() {
        for seed in 0..200 {
            let (wire, sent) = conversation(&mut Rng::with_seed(seed));
            let (received, assembler) = parse(&wire).await;
            assert!(received == sent && assembler.partial.is_empty(), "seed {seed}");
        }
    }

    #[tokio::test]
    async fn nonsense_never_yields_more_than_was_sent() {
        for seed in 0..20_000 {
            let (rng, mut wire) = (&mut Rng::with_seed(seed), Vec::new());
            for _ in 0..6 {
                let sizes = [0, 5, FRAME_BYTES, FRAME_BYTES + 5, MESSAGE_BYTES + 1, rng.usize(..)];
                let left = sizes[rng.usize(..6)] as u32;
                wire.put_u8(rng.u8(..7));
                wire.put_u64_le(rng.u64(..2));
                wire.put_u32_le(left);
                wire.put_bytes(rng.u8(..), (left as usize).min(FRAME_BYTES) + rng.usize(..10) / 9);
            }
            wire.truncate(wire.len() - rng.usize(..20));
            let (messages, assembler) = parse(&wire).await;
            assert!(messages.iter().map(|it| it.body.len()).sum::<usize>() <= wire.len());
            assert!(assembler.partial.values().all(|(body, _)| body.len() <= MESSAGE_BYTES));
        }
    }
}
