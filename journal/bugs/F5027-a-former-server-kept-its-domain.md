# F5027: a server whose glue had left the log kept an unsigned domain

**Found by** a model testing the guard.

**How it showed.** A hijacker's glue was repaired in the log. A minute later, with no TTL above 17 s, BIND and Unbound still gave the hijacker's answers for new names.

**Cause.** The guard took an address for a server's if the resolver said so. The resolver had it from the former server, which the guard then let renew it.

**Fix.** For a name in a guarded zone, the resolver's word no longer counts. An address counts if the log has it, or a server of the name's present delegation gave it. It carries the digest of that delegation, and is void under any other.
What a server says lasts no longer than the word for its own address, so it cannot renew itself. [The decision](../where-the-guard-gets-addresses.md) has the options.

**Cost.** After a restart, the guard traces such names itself, from the log down.

**Tests.** `TestAnAddressEndsWithTheDelegationThatVouchedForIt` and `TestAnAddressCannotVouchForItself`.
