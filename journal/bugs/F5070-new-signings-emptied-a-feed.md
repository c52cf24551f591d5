# F5070: new signings pushed a hijack out of an archive's feed

**Found by** a model testing the owner's tools.

**How it shows.** After twelve signings of 3 MB each, a name's feed had no entry, though the archive's index listed a hijack.

**Cause.** One feed reads at most 32 MiB. Statements that only renew signatures used that up, and the feed ended without a word.

**Fix.** The archive remembers, of each large statement that it has read, the few names with edits of substance. So each signing is read once for all feeds, and the next request goes further back. A feed that ends early says so in its last entry.

**Cost.** It remembers up to 256 names for each of 1,000 statements, and forgets them at a restart. To note this in the index would have changed a stored format.

**Tests.** `TestNewSigningsPushNoEditOutOfAFeed`.
