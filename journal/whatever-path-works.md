# Whatever path works

## The problem

Three ordinary events stopped a node, or the log, until somebody restarted it. Each was shown with real processes in network namespaces.

| bug | the event | what happened | cause |
| --- | --- | --- | --- |
| F3015 | The replicas lose IPv4, and every name has IPv6 too | no statement in 100 s | A name's next address was tried only until one had answered once |
| F3016 | A replica is known by its second address | a witness behind a NAT never heard it | The kernel picked the source of each answer |
| F3017 | A replica's machine gets a new address | it stayed at its old head | Its sockets to the other replicas stayed bound to the old one |

The transport knew one end of a path, and chose it once.

## The rule

A route has two ends. Packets leave from the address at which the peer's own arrive. While a peer leaves packets unanswered, each of its routes is pinged in turn, and messages move only when a pong has come by another.

| option | why not, or why |
| --- | --- |
| after a silence, move to the next address | Most silences are no fault, and IPv6 often leads nowhere. Messages would be lost on a good path, and hellos while a leader restarts |
| send every packet both ways during a silence | It doubles what a leader sends to 500 dead witnesses, outside its pacer |
| ping the other address, and change nothing else | A pong takes the way of all other packets, so each side waits for the other to move |
| answer every ping the way that it came | Whoever passes a ping on could then draw a peer's packets to itself |
| **ping, and copy the pong if the ping came from an address that its sender has announced** | chosen. No packet is new, and one side is enough: a node of the last release follows a peer that answers from elsewhere |
| watch the errors of `sendto`, or the kernel's addresses | An old IPv6 prefix stays on the machine and gives no error. Silence covers both |

The search waits 1.5 s for a replica, 10 s for a witness, and 38 s between two witnesses that have met, since most of what those send needs no answer.
Two replicas that began on different routes could each follow the other for ever. So after a move, the one with the higher name stays for 2 s. That came from reasoning, and was not seen.

## What it measured

| | before | after |
| --- | --- | --- |
| the log after IPv4 fails | never goes on | two more statements after 4.2 s |
| a replica with a new address | never serves | serves when it is first asked, after 6 s |
| witnesses that can sign, with one of four behind a NAT | 3 | 4 |

`BenchmarkPort` sends 1,232 bytes over loopback and reads them. These are 360 alternating runs of 300 packets on a busy machine, in µs:

| | least | median |
| --- | --: | --: |
| before | 5.03 | 6.53 |
| told at which address the packet arrived | 5.21 | 6.61 |
| and sent from a chosen one | 5.51 | 6.91 |

That is 0.4 µs a packet, or 2 ms a second for a leader that sends 4,700. To skip it where the kernel would pick the same source would take a copy of the routing table. A node that listens on one address pays nothing.

## Tests

`TestNodesTakeWhateverPathWorks` plays the three events in a row on one running network. `route_test.go` has each rule by itself.
