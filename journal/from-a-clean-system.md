# From a clean system

By the guides, a witness took 14 commands, a resolver 10 and an authority 18, and each needed Go and the repository. The aim was 5, 4 and 8.

A package alone saves the build, the unit and the user: four commands. The rest were small steps that a program can take: change to the service's user,
fetch two rosters, edit a copied file, wait before switching Unbound over. A script in the package would have had to parse the program's output, so they became
`halden setup`. Questions in the package's installer would have served only Debian.

- The old guides fetched a roster and asked the reader to compare its id. `setup` starts the node, so it takes the id first and refuses anything else.
- It writes as the service's user, since a node can make links in its own folder.
- The authority's secrets go from `setup export` to `setup replica` through a pipe, and never lie in a file on the way.

**The trial** was on eight fresh Debian 12 systems from debootstrap, each booted under systemd-nspawn in its own network namespace, with the shipped units. Pipes
between them stood in for ssh, and the replicas served plain HTTP.

| | commands, from the package file | with the check |
| --- | --- | --- |
| a witness that joins a running log | 2 | 3 |
| a witness of a new log | 3 | 4 |
| a resolver with Unbound | 2 | 3 |
| an authority of three machines, all counted | 6 | 8, with a first change and its lookup |

The trial's zone is unsigned, so the resolver took one more, to remove the root's trust anchor. Then the late witness was admitted by a handover and signed; the
package was installed again, which restarted only what was running; and it was purged, which kept the keys.

**Reproducible.** A release of five platforms took 86 s on six cores of a busy machine. blst needs a C compiler for the target, so only the build machine's own
platform has it. A second clone in another folder, with an empty build cache and another time zone, gave the same eight files.
`TestInstalling` makes one platform's release twice, and compares.
