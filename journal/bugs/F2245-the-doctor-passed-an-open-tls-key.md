# F2245: the doctor passed a TLS key that stops the next start

**Found by** a model testing the operator's tools.

**How it showed.** A renewal left `tls.key` with mode 644. The doctor exited with 0.

**Cause.** It read neither the TLS files nor the main token.

**Fix.** It reads both, as a starting replica does.

**Cost.** None.

**Test.** `TestASecretThatOthersCanReadIsFound`.
