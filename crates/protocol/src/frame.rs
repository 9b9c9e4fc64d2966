//! How messages are laid on a byte stream.
//!
//! A client first sends [`GREETING`], without waiting for the server's. A server sends [`MAGIC`] at once, and the rest
//! of the greeting once the client has named its version. Frames follow: the body's length and a request id, each four
//! bytes in little-endian order, and then the body in postcard's encoding.
//!
//! Neither side sends a message that is newer than the other's version. A peer that names an older one than
//! [`ProtocolVersion::OLDEST`] is refused. A client's greeting may be followed by an [`Introduction`], so one round trip
//! tells it both the server's version and who that is.
//!
//! A client that names no version is of version 2. It is refused too, and is sent no frame that it has not asked for.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ProtocolVersion;
use crate::identity::Introduction;

/// How a stream starts. The number is that of the framing, which peers must agree on.
pub const MAGIC: [u8; 9] = *b"pagefold\x02";

/// A frame that wants no response, up to its last byte, which is the sender's [`ProtocolVersion`].
const HELLO: [u8; 17] = *b"\x0a\0\0\0\0\0\0\0\x01\0\0\0hello";

/// What each side sends first: the framing's name and number, and a frame with its protocol version.
pub const GREETING: [u8; MAGIC.len() + HELLO.len() + 1] = {
    let mut greeting = [ProtocolVersion::CURRENT.0; _];
    let (magic, rest) = greeting.split_at_mut(MAGIC.len());
    magic.copy_from_slice(&MAGIC);
    rest.split_at_mut(HELLO.len()).0.copy_from_slice(&HELLO);
    greeting
};

/// How the body of an introduction starts. It is sent before the server's version is known. One that is too old ignores it, as
/// a pin on no database, and so lives to name its version.
const INTRODUCING: [u8; 8] = *b"\x01\0\0\0meet";

/// What a server that takes only TLS says to a client that has started without it.
pub const WANTS_TLS: [u8; 9] = *b"pagefold\0";

/// The longest body.
pub const MAX_BODY: usize = 16 << 20;

/// The id of a request that wants no response.
pub const ONE_WAY: u32 = 0;

const HEADER: usize = 8;
/// What an idle connection keeps for reading.
pub const IDLE_BUFFER: usize = 16 << 10;
/// A connection that carries large frames keeps this much, rather than allocate for each.
const BUSY_BUFFER: usize = 2 << 20;
/// No longer frame is decoded out of its turn.
const MOST_URGENT: usize = 64 << 10;

/// Why a stream cannot be understood. The connection must be closed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The greeting is not Pagefold's.
    #[error("the other side is not Pagefold; check the address and port")]
    Stranger,
    /// The greeting names another version.
    #[error("the other side speaks protocol version {0}, which this release does not; upgrade the older")]
    Version(u8),
    /// A server's version is older than [`ProtocolVersion::OLDEST`].
    #[error("the server is older than protocol version {}; upgrade it", ProtocolVersion::OLDEST)]
    OldServer,
    /// The greeting is [`WANTS_TLS`].
    #[error("the server takes only TLS; start the URL with pagefolds://")]
    WantsTls,
    /// A body is over the limit.
    #[error("a message of {0} bytes is over the limit of {MAX_BODY}")]
    Oversized(usize),
    /// A body is not a message.
    #[error("a message is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

/// Makes one frame.
pub fn encode(id: u32, message: &impl Serialize) -> Result<Vec<u8>, FrameError> {
    let mut frame = Vec::with_capacity(512);
    encode_into(&mut frame, id, message).map(|()| frame)
}

/// The same, in place of what a buffer holds.
pub fn encode_into(frame: &mut Vec<u8>, id: u32, message: &impl Serialize) -> Result<(), FrameError> {
    frame.resize(HEADER, 0);
    *frame = postcard::to_extend(message, std::mem::take(frame))?;
    let length = frame.len() - HEADER;
    if length > MAX_BODY {
        return Err(FrameError::Oversized(length));
    }
    frame[..4].copy_from_slice(&(length as u32).to_le_bytes());
    frame[4..HEADER].copy_from_slice(&id.to_le_bytes());
    Ok(())
}

