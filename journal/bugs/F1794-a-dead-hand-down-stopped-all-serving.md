# F1794: a hand-down that had died kept every replica from serving

**How it showed.** In 2 of 20,000 storms of writes, seeds 750911 and 751825. The log went on, but no replica answered a client again. No release had it.

**Cause.** The leader had a set of two, and heard of a higher sub-ballot just before its standby restarted. It would renew only if it knew of no rival, or if the log stood still, and alone it kept the log moving. The standbys claim nothing while a leader is in touch.

**Fix.** A higher ballot is no rival once most replicas are in touch, and none of them has promised it.

**Tests.** `TestAHandDownThatHasDiedKeepsNoLeaderFromServing` fails without the fix, and both seeds pass with it.
