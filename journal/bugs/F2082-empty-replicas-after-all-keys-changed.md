# F2082: empty replicas never resume after every witness has changed its keys

**Found by** a model testing the operator's work.

**How it showed.** A handover gave every witness new keys. All replicas then lost their disks, and none led again.

**Cause.** An empty replica knows only its pinned roster, and can authenticate no witness of the later one.

**Fix.** A replica that gets nowhere asks a node whose packets it cannot open for the next handover, in pages that are not sealed (`transport/pages.go`). It checks the certificate and the approvals as a client would.
It keeps that roster as `data/roster.now`, and starts again with it, within the same process (`node/handovers.go`). No answer is larger than its question.

**Cost.** About 3 s for each handover. Witnesses of 2b0540e1 give no pages, and a flood from strangers can keep a replica asking the wrong ones. An operator's `roster.now` works as before, and is still needed after a change of the authority's key.

**Tests.** The script `empty-replicas-after-all-keys-changed` fails without the fix. `TestAHandoverComesInPagesOrNotAtAll` and `FuzzOpenRoster` have the parts. A model testing the fix found that it ended after one handover, since the saved roster was only peeked at, and so accepted no certificate. `empty-replicas-after-two-handovers` plays that.