/// A client's greeting, and its introduction.
pub fn greeting_with(introduction: &Introduction) -> Vec<u8> {
    let frame = encode(ONE_WAY, &(INTRODUCING, introduction)).expect("an introduction fits in a frame");
    [&GREETING[..], &frame].concat()
}

/// One message that was received.
#[derive(Debug, PartialEq, Eq)]
pub struct Frame<T> {
    /// The request's id.
    pub id: u32,
    /// How many bytes it took.
    pub length: usize,
    /// The message.
    pub message: T,
}

/// Cuts a stream into frames. Its buffer grows with the bytes that arrive, not with what a header claims.
#[derive(Debug, Default)]
pub struct Decoder {
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    /// How many bytes are still to come of a frame that is being passed over.
    unwanted: usize,
    /// How many bytes of whole frames [`Decoder::look_ahead`] has left in their places.
    looked_at: usize,
    greeted: bool,
    version: Option<ProtocolVersion>,
    /// Whether nothing has come since the greeting.
    may_be_introduced: bool,
    introduction: Option<Introduction>,
}

impl Decoder {
    /// One for a stream of bare frames, whose two ends have opened it in another way.
    pub fn greeted() -> Self {
        Self { greeted: true, version: Some(ProtocolVersion::CURRENT), ..Self::default() }
    }

    /// Where to put the next bytes. Follow it with [`Decoder::filled`].
    pub fn space(&mut self) -> &mut [u8] {
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if self.end == self.buffer.len() {
            self.buffer.resize(IDLE_BUFFER.max(2 * self.end), 0);
        } else if self.end == 0 && self.buffer.len() > BUSY_BUFFER {
            self.buffer = vec![0; IDLE_BUFFER];
        }
        &mut self.buffer[self.end..]
    }

    /// Says how many bytes were put in [`Decoder::space`].
    pub fn filled(&mut self, count: usize) {
        let dropped = count.min(self.unwanted);
        // Nothing is kept while a frame is passed over, so these are the first bytes.
        (self.start, self.end, self.unwanted) =
            (self.start + dropped, self.end + count, self.unwanted - dropped);
    }

    /// Gives back the memory that earlier frames needed.
    pub fn shrink(&mut self) {
        let needed = IDLE_BUFFER.max(2 * (self.end - self.start));
        if self.buffer.len() > needed {
            let mut buffer = vec![0; needed];
            buffer[..self.end - self.start].copy_from_slice(&self.buffer[self.start..self.end]);
            (self.buffer, self.start, self.end) = (buffer, 0, self.end - self.start);
        }
    }

    /// Passes over the frame that has begun to arrive, and returns its id. Call it only when there is no whole one.
    pub fn skip(&mut self) -> Option<u32> {
        let (length, id, rest) = split_header(&self.buffer[self.start..self.end])?;
        self.unwanted = length.checked_sub(rest.len())?;
        self.start = self.end;
        self.shrink();
        Some(id)
    }

    /// Whether only part of a frame has arrived.
    pub fn is_amid_frame(&self) -> bool {
        self.end > self.start || self.unwanted > 0
    }

