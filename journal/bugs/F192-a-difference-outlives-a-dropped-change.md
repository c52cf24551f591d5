# F192: a whole zone's difference was published without a change that had led to its zone

**How it showed.** A large change was lost with a disk and dropped. A difference behind it was then made to another zone than its own.

**Cause.** The gate judges each change with all those before it, and only in a signed zone did they go with one that was dropped.

**Fix.** They always do (`abandon` in `authority/blobs.go`). None is confirmed, and their senders send them again.

**Cost.** Those repeats, in a double fault.

**Tests.** `TestADifferenceIsDroppedWithAChangeBeforeIt` fails without the fix.
