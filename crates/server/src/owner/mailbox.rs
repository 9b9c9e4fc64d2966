//! Handing work back to the reactor that a request came through.
//!
//! The sequencer's thread and the log writer each make dozens of answers due at once. If they sent those, all the other commits
//! would wait meanwhile.

use std::cell::RefCell;

use tokio::sync::mpsc;

type Job = Box<dyn FnOnce() + Send>;

thread_local! {
    static OWN: RefCell<Option<Mailbox>> = const { RefCell::new(None) };
}

/// The way to one reactor.
#[derive(Clone)]
pub struct Mailbox(mpsc::UnboundedSender<Job>);

impl Mailbox {
    /// That of this thread, if it is a reactor.
    pub fn own() -> Option<Self> {
        OWN.with_borrow(Clone::clone)
    }

    /// Gives this thread a mailbox, and does what is posted there. Each job answers a request, which bounds their number.
    pub async fn serve() {
        let (sender, mut jobs) = mpsc::unbounded_channel::<Job>();
        OWN.set(Some(Self(sender)));
        while let Some(job) = jobs.recv().await {
            job();
        }
    }

    /// Has each reactor do `work` for its own items, with one wake-up. It is done here for those that have no reactor.
    ///
    /// `work` must not panic. If a reactor has ended, so have its connections, and its items are dropped.
    pub fn post_all<T: Send + 'static>(
        items: impl IntoIterator<Item = (Option<Self>, T)>,
        work: impl Fn(Vec<T>) + Clone + Send + 'static,
    ) {
        let (mut parcels, mut homeless) = (Vec::<(Self, Vec<T>)>::new(), Vec::new());
        for (home, item) in items {
            let Some(home) = home else {
                homeless.push(item);
                continue;
            };
            match parcels.iter_mut().find(|(other, _)| other.0.same_channel(&home.0)) {
                Some((_, parcel)) => parcel.push(item),
                None => parcels.push((home, vec![item])),
            }
        }
        for (home, parcel) in parcels {
            let work = work.clone();
            _ = home.0.send(Box::new(move || work(parcel)));
        }
        if !homeless.is_empty() {
            work(homeless);
        }
    }
}
