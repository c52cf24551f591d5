# A key and a socket for each replica

## The problem

All replicas sealed their packets with the authority's signing key, turned into an X25519 key. So that key could not live in an ssh-agent or an HSM, which only sign. Any name that began
with `@` was a possible replica, and cost a key derivation. And whoever had a retired key was a replica for two more minutes, and could change the zone.

Raft also shared one socket and one reader with 2,000 witnesses and with every stranger.

## Keys

| option | why not, or why |
| --- | --- |
| list the replicas' keys in the roster | its format is fixed, and adding a replica would take 1,400 approvals |
| in each witness's configuration | 2,000 operators would have to follow every change |
| derive one from a signature of the authority's | nothing to store, but every replica could derive every other's, and it would still have to be told to the witnesses |
| a new key at each start | a restart would then wait for the signer, and make 2,000 witnesses fetch a key |
| the credential in every packet | 130 bytes of 1,232 |
| **a key in the data folder, and a credential that is fetched once** | chosen. Nobody sets anything |

A credential lasts a week and is renewed daily, in the background, so a signer that hangs costs the transport nothing for six days. Witnesses keep credentials on disk, so only a
first start pays the round trip. If a replica has lost its key, the witness's next packet is refused, it asks again, and repeats that packet.

Fetching must not give strangers a way to make a node verify signatures. So an answer is looked at only if it repeats the nonce of a question that went to the replica's own address. We first meant to
use a cookie for replicas that speak first and are unknown, but a stranger with a real address gets cookies too. Those have a plain ration of 100 a second.

During a change of the authority's key, a credential carries both signatures. That is what lets a replica drop the retired key at once and still hear one that lags.

**The price:** a replica's data folder now holds a secret.

## Raft's own socket

The plan was a second port. That keeps witnesses' packets out of Raft's queue, but not a stranger's, who can send to any port, unless every operator also keeps a firewall rule. And the port has to be set, or
derived and opened.

A UDP socket that is *connected* to another replica, on the same port, does more and needs nothing. The kernel gives it that replica's packets and no others, and it has its own buffers in both directions and its
own goroutine. `TestReplicasHaveTheirOwnSocketAndReader` jams the main reader, overflows its buffer with 14 MB, and then gets 100 of 100 messages through, each sent once. Someone who can forge a replica's source
address can still fill that queue, as with a second port.

Sharing a port takes `SO_REUSEPORT`, which would also let a second node start at the same address without an error. Setting it only after the first bind keeps that error.

The pacer's probes are the exception: they are meant to queue behind what was sent to the witnesses, so they leave by the main socket.
