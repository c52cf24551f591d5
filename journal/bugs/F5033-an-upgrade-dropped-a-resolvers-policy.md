# F5033: an upgrade dropped a resolver's policy

**Found by** a model testing the package under a real systemd, at 0.8.0.

**How it shows.** An operator adds `--policy` to the shipped unit, as the guide of 0.8.0 said. The next package replaces the unit and restarts the resolver, which then serves what the demanded witness never signed.

**Cause.** The guide had the operator edit a file that belongs to the package.

**Fix.** The guide asks for a drop-in. For those who have followed the old one, the package's `preinst` looks at every unit of Halden's before it is replaced. If its command has a `--policy`, that command is kept in a drop-in, and the upgrade says so.

**Test.** `TestAnUpgradeDropsNoPolicy`.

**Cost.** Like any drop-in, the kept command misses what later releases add to the unit's own.

**Considered.** A flag of `setup`, or a note in the data folder that a policy was once given. Neither helps at the upgrade from 0.8.0, which kept no such note.

**Open, and not shown in CI.** Unpacking the tar file runs no script, so it still replaces an edited unit. It restarts nothing, and the changelog says to move the flag first. These ways were looked at, and none was built:

- The new program cannot tell that it once had a policy. 0.8.0 keeps no copy of it, and the mark that it stores under one is a certificate like any other.
- A tar file cannot ask that an existing file be kept. Only a flag of `tar` can, and whoever reads of that has also read the changelog's step.
- The tar file could put its units elsewhere, for a script to install. Whoever follows the guide of 0.8.0 would then get no units on a new machine, and keep the old ones on an upgraded one, without the user and the sockets that the new programs expect.
