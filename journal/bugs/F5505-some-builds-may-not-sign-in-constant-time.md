# F5505: some builds of a witness may not sign in constant time

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** `halden version` ends in `gnark-crypto`. That is so in [every build without `blst`](../../docs/installing.md#signing-in-constant-time). Other witnesses can time its answers.

**Cause.** That library does not claim to take constant time. Halden masks the key for each signature.

**Open, and not shown in CI.** Nobody has measured whether the key still leaks, and there is no test.
