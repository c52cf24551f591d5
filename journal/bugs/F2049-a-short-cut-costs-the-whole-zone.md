# F2049: after a cut of 40 s a resolver fetched the whole zone

**Found by** a model testing the connectors.

**How it showed.** With a zone of 20 MB and 3 Mbit/s, one changed record came 61 s after the link was back.

**Cause.** Any wait of 30 s was taken to mean that the servers lack the next statement.

**Fix.** Replay is given up only for a statement that is known to be published and could not be had, and not if the head could not be had either.

**Cost.** If all servers have indeed pruned one of the last 600 statements, the whole zone is fetched 30 s later.

**Tests.** `TestACutCostsNoSnapshot`, which failed before.
