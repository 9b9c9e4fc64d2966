//! The pack store's engines, all through the `object_store` crate.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use url::Url;

use crate::endpoints::Endpoints;
use crate::files;
use crate::folder::Folder;
use crate::gauge::Gauge;
use crate::pack::{PackEntry, PackError, PackStore, is_found};
use crate::rados::Rados;
use crate::{s3, space};

/// What S3 and `object_store` call a range that begins past the end. The crate has no kind of error for it.
const PAST_THE_END: [&str; 2] = ["InvalidRange", "StartTooLarge"];

/// Checkpoints, tombstones and the like are no larger than this. They may use the disk's reserve.
const SMALL_PACK_BYTES: usize = 16 << 10;
/// More than all the puts that can be under way at once.
const PLENTY_BYTES: u64 = 1 << 30;

/// Packs in a folder, in an S3 bucket or in memory.
#[derive(Debug)]
pub struct Objects {
    endpoints: Arc<Endpoints>,
    /// `object_store` hides the file of a put that a crash cut short, so a folder is listed and emptied here.
    folder: Option<Folder>,
    /// On a disk that is nearly full, packs are put one at a time, or each would count on the same room.
    near_the_end: tokio::sync::Mutex<()>,
    expiry: s3::Expiry,
    gauge: Gauge,
    rados: Option<Rados>,
    is_s3: bool,
}

impl Objects {
    /// Opens a folder's path, or `s3://BUCKET[/PREFIX][?endpoint=http://HOST:PORT]`.
    ///
    /// S3's keys and region come from the usual `AWS_*` environment variables. Any of them can be
    /// given in the query instead, in lower case and without the `AWS_`. Spare endpoints may follow
    /// the first, after commas, and `authority=FILE` names the certificate that signed theirs. A supervisor adds
    /// `rados=FILE`, the settings of its Ceph.
    pub fn open(location: &str) -> Result<Self, PackError> {
        // As in `file:///mnt` and `host:/mnt`, or `~/mnt` where no shell has expanded it.
        let first_part = location.split('/').next().unwrap_or_default();
        let is_no_path = first_part.ends_with(':') || first_part == "~";
        match Url::parse(location) {
            Ok(url) if url.scheme() == "s3" => Self::s3(&url),
            url if is_no_path || url.as_ref().is_ok_and(|url| url.has_host() || url.scheme() == "file") => {
                Err(unavailable(
                    "packs go in a folder or in s3://BUCKET/PREFIX. If that is a folder's name, begin it with ./",
                ))
            }
            _ => Self::folder(location.as_ref()),
        }
    }

    /// A location as it may be shown: with the endpoint that it names, and without any key.
    pub fn describe(location: &str) -> String {
        let Some(url) = Url::parse(location).ok().filter(|url| url.scheme() == "s3") else {
            return location.into();
        };
        let endpoint = url.query_pairs().filter(|(key, _)| s3::is_endpoint(key)).last();
        let at = endpoint.map(|(_, endpoint)| format!(" at {endpoint}")).unwrap_or_default();
        format!("{}{at}", &url[..url::Position::AfterPath])
    }

    /// Keeps packs in a folder, which is created if need be.
    pub fn folder(folder: &std::path::Path) -> Result<Self, PackError> {
        files::create_folder(folder)
            .map_err(|e| unavailable(format!("cannot create {}: {e}", folder.display())))?;
        let store = LocalFileSystem::new_with_prefix(folder).map_err(unavailable)?;
        Ok(Self {
            endpoints: Endpoints::new(vec![Box::new(store.with_fsync(true))], ""),
            folder: Some(Folder::new(folder.into()).map_err(unavailable)?),
            near_the_end: Default::default(),
            expiry: Default::default(),
            rados: None,
            is_s3: false,
            gauge: Gauge::default(),
        })
    }

    /// Keeps packs for as long as the process lasts, for tests and simulations.
    pub fn memory() -> Self {
        Self {
            endpoints: Endpoints::new(vec![Box::new(InMemory::new())], ""),
            folder: None,
            near_the_end: Default::default(),
            expiry: Default::default(),
            rados: None,
            is_s3: false,
            gauge: Gauge::default(),
        }
    }

    /// What a bucket has said so far, if anything, of a lifecycle rule that will delete one of our objects.
    pub fn expiry(&self) -> Option<&str> {
        self.expiry.get().map(String::as_str)
    }

    fn s3(url: &Url) -> Result<Self, PackError> {
        let expiry = s3::Expiry::default();
        let stores = s3::open(url, expiry.clone()).map_err(unavailable)?;
        // A 404 alone may be about the bucket, or come from something that is no S3 at all.
        Ok(Self {
            endpoints: Endpoints::new(stores, "NoSuchKey"),
            folder: None,
            near_the_end: Default::default(),
            expiry,
            rados: s3::own_setting(url, s3::RADOS).map(Rados::new),
            is_s3: true,
            gauge: Gauge::default(),
        })
    }

    fn failed(&self, name: &str, error: object_store::Error) -> PackError {
        if self.endpoints.is_missing(&error) { PackError::Missing(name.into()) } else { unavailable(error) }
    }
}

