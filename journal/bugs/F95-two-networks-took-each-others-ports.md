# F95: two `halden dev` at once took each other's ports

**How it showed.** Of many networks that started together, one now and then ended with "address already in use". The tests in `deploy` start nine at once.

**Cause.** `halden dev` must let go of its ports before its nodes can bind them, and another could pick them meanwhile. It could also pick those of a node that had been killed and was to be started again.

**Fix.** Ports come in blocks of 32. A network claims a block by listening on its first port, until it stops, and touches no port in a block that another has claimed. The default HTTP
port is claimed by its twin for UDP. A resumed replica keeps its UDP port even in another's block, if it is free, since that is its name.

**Cost.** One open socket for every 31 ports. A resumed witness moves if another network has meanwhile claimed its block, and no longer only if its very port is taken. A program that
is told to bind one of these ports can still take it; `halden dev` then names the node and the port.

**Tests.** `TestNoNetworkIsGivenThePortsOfOneThatIsStarting` and `TestOnlyReplicasKeepPortsInAnotherNetworksBlock` fail without the fix.
`checker/findings/stress/dev-port-race` lost no port in 12 rounds of 20 networks.

**Attack.** A second reader found nothing in the code. Five scripts that wait for `halden dev` could have hung on a slow machine, since it need not print statement 2. They now take any.
