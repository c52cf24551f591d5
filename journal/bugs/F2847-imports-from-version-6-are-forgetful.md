# F2847: witnesses that version 5 or 6 exported keep a stopped log from going on

**Found by** a model testing the operator's tools. Release 2b0540e1 has it too.

**How it shows.** The replicas are stopped for the upgrade. Two witnesses of four are exported by version 5 or 6, and imported by this release. Both are forgetful, and no replica ever leads.

**Cause.** Those exports lack the drafts and orders. Only a leader readmits a witness that has lost those, and a claim needs a threshold that have not.

**Ended** by [Old programs go](../old-programs-go.md). The importer declares the export with `halden witness newest`, and is then not forgetful. An export of version 6 never had the drafts, so the guide has the replicas stop first. `TestWitnessesOfAnEarlierCommitSitOutUntilTheyAreDeclared` plays that.
