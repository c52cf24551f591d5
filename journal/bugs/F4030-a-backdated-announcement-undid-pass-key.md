# F4030: a backdated announcement undid `--pass-key`

**Found by** [the fourth independent test of the private log](../testing-the-private-log.md#the-fourth-attempt). No release has it.

**How it shows.** A new reader is given `--pass-key`. Its first head has that key in use, and announces another with a date long past. The next statement switches, and the reader gives a hijack under the other key. One `halden lookup` reads two statements, which is enough.

**Cause.** The flag was compared only with the key in use, and a new reader believes the date of an announcement.

**Tests.** `TestABackdatedAnnouncementDoesNotUndoTheFirstKey`.

**Fix.** The first head may use or announce only keys that the flag names, and the flag takes several. So in the week of an honest announcement, a new reader with the flag needs both ids, and says so.
To count the week from the reader's start was the other option. A resolver would then have failed days later, at an honest switch.
