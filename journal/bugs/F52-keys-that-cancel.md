# F52: two liars with keys that cancel got honest relays marked as liars

**How it showed.** A relay added the valid pieces of two witnesses with the keys k and -k. Their sum is the identity, which never verifies,
so the leader blamed the relay.

**Cause.** The relay took a sum of valid pieces to be valid. The simulator could not show it, for its stand-in had no such keys and accepted
the identity.

**Fix.** A relay does not report a sum that is the identity; that came with 87c172f. The stand-in now has the identity, refuses it as BLS
does, and gives keys that cancel to witnesses named `plus-X` and `minus-X`.

**Cost.** None.

**Tests.** `TestBugKeysThatCancelFrameHonestRelays`, which first showed it, passes. `TestKeysThatCancelDoNotFrameARelay` now runs with BLS
and with the stand-in. All three fail if the relay reports the identity.

**Attack.** A second reader followed a sum that is the identity through the relay and the audit, and found no other way to frame anyone.
