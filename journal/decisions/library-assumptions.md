# Four assumptions about libraries and system calls

**TLS was hidden from net/http.** The listener terminates TLS so that it can meter the plaintext. net/http then skipped its cipher check and served HTTP/2 over a CBC suite, and `Request.TLS` was nil.
Giving the connection a `ConnectionState` method looks like the fix, but in Go 1.26 a connection that has one and is no `*tls.Conn` never gets HTTP/2 (`server.go`, `c.tlsState == nil && protos.UnencryptedHTTP2()`). So the server offers only the six suites that HTTP/2 permits, and a wrapper sets `Request.TLS`.

**Streams were counted through `SetReadDeadline`**, with a read timeout of 100 years, which nothing documents. The meter already finds each frame header, so it now counts the HEADERS frames whose stream id is new.

**A file's identity could be restored.** `dd conv=notrunc` with `touch -r` keeps the inode, the modification time and the reserved blocks, and `rsync --archive --inplace` does not even write the file. The change time would catch only the first, and would make `chown` look like a copy.
Each start of a validator now creates a new identity file, logs it, and removes the old one, so an earlier backup matches no file. A backup of the running process that is restored in this way before its next start still passes, like a disk snapshot.
The file is also synced with `fsync`, since `fdatasync` need not persist its time.

**The lock on a key file** failed on NFS for mode 0400. Only the nonce file needed it, and both are gone.
