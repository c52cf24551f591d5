# F64: any server could take 1 GiB of a client's memory with an answer of 1.2 MB

**How it showed.** A cache answered `/snapshot/N` with a well-formed trie in gzip.

**Cause.** Go's HTTP client asks for gzip and unpacks it unseen, and a snapshot's root can be checked only at its end. A sibling: the sender chooses the trie's runs, and one for each name takes about a dozen times its bytes.

**Fix.** What a server makes a client hold, it must have sent. The client refuses compression, joins tiny runs as it reads, and takes at most 512 KiB for a single statement.

And it checks a snapshot as it comes: in `/snapshot/N/proven` each branch brings its children's hashes, so a false one is refused within 100 KB of its first false byte.

**Cost.** Caches can no longer compress for this client; in a browser, the browser decides. A new URL and format, with 64 more bytes for each branch, which adds 5% to the root zone and to that of `gov`.
A server of version 5 lacks it, and any liar can claim to. So the plain form is taken only up to 8 MiB, and in a larger zone a client needs one upgraded server. So does one in a browser, which is not shown the old server's 404.

**Tests.** `TestBugOneServerFillsTheClientsMemory`, the first case, `TestReadJoinsTinyRuns`, `TestAFalseSnapshotIsNotReadToItsEnd` and `TestASnapshotWithoutProofsIsTakenOnlyIfItIsSmall` failed before and pass now.
`TestAProvenSnapshotFailsSoonAfterItsFirstFalseByte` and `FuzzReadProven` are new.

**Attack.** A second reader of the first fix showed that a liar who really sent 1 GiB was still listened to until the end. That led to the proven form.
A second reader of that form found nothing, with 300,000 inputs to `FuzzReadProven`. Its tests fail without either check of a hash, and without the limit on the plain form.
