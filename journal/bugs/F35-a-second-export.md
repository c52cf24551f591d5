# F35: a second export brought back an old record

**How it showed.** A witness had moved, and its new machine died. The old one said "import it here again", `export` made another file without a word, and the witness signed twice.

**Cause.** A repeated export was meant for a file that had been lost. The folder cannot know whether the first was lost or used.

**Fix.** A second export is a backup, and whoever imports it sits out. So does a folder that is given back the very record that left it. The error now names `halden witness restored`.

**Cost.** A sit-out of about 35 s after a lost file, or a move that is called off. A copy of the first file that is imported in a third folder is a silent restore, as in [F36](F36-an-old-disk-signs-twice.md).

**Tests.** `TestBugASecondExportBringsBackAnOldRecord`, the first case, failed before and passes now. `TestACopyOfTheFirstExportDoesNotReviveItsFolder` has the sibling, and shows that a real move back costs nothing.

**Attack.** A second reader found that an older file could still revive a folder: [F210](F210-an-earlier-export-revives-its-folder.md).
