# F5091: one start before the disk is mounted makes the true folder sit out

**Found by** a model testing Halden against its brief, in 0.8.0. It is in 0.7.1 too.

**How it shows.** One of four witnesses is away. Another starts once on its bare mount point, and signs nothing. With its intact folder back it sits out, and the log stays stopped. If the mirror is emptied after the mistaken start, the log goes on.

**Cause.** The empty record writes its sit-out to the mirror, and the true folder takes that for one that it has lost track of.

**Still open.** No fix has been tried. A record that began empty, and has not drawn its nonce, has signed nothing. So its mirror need hand no sit-out to an original folder.

**Test.** The story `a-start-before-the-disk-is-mounted-stops-the-log`.
