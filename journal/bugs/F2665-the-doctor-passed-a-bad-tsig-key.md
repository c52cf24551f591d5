# F2665: the doctor passed a replica with a bad TSIG key

**Found by** a model testing the operator's tools.

**How it showed.** The key was saved as BIND prints it. `halden doctor` exited with 0, and the replica then did not start.

**Cause.** The doctor read the token and the TLS files, but nothing of `[primary]`.

**Fix.** It reads the zone's name, the keys and `tls_ca` by the function with which a replica starts.

**Cost.** The doctor needs the right to read those files.

**Test.** `TestASecretThatOthersCanReadIsFound`, which failed before.
