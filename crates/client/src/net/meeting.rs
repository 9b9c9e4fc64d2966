//! The first exchange on a new socket, in which the server says who it is.

use std::io;

use pagefold_protocol::frame::{self, Decoder, FrameError};
use pagefold_protocol::identity::{Identity, Introduction};
use pagefold_protocol::{Answer, ProtocolVersion, Response};

use super::wire::{Departure, Wire};

/// A socket on which the client has introduced itself, and has said nothing else.
pub struct Meeting {
    pub wire: Wire,
    pub decoder: Decoder,
    pub shown: Introduction,
}

impl Meeting {
    pub fn start(wire: Wire, shown: Introduction) -> io::Result<Self> {
        wire.write(&frame::greeting_with(&shown), Departure::Now, &|| false)?;
        Ok(Self { wire, decoder: Decoder::default(), shown })
    }

    /// Goes on for a moment, and returns who the server is, once it has said.
    pub fn go_on(&mut self) -> io::Result<Option<Identity>> {
        self.wire.read(&mut self.decoder)?;
        self.take_answer().map_err(io::Error::other)
    }

    fn take_answer(&mut self) -> Result<Option<Identity>, FrameError> {
        loop {
            let frame = self.decoder.frame::<Response>()?;
            match (self.decoder.version(), frame.map(|frame| frame.message)) {
                (None, _) => return Ok(None),
                (Some(version), _) if version < ProtocolVersion::OLDEST => {
                    return Err(FrameError::OldServer);
                }
                (_, None) => return Ok(None),
                (_, Some(Ok(Answer::Identity(identity)))) => return Ok(Some(identity)),
                // A sign of life.
                (_, Some(_)) => {}
            }
        }
    }
}

/// All that a server of the cluster says in a meeting.
#[cfg(test)]
pub fn welcome() -> Vec<u8> {
    welcome_of(0)
}

#[cfg(test)]
pub fn welcome_of(run: u64) -> Vec<u8> {
    let server = pagefold_protocol::identity::ServerId { position: 0, run };
    let identity = Identity {
        server,
        address: "elsewhere".into(),
        is_alone: false,
        admits_nameless: false,
        knows_any: Ok(true),
    };
    [&frame::GREETING[..], &frame::encode(frame::ONE_WAY, &Response::Ok(Answer::Identity(identity))).unwrap()]
        .concat()
}
