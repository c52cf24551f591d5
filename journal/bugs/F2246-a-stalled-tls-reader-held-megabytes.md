# F2246: a stalled reader over TLS held megabytes

**Found by** a model testing the operator's tools.

**How it showed.** Each held 2.8 MB in the kernel, and a plain one 64 KiB.

**Cause.** Only the plain listener limited unsent bytes.

**Fix.** Both do.

**Cost.** None.

**Test.** `TestTheKernelHoldsLittleForAReaderOverTLS`.
