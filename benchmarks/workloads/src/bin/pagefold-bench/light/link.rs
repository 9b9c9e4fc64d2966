//! A bare connection to an owner, with one request at a time.

use anyhow::{bail, ensure};
use pagefold_format::DatabaseId;
use pagefold_protocol::frame::{self, Decoder};
use pagefold_protocol::transaction::{Answer, Request};
use pagefold_protocol::{Handle, Refusal, Response};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub struct Link {
    socket: TcpStream,
    decoder: Decoder,
    database: DatabaseId,
    last_id: u32,
}

impl Link {
    pub async fn open(owner: &str, database: DatabaseId) -> anyhow::Result<Self> {
        let mut socket = TcpStream::connect(owner).await?;
        socket.set_nodelay(true)?;
        socket.write_all(&frame::GREETING).await?;
        Ok(Self { socket, decoder: Decoder::default(), database, last_id: 0 })
    }

    /// `None` if the transaction has lost, or is to be tried later.
    pub async fn ask(&mut self, request: Request) -> anyhow::Result<Option<Answer>> {
        self.last_id += 1;
        let request = pagefold_protocol::Request::Transaction(self.database, Handle(1), request);
        self.socket.write_all(&frame::encode(self.last_id, &request)?).await?;
        loop {
            let Some(frame) = self.decoder.frame::<Response>()? else {
                let count = self.socket.read(self.decoder.space()).await?;
                ensure!(count > 0, "the owner has closed the connection");
                self.decoder.filled(count);
                continue;
            };
            return match frame.message {
                _ if frame.id != self.last_id => continue,
                Ok(pagefold_protocol::Answer::Transaction(Answer::Lost(_))) => Ok(None),
                Ok(pagefold_protocol::Answer::Transaction(answer)) => Ok(Some(answer)),
                Ok(_) => bail!("the owner's answer is not about a transaction"),
                Err(Refusal::Later(_) | Refusal::Crowded(..)) => Ok(None),
                Err(refusal) => bail!("the owner refused a request: {refusal}"),
            };
        }
    }
}
