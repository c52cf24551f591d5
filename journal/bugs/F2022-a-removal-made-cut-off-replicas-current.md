# F2022: a removal that was not safe made cut-off replicas deny confirmed changes

**Found by** a model testing the authority.

**How it showed.** Two replicas were cut off, and the third went on. The two were told to remove it. They then gave an old head, 404 for a confirmed change and 401 for a good token.

**Cause.** A leader counts as current without the witnesses if every listed replica follows it. It took the list from its newest orders, which no rival need have seen.

**Fix.** It takes every replica that has been listed since the last safe orders. While it knows of no safe orders, only witnesses can vouch for it.

**Cost.** If an outage begins just after a claim that found no safe plan, the replicas give no head until it ends.

**Tests.** `TestARemovalThatIsNotSafeMakesNoReplicaCurrent`.
