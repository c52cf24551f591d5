# F2648: an old replica dropped the name of `halden serial --from`

**Found by** a model testing [the rule for two servers](../which-server-to-believe.md).

**How it showed.** During an upgrade the command succeeded at a replica of version 7, which ignored the name.

**Cause.** The name was in the query.

**Fix.** It is in the path, which such a replica does not know. Until all replicas are upgraded, an old one still follows any server that is ahead.

**Cost.** `--from` fails at a replica of version 7, so upgrade all replicas first.

**Test.** `TestTheServerThatAnOrderNamesIsInItsPath`.
