//! What the dynamic linker knows.

use std::ffi::{CStr, c_int, c_void};
use std::mem::{MaybeUninit, transmute_copy};
use std::ptr::{NonNull, null_mut};

/// More than lie between a function of ours and the library that wanted SQLite's.
const FRAMES: usize = 32;

/// A shared library that is loaded, and stays so while this lives.
pub struct Library(NonNull<c_void>);

impl Library {
    /// The library whose function `name` our caller would have got without us.
    ///
    /// That is the next in the global order, if any there has it. But an interpreter loads its modules outside that
    /// order, and each may bring another SQLite. So it is then the one among the caller's own dependencies.
    /// A caller that has jumped to us is not on the stack, and is given the system's.
    pub fn hidden_by_us(name: &CStr) -> Option<Self> {
        // SAFETY: the name is a C string.
        Self::at(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) }).or_else(|| {
            let mut callers = [null_mut(); FRAMES];
            // SAFETY: there is room for that many.
            let count = unsafe { libc::backtrace(callers.as_mut_ptr(), FRAMES as c_int) };
            let callers = callers.into_iter().take(count as usize).filter_map(|it| Self::at(it));
            let callers_own = callers.filter_map(|caller| Self::at(caller.address(name))).next();
            callers_own.or_else(|| Self::loaded(c"libsqlite3.so.0"))
        })
    }

    /// The library that has this address, unless that is ours.
    fn at(address: *const c_void) -> Option<Self> {
        Self::loaded(path_at(address).filter(|path| Some(*path) != own_path())?)
    }

    fn loaded(path: &CStr) -> Option<Self> {
        // SAFETY: with `RTLD_NOLOAD` this only counts a reference.
        NonNull::new(unsafe { libc::dlopen(path.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD) }).map(Self)
    }

    /// Null if neither it nor a dependency has the name.
    fn address(&self, name: &CStr) -> *const c_void {
        // SAFETY: the handle is open.
        unsafe { libc::dlsym(self.0.as_ptr(), name.as_ptr()) }
    }

    /// One of its functions. `F` must be a pointer to a function with the signature of that.
    pub unsafe fn function<F>(&self, name: &CStr) -> Result<F, String> {
        let missing = || format!("this program's SQLite has no {}", name.to_string_lossy());
        let address = NonNull::new(self.address(name).cast_mut()).ok_or_else(missing)?;
        // SAFETY: the caller's promise.
        Ok(unsafe { transmute_copy(&address) })
    }
}

impl Drop for Library {
    fn drop(&mut self) {
        // SAFETY: the handle is open, and whoever loaded the library still has theirs.
        unsafe { libc::dlclose(self.0.as_ptr()) };
    }
}

/// The file of this library.
pub fn own_path() -> Option<&'static CStr> {
    path_at(own_path as *const c_void)
}

/// The file of the library that has this address. The text lasts as long as that is loaded.
fn path_at<'a>(address: *const c_void) -> Option<&'a CStr> {
    let mut info = MaybeUninit::<libc::Dl_info>::uninit();
    // SAFETY: `dladdr` takes any address, and fills `info` in if it succeeds.
    unsafe {
        (libc::dladdr(address, info.as_mut_ptr()) != 0).then(|| CStr::from_ptr(info.assume_init().dli_fname))
    }
}

/// Defines each function of the C library anew. Its body is given the one that we hide.
macro_rules! interpose {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty => |$next:ident| $body:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            use std::ffi::c_void;
            use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

            static NEXT: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
            /// `dlsym` is not for signal handlers.
            #[used]
            #[unsafe(link_section = ".init_array")]
            static AT_START: extern "C" fn() = find;
            extern "C" fn find() {
                // SAFETY: the name is a C string.
                NEXT.store(unsafe { libc::dlsym(libc::RTLD_NEXT, concat!(stringify!($name), "\0").as_ptr().cast()) }, Relaxed);
            }
            // Another library may start before this one.
            if NEXT.load(Relaxed).is_null() {
                find();
            }
            // SAFETY: the C library has the function, with this signature and contract.
            unsafe {
                let $next = std::mem::transmute::<*mut c_void, unsafe extern "C" fn($($type),*) -> $result>(NEXT.load(Relaxed));
                $body
            }
        }
    )*};
}
pub(crate) use interpose;
