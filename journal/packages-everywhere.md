# Packages that install anywhere, an image and a chart

**The problem.** One line in package.json failed a whole project's install on macOS, pip refused the wheel there and on Alpine, `cargo install` gave a command whose `run` failed, and there was no image.
We knew from a trial of 0.1.0 as a new user.

## Python: one name and two wheels

| option | why not |
| --- | --- |
| A pure `pagefold` that depends on `pagefold-native` under a marker | No marker tells musl from glibc, so Alpine would still fail. An install from a git URL would ask a registry for a name that anybody could take. |
| **Two wheels of one name,** one pure and one `manylinux` | Chosen. pip picks by the platform's tags, and lock files list both. |

## Node: an optional peer

The usual way is an `optionalDependencies` entry. npm would then ask the registry for `pagefold-linux-x64` whenever the tarball is installed alone, and we have not published that name. So it is an optional peer,
which npm never fetches by itself, and the project lists it with `--save-optional`. Once the names are published, the usual way saves users that line.

`load()` enters both better-sqlite3 and `node:sqlite`. Loading only the one that seems to be used would let the other write a listed file locally. For the same reason it refuses a better-sqlite3 that the
program can find and the package can't. That was a hard error before only because the package could not start without the driver.

That missed a copy which only an ORM can find: `load()` succeeded by `node:sqlite`, and the ORM wrote a local file in silence. So with no better-sqlite3 in sight, any add-on with `sqlite` in its name is refused as it loads.
Where `node:sqlite` can't load extensions, as under `--permission`, the first version passed over it, and so it wrote local files in silence. Now its connections refuse every file.

## Local files only when told

Falling back to a local file wherever the extension is missing would turn a wrong base image into lost orders. So the packages refuse to load, and `PAGEFOLD_LOCAL` is the only way. It names a folder that must exist,
so that `0` or `false` can't switch it on. It is refused beside `PAGEFOLD_URL` or `url=`, in case a developer's settings reach production, and it warns.

## `cargo install`

Cargo installs only programs, and depending on another package's `cdylib` needs a nightly compiler. glibc will not preload an executable, and a program that is linked with `-shared` has the wrong model of thread-local storage.
So `build.rs` builds the libraries with a second Cargo, and the command carries them. It does so only in Cargo's own checkout of a git URL, since every other build has them beside the command already.
Cargo does not read a git checkout's `.cargo/config.toml`, so that build's SQLite has no mathematical functions unless the user sets the variable.
An install from a git URL was tried once by hand, with `--debug`, and its `demo` and `run` worked. CI only tests the unpacking, since that build takes as long as all the others.

## The image and the chart

The image is put together by umoci from three Debian packages' libraries. That needs no engine and no root, and takes seconds. Its test does not restate the chart: it reads the rendered pods, and gives their
arguments, variables, volumes, user and probes to bubblewrap. What that can't show is Kubernetes' own part: DNS, the volumes' owners, rolling updates and evictions.

A server listens on its pod's name and not on `0.0.0.0`, which works with either kind of address. It has a volume though that is only a cache, since a purge must account for every disk that has held pages.
