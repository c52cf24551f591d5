# F5091: one start before the disk is mounted makes the true folder sit out

**Found by** a model testing Halden against its brief, in 0.8.0. It is in 0.7.1 too.

**How it shows.** One of four witnesses is away. Another starts once on its bare mount point, and signs nothing. With its intact folder back it sits out, and the log stays stopped. If the mirror is emptied after the mistaken start, the log goes on.

**Cause.** The empty record writes its sit-out to the mirror, and the true folder takes that for one that it has lost track of.

**Fix.** A record that began empty is *blank* while it sits out and has drawn no nonce. It reads the mirror, and writes nothing there, nor does its acceptor. So the true folder finds the mirror as it left it, or finds none.
The record joins the mirror before any peer hears of it, and the acceptor before it keeps anything. The file `record-blank` carries that over a restart. It names the incarnation, so it says nothing of a record that is restored beside it.

**Considered.** A flag in the mirror, by which the true folder would ignore the sit-out. But the empty record also overwrites the mirror's incarnation, its settled number and its drafts, on which the mending of a backup rests.
A field in `record-owner` would keep earlier releases from starting.

**Cost.** One more small write at a start from an empty folder. If the log goes on during the mistaken start, the true folder still sits out, as it must: that log does not need it.

**Tests.** `TestAStartFromAnEmptyFolderCostsTheTrueOneNothing`, and the model's case `a-mistaken-start-tells-the-mirror`. Two more in `blank_mirror_test.go` hold the joining. The story `a-start-before-the-disk-is-mounted-stops-the-log` showed it.
