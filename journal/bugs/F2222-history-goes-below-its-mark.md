# F2222: `history` took a head below its mark

**Found by** a model testing the clients and connectors.

**How it showed.** A state had seen a hijack. A server replayed an earlier head, and `history --replay --state` left the hijack out and exited with 0.

**Cause.** `Client.Newest` had no floor.

**Fix.** It refuses a head below the mark, as `Head` does.

**Cost.** An archive that restarts waits for a server that has come as far as its own mark.

**Tests.** `TestTheNewestHeadIsNotBelowTheMark`, which failed before.
