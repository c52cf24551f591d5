# F2039: `shop.tld#ours` in a list of names watched another name

**Found by** a model testing Halden against what it relies on.

**How it showed.** The monitor said once that the name had no records, and exited with 0 when `shop.tld.` was redelegated.

**Cause.** Comments were known only at the start of a line, and only a few marks were refused in a name.

**Fix.** A `#` or `;` begins a comment anywhere, unless it is escaped. A listed name may have letters, digits, `-_.*` and escapes, and nothing else. An argument with a bare space, comma, colon or `#` is refused too.

**Cost.** An odd name needs escapes.

**Tests.** `TestACommentIsNoPartOfAName`, which failed before.