#[async_trait]
impl PackStore for Objects {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        let (path, mut _turn) = (Path::from(name), None);
        if let Some(folder) = self.folder.as_ref().filter(|_| content.len() > SMALL_PACK_BYTES) {
            if space::check(&folder.path, PLENTY_BYTES).is_err() {
                _turn = Some(self.near_the_end.lock().await);
            }
            space::check(&folder.path, space::LEFT_BY_PACKS + content.len() as u64).map_err(unavailable)?;
        }
        let put = || async {
            self.endpoints
                .call(|store| store.put(&path, content.clone().into()))
                .await
                .map(drop)
                .inspect_err(|error| self.gauge.note_failed_put(&error.to_string()))
                .map_err(unavailable)
        };
        match &self.folder {
            Some(folder) => folder.mount.change(path.as_ref(), true, put).await,
            None => put().await,
        }
    }

    async fn has(&self, name: &str) -> Result<bool, PackError> {
        match &self.folder {
            Some(folder) => folder.mount.has(Path::from(name).as_ref()).await.map_err(unavailable),
            None => is_found(self.get(name).await),
        }
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        let path = &Path::from(name);
        let read = self.endpoints.call(|store| async move { store.get(path).await?.bytes().await });
        read.await.map_err(|e| self.failed(name, e))
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        if let Some(rados) = &self.rados
            && let Some(bytes) = rados.read(name, range.clone()).await
        {
            return Ok(bytes);
        }
        let path = Path::from(name);
        let cut_short = || PackError::Missing(format!("{name}, as far as byte {},", range.end));
        if let Some(folder) = &self.folder {
            return folder.read(path.as_ref(), range.clone()).await.map(Bytes::from).map_err(|error| {
                match error.kind() {
                    ErrorKind::NotFound => PackError::Missing(name.into()),
                    ErrorKind::UnexpectedEof => cut_short(),
                    _ => unavailable(format!("cannot read {name}: {error}")),
                }
            });
        }
        match self.endpoints.call(|store| store.get_range(&path, range.clone())).await {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => Ok(bytes),
            Ok(_) => Err(cut_short()),
            Err(error) if PAST_THE_END.iter().any(|word| format!("{error:?}").contains(word)) => {
                Err(cut_short())
            }
            Err(error) => Err(self.failed(name, error)),
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        if let Some(root) = &self.folder {
            return root.list(folder).await.map_err(unavailable);
        }
        let path = Path::from(folder);
        let listing = self.endpoints.call(|store| store.list(Some(&path)).try_collect::<Vec<_>>());
        let entry = |object: ObjectMeta| PackEntry {
            name: object.location.into(),
            size: object.size,
            stored: object.last_modified.into(),
        };
        let mut entries: Vec<_> = listing.await.map_err(unavailable)?.into_iter().map(entry).collect();
        entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(entries)
    }

    async fn list_own(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        match &self.folder {
            Some(root) => root.list_in_one_root(folder).await.map_err(unavailable),
            None => self.list(folder).await,
        }
    }

    async fn folders(&self) -> Result<Vec<String>, PackError> {
        let listing = self.endpoints.call(|store| store.list_with_delimiter(None)).await;
        let mut folders: Vec<_> =
            listing.map_err(unavailable)?.common_prefixes.into_iter().map(String::from).collect();
        folders.sort_unstable();
        Ok(folders)
    }

    async fn folders_in(&self, folder: &str) -> Result<BTreeSet<String>, PackError> {
        let path = Path::from(folder);
        let listing = self.endpoints.call(|store| store.list_with_delimiter(Some(&path))).await;
        Ok(listing
            .map_err(unavailable)?
            .common_prefixes
            .iter()
            .filter_map(|it| Some(it.filename()?.into()))
            .collect())
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        if let Some(root) = &self.folder {
            let delete = || async { root.delete(name).await.map_err(unavailable) };
            return root.mount.change(name, false, delete).await;
        }
        let path = Path::from(name);
        match self.endpoints.call(|store| store.delete(&path)).await {
            Err(e) if !self.endpoints.is_missing(&e) => Err(unavailable(e)),
            _ => Ok(()),
        }
    }

    fn space(&self, _group: u16) -> Option<space::Space> {
        self.folder.as_ref().map_or_else(|| self.gauge.space(), |folder| space::of(&folder.path))
    }

    async fn measure_space(&self, _group: u16) -> Option<space::Space> {
        match &self.folder {
            Some(folder) => {
                space::of(&folder.path).or(folder.path.is_dir().then_some(space::Space::UNLIMITED))
            }
            None => self.gauge.measure(self).await,
        }
    }

    fn may_put_late(&self) -> bool {
        self.is_s3
    }

    fn may_be_unmounted(&self) -> bool {
        self.folder.is_some()
    }

    fn remounts(&self) -> u64 {
        self.folder.as_ref().map_or(0, |folder| folder.mount.changes())
    }
}

fn unavailable(error: impl Display) -> PackError {
    PackError::Unavailable(s3::without_body(&error.to_string()))
}
