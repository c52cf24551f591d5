# F2083: a witness that missed its own change of keys never returned

**Found by** a model testing the operator's tools.

**How it showed.** A witness was down while the roster with its next keys took office, and the other nodes restarted. It never caught up.

**Cause.** It greeted everybody only with the key that its own, outdated roster listed.

**Fix.** It also offers its next key to a replica that it has not heard for 30 s, and to everybody while it has heard nobody for that long.

**Cost.** A second copy of those packets, while a witness has next keys.

**Test.** `TestANodeThatMissedItsChangeOfKeysIsHeard`.
