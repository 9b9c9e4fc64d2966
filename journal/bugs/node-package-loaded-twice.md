# A second copy of the Node package fails in the same process

**Found by** an independent tester of the clients, on be8351f.

**How it showed.** Under `jest -i` the second test file failed with "Cannot read properties of undefined (reading 'prepare')".

**Cause.** Jest loads the JavaScript afresh for each file, but better-sqlite3's statements have one prototype in a process. The first copy's wrappers stay on it, and can't use the second copy's connections.

**Still open** (`programs/node_package_loaded_twice_fails`). No fix was tried. To replace the first copy's wrappers would leave its connections unwatched, so a request could be repeated after it has saved something.
