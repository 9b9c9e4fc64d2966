//! Reading blocks of packs straight from the OSDs of the supervisors' own Ceph, past its gateway.
//!
//! The gateway makes two requests of an OSD for each ranged read, and takes more processor time than both. It keeps the start of
//! each pack in one object, whose name is the bucket's marker and the pack's name. So one request will do.
//!
//! Only a whole answer counts. The gateway is asked in every other case, and it alone says that a pack is missing.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::io::{self, Write};
use std::ops::Range;
use std::ptr::{null, null_mut};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Once, OnceLock};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use libloading::Library;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::{Instant, timeout};

/// The pool in which the gateway keeps objects.
pub const DATA_POOL: &str = "default.rgw.buckets.data";
/// Another machine's gateway may reach an OSD that this machine does not.
const TIME_LIMIT: Duration = Duration::from_secs(1);
const CONNECT_AGAIN_AFTER: Duration = Duration::from_secs(30);
/// After [`TIME_LIMIT`] without any answer, reads go to the gateway for this long.
const REST: Duration = Duration::from_secs(10);
/// The user that servers read Ceph as.
pub const CEPH_READER: &str = "pagefold-reader";
/// These bound the memory of the reads that wait for an OSD which is silent.
const LARGEST_READ: u64 = 1 << 20;
static READS: Semaphore = Semaphore::const_new(256);
static IS_IN_USE: AtomicBool = AtomicBool::new(false);
/// The gateway sets one of these if it has not stored an object's own bytes. A direct read then fails, and it is asked instead.
const TRANSFORMED: [&CStr; 2] = [c"user.rgw.compression", c"user.rgw.crypt.mode"];
/// `LIBRADOS_CMPXATTR_OP_EQ`. An attribute that is not set compares as empty.
const EQUALS: u8 = 1;
const SETTINGS: [(&CStr, &CStr); 7] = [
    (c"client_mount_timeout", c"20"),
    (c"rados_mon_op_timeout", c"20"),
    (c"rados_osd_op_timeout", c"20"),
    // Beyond this limit, starting a read would block.
    (c"objecter_inflight_op_bytes", c"1G"),
    (c"ms_async_op_threads", c"1"),
    (c"log_to_stderr", c"false"),
    (c"err_to_stderr", c"false"),
];

type Handle = *mut c_void;
type Callback = unsafe extern "C" fn(Handle, *mut c_void);

/// Declares the functions of `librados.h` that are used. The library is loaded at run time, since most servers have no Ceph.
macro_rules! functions {
    ($($name:ident($($argument:ty),*) $(-> $answer:ty)?;)*) => {
        #[derive(Debug)]
        struct Api {
            $($name: unsafe extern "C" fn($($argument),*) $(-> $answer)?,)*
        }

        impl Api {
            fn load() -> Result<Self, libloading::Error> {
                // SAFETY: these are the signatures of version 2 of the library, which is never unloaded.
                unsafe {
                    let library = std::mem::ManuallyDrop::new(Library::new("librados.so.2")?);
                    Ok(Self { $($name: *library.get(stringify!($name).as_bytes())?,)* })
                }
            }
        }
    };
}

functions! {
    rados_create(*mut Handle, *const c_char) -> c_int;
    rados_conf_read_file(Handle, *const c_char) -> c_int;
    rados_conf_set(Handle, *const c_char, *const c_char) -> c_int;
    rados_connect(Handle) -> c_int;
    rados_shutdown(Handle);
    rados_ioctx_create(Handle, *const c_char, *mut Handle) -> c_int;
    rados_ioctx_destroy(Handle);
    rados_nobjects_list_open(Handle, *mut Handle) -> c_int;
    rados_nobjects_list_next(Handle, *mut *const c_char, *mut *const c_char, *mut *const c_char) -> c_int;
    rados_nobjects_list_close(Handle);
    rados_aio_create_completion2(*mut c_void, Callback, *mut Handle) -> c_int;
    rados_create_read_op() -> Handle;
    rados_read_op_cmpxattr(Handle, *const c_char, u8, *const c_char, usize);
    rados_read_op_read(Handle, u64, usize, *mut u8, *mut usize, *mut c_int);
    rados_aio_read_op_operate(Handle, Handle, Handle, *const c_char, c_int) -> c_int;
    rados_release_read_op(Handle);
    rados_aio_get_return_value(Handle) -> c_int;
    rados_aio_release(Handle);
}

