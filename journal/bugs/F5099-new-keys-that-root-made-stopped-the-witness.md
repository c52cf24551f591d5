# F5099: new keys that root had made stopped the witness

**Found by** a model following the guides. Release 0.8.0 has it.

**How it showed.** `halden keygen next` in a root shell left a file that the witness could not read, and it no longer started.

**Cause.** The new file belonged to whoever ran the command.

**Fix.** It gets the owner of the present key, for a replica too.

**Test.** `TestNextKeysThatRootMakesBelongToTheNode`.
