# F5501: a witness that is short of disk deletes statements that it signed

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** After some years on a disk of the guide's size, a witness answers 503 for most old statements. Any signer was meant to serve them.

**Cause.** By default it [thins its history to a share](../a-share-of-the-history.md), so that a full disk does not stop it signing.

**Open, and not shown in CI.** No other way has been tried. The ledger's tests treat the thinning as intended.
