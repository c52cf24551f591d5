# Real networks

## The problem

Every test had run on networks where anyone can send 1,500 bytes to anyone. Operators have tunnels, NATs, and machines with one version of IP. Reading the code for those showed:

- Packets were up to 1,350 bytes. On a path of 1,280, pings passed and large messages vanished.
- A replica's name was resolved to its IPv4 address, even on a machine that had only IPv6.
- A witness behind a NAT that announced a host name lost its path after ten quiet seconds, when the name was looked up again.
- **A witness with only IPv6, among others with only IPv4, could never start.** The leader can ask it directly, and it can fetch changes from a replica. But its start-up sample needs answers from two thirds of
  32 random peers, and no replica may answer for them.

## Sizes

Packets are now at most 1,232 bytes, which with IPv6 and UDP is 1,280. We did not try to discover larger paths: it would save 2% in headers, and bring back a state that can be wrong. The sender's name, of up to 201 bytes,
became a hash of 16, so that the room for a message is the same for all: 1,164 bytes.

## Witnesses that have no path to each other

| option | why not, or why |
| --- | --- |
| sample only peers of the same kind | the authority supplies the addresses, so it could then choose the sample |
| have a replica collect signed answers | a new message, and a signature for each answer |
| pass packets through a witness that has both versions | it may be a liar, or there may be none |
| **pass sealed packets through a replica** | chosen. It can drop them, but it could already hide the addresses |

Only four kinds of message go that way: the sample's question and answer, gossip and evidence. A question does so from its second try, and the rest follow the way that the peer's last packet came. So an
ordinary start costs the replicas only the questions for the dead. The same path serves a network in which many are behind NATs, where samples would otherwise fail for everyone.

## The test

[`TestWitnessesOnRealNetworks`](../e2e/networks_test.go) builds a router and ten hosts in namespaces, with nftables. One witness has the other version of IP. One is behind a filter that drops packets over 1,280 bytes and
all fragments, without a word. One is behind a NAT that picks a new port for each peer. The threshold is all seven witnesses, so every statement shows that each has signed. They publish a small change and one of 400 KB,
the three are killed and started again, and the doctor must name each condition. It runs once among IPv4 and once among IPv6, in 15 to 25 s.

It passed at its first run, so we checked that it can fail. With detours off, with packets of 1,350 bytes, and with only a name's first address in use, it failed in both layouts.

## Left open

- A replica that listens on all addresses answers from the one that its kernel picks. If that is not the one at which it was called, a NAT drops the answer. [That has since been mended](whatever-path-works.md).
- The simulator and the lab's emulator have none of these conditions, so we have no figures for a network of 2,000 in which they are common. [Later the simulator got two of them](repairs-where-few-paths-exist.md).
