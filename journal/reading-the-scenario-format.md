# Where the scenario format can be read two ways

A lab can flatter its system by how it reads its own rules. Where there was a choice, we took the reading that covers
more ticks or charges more time.

| question | choice | why |
| --- | --- | --- |
| Must the same nodes be able for all 3 s after a tick? | No: enough of them at each instant | It covers more ticks, such as those when one replica has just come back and another dies |
| Does a node that was only mildly degraded or skewed wait 3 s to count again? | No | It never stopped counting |
| When does an outage end? | At the next covered tick, for `resume_ms` | That is the letter, but it is 3 to 10 s after the fault is undone, and so measures an ordinary statement. `recover_ms` counts from the undoing |
| May a fault hit a leader that another fault is on? | No, and the report notes it | Victims are among those that no fault hits |
| What does a client get from a killed node? | Silence | On loopback the kernel refuses at once, which would make every fail-over of a client look free |
| Is a tick that was never served `null`? | It is 1e308 | A script that compares `null` with a limit may pass it |

## Faults that are easy to get wrong

**A full disk** is a file size limit of 0 on the released program, so no special build is needed. But it would stop the
audit log too, and a witness abstains if it cannot write there. The fault would then pass even if the witness signed
without storing. So in such scenarios the audit log is a pipe.

**A rollback** needs the victims' folders from before it is known who they are. Copying every folder to disk would stall
every witness's sync just when it is being measured. The lab copies into memory, keeps equal 16 KiB blocks once, spreads
the reading over up to 2 s, and reads a folder again if it changed meanwhile.

**A replaced machine** must not get its witness's first signing record again, or the lab itself would restore an old disk
in silence. So a layout's start script installs that record only when told that it is the first start.

A wrong guess: a test took "a cut-off witness signs nothing stamped during the cut" for granted, and failed. QUIC had kept
the proposals and delivered them afterwards, still fresh. What must hold is that it is in no certificate of that time, and
the test now checks that, for every kind of fault.
