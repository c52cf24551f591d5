# F64: any server could take 1 GiB of a client's memory with an answer of 1.2 MB

**How it showed.** A cache answered `/snapshot/N` with a well-formed trie in gzip.

**Cause.** Go's HTTP client asks for gzip and unpacks it unseen, and a snapshot's root can be checked only at its end. A sibling: the sender chooses the trie's runs, and one for each name takes about a dozen times its bytes.

**Fix.** What a server makes a client hold, it must have sent. The client refuses compression, joins tiny runs as it reads, and takes at most 512 KiB for a single statement.

**Cost.** Caches can no longer compress for this client. A liar that really sends 1 GiB is still listened to until the end, since no statement gives its snapshot's size. In a browser, the browser decides on compression.

**Tests.** `TestBugOneServerFillsTheClientsMemory`, the first case, and `TestReadJoinsTinyRuns` failed before and pass now.

**Attack.** A second reader confirmed what is left, and marked `TestAFalseSnapshotIsNotReadToItsEnd`. A fix needs the snapshot's size in the statement, or a download in parts with proofs, and neither was tried.

**Still open.** A server that really sends a false snapshot can make a monitor or a resolver hold up to 1 GiB of it before it is refused. Nothing false is accepted; take such a server, which the log names, off the list.
