# F915: `halden setup replica` copied addresses that only the original has

**How it showed.** A tester of the guides noticed it. With `notify` as in the guide to zones, or a host in `[https] listen`, the new replica was told to listen at another machine's address.

**Cause.** Only `listen`, `advertise` and `http` were rewritten.

**Fix.** Where either names a host other than loopback, the new replica listens at that port on all of its addresses, and the command says so. `http` has neither TLS nor TSIG, so it is not widened: the command says if that needs changing.

**Cost.** An operator who wants one interface only must narrow the address again.

**Tests.** `TestAFurtherReplicaDoesNotListenAtTheOriginalsAddresses` fails without the fix.