    /// Copies bytes in.
    pub fn extend(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let count = std::io::Read::read(&mut bytes, self.space()).expect("a slice can be read");
            self.filled(count);
        }
    }

    /// How much memory it holds.
    pub fn capacity(&self) -> usize {
        self.buffer.len()
    }

    /// Whether the other side's greeting has arrived.
    pub fn is_greeted(&mut self) -> Result<bool, FrameError> {
        Ok(self.greeted || self.greeting()?)
    }

    /// All that has arrived, unless it began with a greeting.
    pub fn ungreeted(&self) -> &[u8] {
        if self.greeted { &[] } else { &self.buffer[..self.end] }
    }

    /// The newest version that both sides speak. It is known once a frame has been returned.
    pub fn version(&self) -> Option<ProtocolVersion> {
        self.version
    }

    /// Whether the other side has said which version it has.
    pub fn has_named_version(&self) -> bool {
        self.version > Some(ProtocolVersion::V2)
    }

    /// The client's introduction, once [`Decoder::frame`] has passed over it.
    pub fn take_introduction(&mut self) -> Option<Introduction> {
        self.introduction.take()
    }

    /// The next frame, if all of it has arrived.
    pub fn frame<T: DeserializeOwned>(&mut self) -> Result<Option<Frame<T>>, FrameError> {
        if !self.is_greeted()? {
            return Ok(None);
        }
        let Some((length, id, rest)) = split_header(&self.buffer[self.start..self.end]) else {
            return Ok(None);
        };
        if length > MAX_BODY {
            return Err(FrameError::Oversized(length));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        if self.version.is_none() {
            if let Some(&[theirs, ..]) = self.buffer[self.start..self.end].strip_prefix(&HELLO) {
                self.version = Some(ProtocolVersion(theirs).min(ProtocolVersion::CURRENT));
                self.may_be_introduced = true;
                self.start += HEADER + length;
                return self.frame();
            }
            self.version = Some(ProtocolVersion::V2);
        }
        if std::mem::take(&mut self.may_be_introduced)
            && let Some(introduction) = body.strip_prefix(&INTRODUCING)
        {
            self.introduction = Some(postcard::from_bytes(introduction)?);
            self.start += HEADER + length;
            return self.frame();
        }
        let message = postcard::from_bytes(body)?;
        self.start += HEADER + length;
        self.looked_at = self.looked_at.saturating_sub(HEADER + length);
        Ok(Some(Frame { id, length: HEADER + length, message }))
    }

    /// How many bytes have arrived and not been taken.
    pub fn backlog(&self) -> usize {
        self.end - self.start
    }

    /// Looks at the first whole frame that it has not yet looked at, and takes it out of its turn if it is small and
    /// `is_urgent`. `None` if there is none to look at. What is malformed is left for [`Decoder::frame`] to report.
    pub fn look_ahead<T: DeserializeOwned>(
        &mut self,
        is_urgent: impl FnOnce(&T) -> bool,
    ) -> Option<Option<Frame<T>>> {
        self.version.filter(|_| !self.may_be_introduced)?;
        let at = self.start + self.looked_at;
        let (length, id, rest) = split_header(&self.buffer[at..self.end])?;
        let (body, length) = (rest.get(..length)?, HEADER + length);
        let message = (length <= MOST_URGENT).then(|| postcard::from_bytes(body).ok()).flatten();
        let Some(message) = message.filter(is_urgent) else {
            self.looked_at += length;
            return Some(None);
        };
        self.buffer.copy_within(at + length..self.end, at);
        self.end -= length;
        Some(Some(Frame { id, length, message }))
    }

    fn greeting(&mut self) -> Result<bool, FrameError> {
        let Some(&[ref magic @ .., version]) = self.buffer[..self.end].first_chunk::<{ MAGIC.len() }>()
        else {
            return Ok(false);
        };
        if !MAGIC.starts_with(magic) {
            return Err(FrameError::Stranger);
        }
        if self.buffer.starts_with(&WANTS_TLS) {
            return Err(FrameError::WantsTls);
        }
        if !self.buffer.starts_with(&MAGIC) {
            return Err(FrameError::Version(version));
        }
        (self.start, self.greeted) = (MAGIC.len(), true);
        Ok(true)
    }
}

