# F741: a witness that had left the roster said 503 for tiles that it had

**How it showed.** A tester suspected it, and a test showed it.

**Cause.** A witness that cannot catch up serves what a URL names by a number that it has reached. A tile's URL names its statements in another way.

**Fix.** A tile counts as its last statement (`tileOf`).

**Cost.** None.

**Tests.** `TestAStrandedSignerServesTheTilesThatItHolds` fails without the fix.
