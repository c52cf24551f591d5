# F442: one silent witness stopped a sole replica with an old disk

**How it showed.** The replica inquired for as long as any witness did not answer, and published nothing.

**Cause.** [F8](F8-an-old-disk-led-alone.md)'s watch for another leader began its next inquiry once the next ask was due. While a witness was silent, the inquiry had always just put that off.

**Fix.** Only an inquiry that everyone has answered waits for that time (`rival.go`).

**Tests.** `TestOneSilentWitnessDoesNotStopASoleReplicaWithAnOldDisk` failed before and passes now.
