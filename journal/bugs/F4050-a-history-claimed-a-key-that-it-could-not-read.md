# F4050: a history claimed a key that it could not read

**Found by** [the fifth independent test of the private log](../testing-the-private-log.md#the-fifth-attempt). No release has it.

**How it shows.** `--state` has the pass of `co.tld` under a second key, but not that of `shop.co.tld`, as after watching a neighbour. The registry puts that key in use, with a hijack of `shop.co.tld`. `history --replay` says that it lists the entries under both keys, and shows neither the hijack nor the switch.

**Cause.** A key counted as readable if the reader had any pass under it.

**Tests.** `TestAHistoryClaimsNoKeyOfWhichItLacksAPass`.

**Fix.** A history claims only the keys under which it has every pass. At a switch to another, it says that it lists only some entries. It also says that for glue, whose delegation's pass would have been enough.
