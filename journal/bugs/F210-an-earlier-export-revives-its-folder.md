# F210: an earlier export revived its folder

**How it showed.** A witness had come to a folder by an import, signed there, and moved on. The file with which it had come was imported there again, and it signed a second statement at one number.

**Cause.** The fix of [F35](F35-a-second-export.md) distrusted only a record that was the same as the one that had left. An older one passed, though the folder knew better.

**Fix.** A record that comes back no further on than it left sits out.

**Cost.** None: a real move back has signed further.

**Tests.** `TestAnEarlierExportDoesNotReviveItsFolder`, which is the first case, failed before and passes now.

**Attack.** Another reader went through the fix, saw its test fail with the rule taken out, and found nothing more.
