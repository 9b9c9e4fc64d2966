//! An address whose connections are passed on to a port that can be changed, and are watched on the way.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use pagefold_protocol::Request;
use pagefold_protocol::frame::Decoder;

pub struct Tunnel {
    pub address: String,
    pub port: Arc<AtomicU16>,
    /// How many connections have come.
    pub dials: Arc<AtomicUsize>,
    /// Each connection whose client has not been told of its end has a reference to this.
    open: Arc<()>,
    /// All that clients have sent.
    pub sent: Arc<Mutex<Vec<u8>>>,
    requests: Arc<Mutex<Vec<Request>>>,
}

impl Tunnel {
    pub fn to(port: u16) -> Self {
        Self::slowly_to(port, Duration::ZERO)
    }

    /// One that takes so long for each byte from a client.
    pub fn slowly_to(port: u16, each: Duration) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (dials, open, sent, requests)) =
            (listener.local_addr().unwrap().to_string(), Default::default());
        let this = Self { address, port: Arc::new(port.into()), dials, open, sent, requests };
        let open = Arc::downgrade(&this.open);
        let (port, dials, kept) =
            (this.port.clone(), this.dials.clone(), (this.sent.clone(), this.requests.clone()));
        thread::spawn(move || {
            for client in listener.incoming().map_while(Result::ok) {
                dials.fetch_add(1, SeqCst);
                let Ok(server) = TcpStream::connect(("127.0.0.1", port.load(SeqCst))) else { continue };
                let back = (server.try_clone().unwrap(), client.try_clone().unwrap());
                let ((sent, requests), mut decoder) = (kept.clone(), Decoder::default());
                let keep = move |bytes: &[u8]| {
                    thread::sleep(each * bytes.len() as u32);
                    sent.lock().unwrap().extend(bytes);
                    decoder.extend(bytes);
                    while let Ok(Some(frame)) = decoder.frame() {
                        requests.lock().unwrap().push(frame.message);
                    }
                };
                thread::spawn(|| pass_on(client, server, keep));
                let open = open.upgrade();
                thread::spawn(|| {
                    pass_on(back.0, back.1, |_| ());
                    drop(open);
                });
            }
        });
        this
    }

    /// Whether it has passed on the end of every connection.
    pub fn is_idle(&self) -> bool {
        Arc::strong_count(&self.open) == 1
    }

    /// Those that clients have sent so far.
    pub fn requests(&self) -> Vec<Request> {
        self.requests.lock().unwrap().clone()
    }
}

fn pass_on(mut from: TcpStream, mut to: TcpStream, mut watch: impl FnMut(&[u8])) {
    let mut buffer = vec![0; 1 << 16];
    _ = to.set_nodelay(true);
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        watch(&buffer[..count]);
        _ = to.write_all(&buffer[..count]);
    }
    _ = to.shutdown(Shutdown::Both);
}
