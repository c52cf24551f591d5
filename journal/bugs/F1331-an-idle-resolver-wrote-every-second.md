# F1331: an idle resolver wrote to its disk every second

**Cause.** The client stored its mark at each statement.

**Fix.** The resolver holds the mark in memory, and stores it before it offers another zone, every hour, and at a stop. See [polling](../polling.md).

**Test.** `TestTheMarkIsWrittenOnlyWhenItMustBe`.
