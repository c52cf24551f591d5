# F2107: two RESINFO records stopped BIND, and an expire time of 0 stopped Unbound

**Found by.** A model that tested Halden against stock DNS servers.

**How it showed.** BIND failed every transfer. Unbound answered SERVFAIL, and fetched the zone without pause.

**Cause.** The gate knew of neither.

**Fix.** Unless forced, it refuses a second RESINFO record at a name, a refresh or retry time of 0, and an expire time below the refresh time. A zone that has such times already goes on.

**Test.** `TestWhatWouldStopBINDOrUnboundIsRefused`.
