# A key that the replica does not hold, and tokens with names

One key file was copied to every replica, and one token could do anything.

## Signing outside the process

An ssh-agent signs raw bytes with Ed25519, so nothing that clients verify changes, and we need no PKCS#11 library or cgo.

To call it from the replica's thread, with a timeout, would have been simplest. But that thread also sends Raft's heartbeats, and
followers stand after 400 ms, so a signer that is merely slow would have caused elections. Signatures are made in the background, and
whoever needs one asks again with the same message. The checkpoint is signed while the witnesses sign, so a statement waits for one
signature and not two. A key in the process still signs at once, so nothing is added for those who have no agent.

A signer in trouble needed no mechanism of its own: it is one more reason to be unfit, like a full disk. Followers try theirs each
second. Otherwise the leader would hand over to a replica whose agent had been dead for a month.

The blocks of the stream are signed one after another, so a slow signer bounds the rate of changes. A key for each term, vouched for by
the authority's, would lift that, at 96 more bytes in each symbol. We left it, and the guide says what speed is needed. We have tried
OpenSSH's agent, and no HSM.

## Tokens

A file of tokens on each replica would be revoked on two and forgotten on the third. So they are in the replicated log, by hash. A
replica that is cut off still believes a revoked token, so each change names its token, and the leader's gate looks again.

A token for one name could have stopped a hidden primary: its idempotency keys are predictable, and a key is taken only once. So each
token has keys of its own.

## Two faults in counting replicas

An acknowledgement waits for one copy more than a majority. We counted that among the voters, and a wiped replica is no voter while it
catches up: so two copies of three were enough just when one disk had been lost. It is now also counted among the replicas that there should be.

Any holder of a key that the transport believed was heard as a replica, under any name, and could forward a change or depose the leader.
Now only listed replicas are heard. A replica without a leader still takes Raft's messages from any, or one that was away while the
others were replaced could never come back.

## A rebuild may still equivocate

After all disks are lost, a pending statement is known only to its signers. If those are among the 600 that need not answer, nobody
can tell that it was issued. To wait for all would let one witness stop a rebuild, and to wait a while longer only moves the limit.
It is now stated as one, and the command warns.
