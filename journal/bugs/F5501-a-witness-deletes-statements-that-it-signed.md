# F5501: a witness that is short of disk deletes statements that it signed

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** After some years on a disk of the guide's size, a witness answers 503 for most old statements. Any signer was meant to serve them.

**Cause.** By default it [thins its history to a share](../a-share-of-the-history.md), so that a full disk does not stop it signing.

**Fix, in part.** The witness redirects such a reader to one of the authority's URLs, which it knows from its application. Replicas keep everything, or redirect to an archive in turn, and readers verify whatever they get. So a reader that knows only one signer gets every statement.
It does so only while it has news of the log, and its last application was taken. Otherwise the replicas may be gone, and a 503 lets a cache try the witnesses that hold the share.

**Considered.** Keeping everything: no disk does that for ever, and all would fill in the same week. Redirecting to a holder of the share: witnesses know only each other's UDP addresses.
Fetching the statement from a holder for the reader: what a ledger stores stays for years, so strangers could fill the disk, and a path that stores nothing would be a new one through `catchup`.

**Cost.** Replicas get the readers of old history, within their limits on readers.

**Tests.** `TestAWitnessThatHasThinnedSendsReadersToAReplica` and `TestReadersAreSentOnlyToAnAuthorityThatAnswers`. With real processes, a thinned witness led `curl` to each statement that it lacked.

**Open, and not shown in CI.** In an outage, or at a witness that was listed by hand and has never applied, the reader gets 503 and must ask another.
