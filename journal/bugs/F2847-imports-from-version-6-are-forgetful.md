# F2847: witnesses that version 5 or 6 exported keep a stopped log from going on

**Found by** a model testing the operator's tools. Release 2b0540e1 has it too.

**How it shows.** The replicas are stopped for the upgrade. Two witnesses of four are exported by version 5 or 6, and imported by this release. Both are forgetful, and no replica ever leads.

**Cause.** Those exports lack the drafts and orders. Only a leader readmits a witness that has lost those, and a claim needs a threshold that have not.

**Still open.** No fix was built, since what the file lacks may be the only copy of a stamped draft. To export with this release avoids it. The script `an-import-of-version-6-does-not-end-the-wait-for-it` shows it.

**Cost.** The log stands still until enough of the operators run `halden witness end-sit-out`.
