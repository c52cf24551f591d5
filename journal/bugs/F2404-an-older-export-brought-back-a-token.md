# F2404: an older export brought back a replaced token

**Found by** a model trying to break the fixes.

**How it showed.** A replica that was set up from an export of version 7 took the old main token.

**Cause.** The first fix of F2251 pointed the setting at the export's file `token`, which that version took by its name.

**Fix.** An export says that its files are the configured ones. One that does not, and names other files, is refused.

**Cost.** None.

**Test.** `TestAnExportWhoseTokenMayBeStaleIsRefused`.
