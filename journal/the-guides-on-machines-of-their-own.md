# The guides, on machines of their own

## The problem

The guides had been followed with a mount namespace for each machine and a script in place of `systemctl`. So the units had never
run, no node had a clock of its own, and the steps for outages and evidence had partly been read and not done.

## How

Twelve emulated Debian 12 machines (QEMU, one processor each, systemd 252) on a private switch, with chrony, and nginx for TLS. A
script cut the `sh` blocks out of the guides and ran them unchanged, as root. It supplied only what the prose leaves to the reader:
the variables, the editor, and carrying files across. One log was taken through it all: its beginning, a newcomer, new keys, a move,
a lost disk, a restore, a new key for the authority, a replaced replica, an outage, a rebuild, and a resolver beside it throughout.

For evidence the network had to cheat. Four of five witnesses and all the replicas were silently rolled back, while the fifth
witness and the resolver were away, and then published something else. The resolver exited with 3, systemd left it stopped, and Unbound
went on with the last zone that it had been given. The fifth witness had proof 3 s after its start, and another a second later.

## What it found

The units needed no change. Under its sandbox a witness cannot write its own key, and `systemd-analyze security` gives it 1.2.
The guides did:

| found | mended by |
| --- | --- |
| **Evidence did not verify** as the resolver's guide said: "this roster's authority did not sign". The log had been handed over twice, and no test had both a handover and evidence. The other guides fetched today's roster, which fails once the stolen key is replaced, as they advise | `halden verify --server` follows the handovers and tries each roster. It says when the guilty key has been retired, since a thief can make evidence with that at any later time |
| The archives that carry secret keys were mode 644 | `umask` |
| After a new key for the authority, a replica that lost its disk would not start: its first roster names another key | replicas keep `roster.now` from that step on |
| The guide asked for a proxy with TLS, and the only example refuses the URLs that operators need | a second example |
| Debian's Unbound refuses a trial's unsigned root, and answers SERVFAIL | the guide says so |
| The doctor skipped every replica's clock, failed a newcomer twice for one reason, and without `--server` failed a healthy witness that was not in the first roster | see [the doctor](what-the-doctor-can-know.md); it asks the node itself |
| A resolver logged a dead spare server at nearly every statement | once a minute |

With those mended it was all done again on fresh machines, after QUIC had gone, adding wrong clocks and a reboot. Nothing failed. It showed
that the resolver's data folder, which the guide says to move away, is only a link.

Reading the Dockerfile's flags raised the question why the guides did without them. Under an emulated processor without ADX, which
is what some hosts give their guests, the guides' build died with `SIGILL` before `main`, and the Dockerfile's ran.

On the status page of a real run, the legend once said that 1,329 had signed, of a threshold of 1,400. The tree judges each group
when its own answers are due, so a look at it mixes two rounds. The page now takes the signers from the certificate.

## What it does not show

Emulation is slow enough for waits of seconds, so nothing here is a measurement. The image of the Dockerfile was not built. Its build
command was run by hand, and the result, which needs only glibc, ran its three commands as user 740 with no capabilities.