/// A frame's length and id, and the bytes that follow them.
pub(crate) fn split_header(bytes: &[u8]) -> Option<(usize, u32, &[u8])> {
    let (&[a, b, c, d, id @ ..], rest) = bytes.split_first_chunk::<HEADER>()?;
    Some((u32::from_le_bytes([a, b, c, d]) as usize, u32::from_le_bytes(id), rest))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{Request, Response};

    fn decode<T: DeserializeOwned>(mut stream: &[u8], step: usize) -> Result<Vec<T>, FrameError> {
        let (mut decoder, mut messages) = (Decoder::default(), Vec::new());
        while !stream.is_empty() {
            let space = decoder.space();
            let count = step.min(space.len()).min(stream.len());
            space[..count].copy_from_slice(stream.split_off(..count).unwrap());
            decoder.filled(count);
            while let Some(frame) = decoder.frame()? {
                messages.push(frame.message);
            }
        }
        Ok(messages)
    }

    proptest! {
        #[test]
        fn messages_survive_any_cutting_of_the_stream(sizes in vec(0..40_000usize, 0..6), step in 1..50_000usize) {
            let messages: Vec<String> = sizes.into_iter().map(|size| "x".repeat(size)).collect();
            let mut stream = GREETING.to_vec();
            messages.iter().for_each(|message| stream.extend(encode(1, message).unwrap()));
            prop_assert_eq!(decode::<String>(&stream, step).unwrap(), messages);
        }

        #[test]
        fn any_body_gives_a_message_or_an_error(body in vec(prop_oneof![0..6u8, any::<u8>()], 0..64)) {
            let stream = [&GREETING[..], &[body.len() as u8, 0, 0, 0, 1, 0, 0, 0], &body].concat();
            let _ = (decode::<Request>(&stream, 100), decode::<Response>(&stream, 100));
        }
    }

    #[test]
    fn a_frame_that_is_skipped_takes_no_memory_and_the_next_is_whole() {
        let stream =
            [&GREETING[..], &encode(1, &"x".repeat(300_000)).unwrap(), &encode(2, &"next").unwrap()].concat();
        let mut decoder = Decoder::default();
        decoder.extend(&stream[..100_000]);
        assert_eq!((decoder.frame::<String>(), decoder.skip()), (Ok(None), Some(1)));
        decoder.extend(&stream[100_000..]);
        assert_eq!(decoder.frame::<String>().unwrap().unwrap().message, "next");
        assert_eq!((decoder.capacity(), decoder.is_amid_frame()), (IDLE_BUFFER, false));
    }

    #[test]
    fn peers_agree_on_the_older_of_their_versions() {
        let later = [&MAGIC[..], &HELLO, &[200]].concat();
        let current = ProtocolVersion::CURRENT;
        for (greeting, version) in
            [(&MAGIC[..], ProtocolVersion::V2), (&GREETING, current), (&later, current)]
        {
            let mut decoder = Decoder::default();
            decoder.extend(&[greeting, &encode(7, &"first").unwrap()].concat());
            assert_eq!(decoder.frame::<String>().unwrap().unwrap().message, "first");
            assert_eq!((decoder.version(), decoder.has_named_version()), (Some(version), greeting != MAGIC));
        }
    }

    #[test]
    fn an_introduction_is_no_request_and_to_an_old_server_it_is_one_that_does_nothing() {
        let introduction = Introduction {
            known: vec![crate::identity::ServerId { position: 1, run: 2 }],
            ..Default::default()
        };
        let (stream, mut decoder) = (greeting_with(&introduction), Decoder::default());
        decoder.extend(&stream);
        assert!(decoder.frame::<Request>().unwrap().is_none());
        assert_eq!(decoder.take_introduction(), Some(introduction));
        let (_, id, body) = split_header(&stream[GREETING.len()..]).unwrap();
        assert_eq!(body, [&b"\x01\0\0\0meet\x01\x01\x02"[..], &[0; 16]].concat());
        assert!(matches!((id, postcard::from_bytes::<Request>(body)), (ONE_WAY, Ok(Request::Pin(..)))));
    }

    #[test]
    fn strangers_other_versions_and_huge_frames_are_refused() {
        assert_eq!(decode::<()>(b"GET / HTTP/1.1\r\n", 100), Err(FrameError::Stranger));
        assert_eq!(decode::<()>(b"pagefold\xff", 100), Err(FrameError::Version(255)));
        let huge = [&GREETING[..], &[0xff; HEADER]].concat();
        assert_eq!(decode::<()>(&huge, 100), Err(FrameError::Oversized(u32::MAX as usize)));
    }
}
