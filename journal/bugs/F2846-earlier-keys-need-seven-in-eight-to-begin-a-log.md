# F2846: keys of an earlier release need seven in eight of the witnesses to begin a log

**Found by** a model testing the operator's tools. It came with the fix of [F2004](F2004-a-key-beside-anothers-record.md).

**How it shows.** The operators make their keys with 2b0540e1, and upgrade before the log begins. With 8 of 10 running it does not begin, and with 9 it does. Release 2b0540e1 begins with 7.

**Cause.** Such a first record names no key, so it counts as an image. An image must hear seven in eight of its peers say that the log has not begun.

**Ended** by [Old programs go](../old-programs-go.md). Each founder declares its record with `halden witness newest`, and the log begins with a threshold. `TestKeysOfAnEarlierCommitBeginALogOnceTheyAreDeclared` plays that.