/// Ends the process here if it has used librados, whose threads can crash once an ordinary exit destroys its static objects.
pub fn exit_if_rados_runs(status: u8) {
    unsafe extern "C" {
        safe fn _exit(status: c_int) -> !;
    }
    if IS_IN_USE.load(SeqCst) {
        _ = io::stdout().flush();
        _exit(status.into());
    }
}

/// The way to one Ceph. It connects in the background after the first read, and stays connected as long as the process lasts.
#[derive(Debug)]
pub(crate) struct Rados {
    /// The path of its `ceph.conf`.
    settings: String,
    connecting: Once,
    pool: Arc<OnceLock<&'static Pool>>,
    pulse: Pulse,
}

impl Rados {
    pub fn new(settings: String) -> Self {
        Self { settings, connecting: Once::new(), pool: Arc::default(), pulse: Pulse::default() }
    }

    /// A range of a pack, unless the gateway must be asked.
    pub async fn read(&self, name: &str, range: Range<u64>) -> Option<Bytes> {
        let length = range.end - range.start;
        if !name.ends_with(".pack") || length > LARGEST_READ {
            return None;
        }
        self.connecting.call_once(|| self.connect());
        self.pulse.ask(|| self.pool.get()?.start_read(name, range.start, length as usize)).await
    }

    fn connect(&self) {
        IS_IN_USE.store(true, SeqCst);
        let (settings, slot) = (self.settings.clone(), Arc::downgrade(&self.pool));
        thread::spawn(move || {
            while let Some(slot) = slot.upgrade().filter(|slot| slot.get().is_none()) {
                match Pool::open(&settings) {
                    Ok(pool) => _ = slot.set(Box::leak(Box::new(pool))),
                    Err(error) => {
                        tracing::warn!(%error, "reads go through Ceph's gateway, as librados has failed")
                    }
                }
                thread::sleep(CONNECT_AGAIN_AFTER);
            }
        });
    }
}

/// Keeps a link that has gone silent from delaying every read. One slow OSD among others that answer is no such silence.
#[derive(Debug, Default)]
struct Pulse {
    last_answer: Mutex<Option<Instant>>,
    rests_until: Mutex<Option<Instant>>,
}

impl Pulse {
    async fn ask(&self, start: impl FnOnce() -> Option<oneshot::Receiver<Bytes>>) -> Option<Bytes> {
        let began = Some(Instant::now());
        if began < *self.rests_until.lock() {
            return None;
        }
        let Ok(answer) = timeout(TIME_LIMIT, start()?).await else {
            if *self.last_answer.lock() < began {
                *self.rests_until.lock() = Some(Instant::now() + REST);
            }
            return None;
        };
        answer.ok().inspect(|_| *self.last_answer.lock() = Some(Instant::now()))
    }
}

#[derive(Debug)]
struct Pool {
    api: Api,
    context: Handle,
    /// What the names of the bucket's objects begin with.
    marker: String,
}

// SAFETY: any number of threads may start reads in one context of librados.
unsafe impl Sync for Pool {}

/// What a read that is under way owns, even if nobody waits for it any more.
struct Read {
    api: &'static Api,
    buffer: Vec<u8>,
    filled: usize,
    answer: oneshot::Sender<Bytes>,
    _permit: SemaphorePermit<'static>,
}

impl Pool {
    fn open(settings: &str) -> io::Result<Self> {
        let (api, settings, name) =
            (Api::load().map_err(io::Error::other)?, CString::new(settings)?, CString::new(DATA_POOL)?);
        let (mut cluster, mut context) = (null_mut(), null_mut());
        // SAFETY: each handle is used only after the call that makes it has succeeded, and not after it has been freed.
        unsafe {
            checked((api.rados_create)(&mut cluster, CString::new(CEPH_READER)?.as_ptr()))?;
            let mut connect = || {
                checked((api.rados_conf_read_file)(cluster, settings.as_ptr()))?;
                for (key, value) in SETTINGS {
                    checked((api.rados_conf_set)(cluster, key.as_ptr(), value.as_ptr()))?;
                }
                checked((api.rados_connect)(cluster))?;
                checked((api.rados_ioctx_create)(cluster, name.as_ptr(), &mut context))?;
                Self::find_marker(&api, context)
            };
            let marker = connect();
            if marker.is_err() {
                if !context.is_null() {
                    (api.rados_ioctx_destroy)(context);
                }
                (api.rados_shutdown)(cluster);
            }
            Ok(Self { api, context, marker: marker? })
        }
    }

