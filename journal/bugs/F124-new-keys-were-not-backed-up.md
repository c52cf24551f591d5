# F124: the guide had a witness's old backups destroyed, and never said to back up its new keys

**How it showed.** By reading. After a change of keys as written, a lost disk cost the witness its seat. The authority was told to back up its new key
only after the handover.

**Cause.** An omission.

**Fix.** Both guides say to back up the `.next` file before the handover, and so does `halden keygen next`.

**Cost.** None.

**Tests.** `TestTheGuidesSayToBackUpNewKeys` fails without the fix.

**Attack.** A second reader read both guides, and found nothing.
