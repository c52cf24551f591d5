# F1081: with our file, a closed BIND served the zone to anyone

**How it showed.** An address that BIND refused before got the root's keys, signed.

**Cause.** A zone of BIND's own goes by `allow-query`, which allows all by default.

**Fix.** Only this machine reaches the view that has the copy. All others are judged as before.

**Tests.** `TestTheDNSServerAnswersNoStranger`.
