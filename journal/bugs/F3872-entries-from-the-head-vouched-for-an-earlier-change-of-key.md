# F3872: entries from the head vouched for an earlier change of key

**Found by** [the second independent test of the private log](../testing-the-private-log.md#the-second-attempt). No release has it.

**How it shows.** As [F3783](F3783-a-light-monitor-missed-a-hijack-under-a-new-key.md), for a light monitor that keeps running. While it catches up, any change that has it fetch an entry also brings the new key's entries, as they are at the head. It then reports a routine change of key, and not the hijack.

**Cause.** The alarm asked whether the monitor had the entries, and not from which statement.

**Tests.** `TestEntriesFromTheHeadDoNotVouchForAnEarlierChangeOfKey`.

**Fix.** An entry that was proved after the change of key counts as missing.
