# F3960: the resolver's units could not start

**Found by** following the resolver's guide under a real systemd. No release has it.

**How it shows.** `halden-resolver` and `halden-light` exit at every start with `HALDEN_SOCKETS: ... address family not supported by protocol`, so `halden setup resolver` fails.

**Cause.** The fix of F3700 gave the resolver two Unix sockets, and its units allowed only `AF_INET` and `AF_INET6`. The end-to-end tests have a script in place of systemd, which applies no sandbox.

**Tests.** `TestAUnitMayOpenTheSocketsThatItIsGiven`.

**Fix.** Both units allow `AF_UNIX`. No test runs a unit in its sandbox, so after a change to what a program opens, start its unit under systemd.
