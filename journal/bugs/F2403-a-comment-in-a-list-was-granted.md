# F2403: a name that was commented out was given to a token

**Found by** a model trying to break the fixes.

**How it showed.** The line `# d3.tld` in `--only` granted that name.

**Cause.** The first fix of F2250 parted items at spaces too.

**Fix.** An item with a space in it, or a `#` before it, is refused.

**Cost.** None.

**Test.** `TestAListHasEveryLine`.
