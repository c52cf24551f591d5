# F2228: `halden monitor a.tld,b.tld` watched one odd name

**Found by** a model testing the clients and connectors.

**How it showed.** The monitor exited with 0 through a hijack of `a.tld`.

**Cause.** Only names in a file were checked for marks that suggest a misreading.

**Fix.** An argument with a bare space, comma, colon or `#` is refused, as a part of [F2039](F2039-a-comment-becomes-part-of-a-name.md).

**Cost.** Such a name needs a backslash.

**Tests.** `TestAnArgumentIsOneName`, which failed before.
