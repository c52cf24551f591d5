# F944: an edit of `@` was confirmed, and made a new name

**How it showed.** A tester of the clients sent `replace @ 60 TXT new`. It left the apex alone, and published the name `\@.`. Quotes and `;` in an owner became part of the name too.

**Cause.** An owner's bytes were all taken as they were, unlike those in the record's data and in a zone file.

**Fix.** A name that is `@`, or has `"`, `(`, `)` or `;` without an escape, is refused. That goes for lookups, watched names and a token's names too.

**Cost.** Such a name must be written with its escapes, as `halden` prints it.

**Tests.** `TestAnOwnerThatAZoneFileWouldReadOtherwiseIsRefused` failed before.

**Attack.** A tester typed them in full width. The mapped name is checked too.