    /// The pool has one bucket, so any object's name will do.
    unsafe fn find_marker(api: &Api, context: Handle) -> io::Result<String> {
        let (mut listing, mut name) = (null_mut(), null());
        // SAFETY: the caller's context is open, and the name lasts until the listing is closed.
        unsafe {
            checked((api.rados_nobjects_list_open)(context, &mut listing))?;
            let listed = checked((api.rados_nobjects_list_next)(listing, &mut name, null_mut(), null_mut()));
            let name = listed.map(|()| CStr::from_ptr(name).to_string_lossy().into_owned());
            (api.rados_nobjects_list_close)(listing);
            Ok(name?.split('_').next().unwrap_or_default().into())
        }
    }

    fn start_read(&'static self, name: &str, offset: u64, length: usize) -> Option<oneshot::Receiver<Bytes>> {
        let (api, object) = (&self.api, CString::new(format!("{}_{name}", self.marker)).ok()?);
        let ((answer, receiver), _permit) = (oneshot::channel(), READS.try_acquire().ok()?);
        let read = Box::into_raw(Box::new(Read { api, buffer: vec![0; length], filled: 0, answer, _permit }));
        let mut completion = null_mut();
        // SAFETY: `read` is freed once: by `finish` if the read starts, and otherwise here. Making a completion can't fail.
        unsafe {
            (api.rados_aio_create_completion2)(read.cast(), finish, &mut completion);
            // The plainer `rados_aio_read` fails small reads over an encrypted link.
            let (operation, buffer) = ((api.rados_create_read_op)(), (*read).buffer.as_mut_ptr());
            for attribute in TRANSFORMED {
                (api.rados_read_op_cmpxattr)(operation, attribute.as_ptr(), EQUALS, c"".as_ptr(), 0);
            }
            (api.rados_read_op_read)(operation, offset, length, buffer, &raw mut (*read).filled, null_mut());
            if (api.rados_aio_read_op_operate)(operation, self.context, completion, object.as_ptr(), 0) < 0 {
                (api.rados_aio_release)(completion);
                drop(Box::from_raw(read));
            }
            (api.rados_release_read_op)(operation);
        }
        Some(receiver)
    }
}

unsafe extern "C" fn finish(completion: Handle, read: *mut c_void) {
    // SAFETY: librados calls this once for a read that has started, when it is done with the buffer.
    unsafe {
        let Read { api, buffer, filled, answer, .. } = *Box::from_raw(read.cast::<Read>());
        if (api.rados_aio_get_return_value)(completion) >= 0 && filled == buffer.len() {
            _ = answer.send(buffer.into());
        }
        (api.rados_aio_release)(completion);
    }
}

fn checked(code: c_int) -> io::Result<()> {
    if code < 0 { Err(io::Error::from_raw_os_error(-code)) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_link_that_is_wholly_silent_is_left_alone_for_a_while() {
        let (pulse, mut unanswered) = (Pulse::default(), Vec::new());
        let mut silent = || {
            let (sender, receiver) = oneshot::channel();
            unanswered.push(sender);
            Some(receiver)
        };
        let prompt = || {
            let (sender, receiver) = oneshot::channel();
            sender.send(Bytes::new()).ok().map(|()| receiver)
        };
        assert_eq!(futures::join!(pulse.ask(&mut silent), pulse.ask(prompt)), (None, Some(Bytes::new())));
        for _ in 0..10 {
            assert_eq!(pulse.ask(&mut silent).await, None);
        }
        assert_eq!(unanswered.len(), 2);
        tokio::time::sleep(REST).await;
        assert!(pulse.ask(prompt).await.is_some());
    }
}
