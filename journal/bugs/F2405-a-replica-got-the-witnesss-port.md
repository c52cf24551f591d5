# F2405: setup gave a replica the witness's port

**Found by** a model attacking the fix of [F2252](F2252-a-witness-got-the-replicas-port.md).

**How it showed.** On a witness's machine, `setup authority` wrote the witness's HTTP address into the replica's configuration. So did `setup replica`, and neither looked at the UDP port.

**Cause.** Only a new witness was compared with the machine's other nodes.

**Fix.** A new replica is compared too, before any of its files is written. An HTTP port that the operator did not choose moves to the first free one from 7482, and setup says so. Any other clash is refused. One port on two different IP addresses is no clash.

**Cost.** Such a replica is not at the guide's port 7480, and its exports pass its port on.

**Test.** `TestAReplicaTakesNoPortOfAWitness`.
