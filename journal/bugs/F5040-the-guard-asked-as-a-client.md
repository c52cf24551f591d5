# F5040: the guard looked servers up as an ordinary client

**Found by** models testing the guard, and Halden beside other software.

**How it showed.** Sound domains got SERVFAIL when their hoster's signatures had expired, when a block list named their server, or when `ip-ratelimit` held back the guard's lookups.

**Cause.** The guard asked the resolver for each server's address. A resolver validates, filters and limits its clients' questions, and not its own search for servers.

**Fix.** The guard reads the addresses in the resolver's own search, which passes it anyway. When it must ask, it sets CD.

**Open, and not shown in CI.** After a restart of the guard alone, the resolver has addresses that the guard has not seen. If a block list covers all of a domain's servers, and their names are in no guarded zone, that domain fails until the resolver looks one up again.

**Tests.** `TestAnAddressIsLearnedFromTheReplyThatPasses` and `TestTheResolverIsAskedWithoutValidation`.
