# F705: the authority's key was changed although a replica did not have it

**How it showed.** A tester of the core cut off a replica that lacked the next key, and had a roster with that key proposed and approved. The replica came back just before a tick, and the handover was issued. It was shut out until the key was copied.

**Cause.** The leader took "able" for "has the next key". A replica says that it is unable only once it has applied the proposal, and fetched its file.

**Fix.** Each replica must also have applied the log as far as the proposal, and it says that it lacks something until it has read that file (`allHaveNextKey` in `authority/handover.go`).

**Cost.** A change of the key also waits for a replica that is fetching a large change.

**Tests.** `TestTheKeyIsNotChangedWhileAReplicaThatHasBeenAwayLacksIt` failed before at four of its five moments, and passes now.
