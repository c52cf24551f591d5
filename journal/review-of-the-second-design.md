# A review of the second design

After `12ef3dc` the transport lost its connections, batches began to pass from witness to witness, and both disks and Raft moved into
the background. A reviewer who wrote none of that read it, looking for ways to break it, and judged every change to a test. This was reading, unit tests
and the simulator; [the record of real runs](independent-review.md) is a separate check.

**Nothing was found that breaks a promise of safety.** Eight faults that cost time were found, and fixed. Each has a test that failed first.

## Findings

| | what happened | now |
| --- | --- | --- |
| 1 | **One recorded packet could divert a peer.** An old packet draws a ping to wherever it came from. The attacker passed that to the peer, and the pong back, and so became the peer's proven address | a pong goes to the peer's known address, and proves a new one only if it comes from there |
| 2 | **One recorded packet could keep two replicas apart.** Played over and over, it used up the pings, without which a restarted replica is not believed | the known address has a ration of pings to itself |
| 3 | **Retiring a key cut talk off.** Each node used the key that its peer had used last, so both stayed with the old one. When one retired it, two minutes after a handover, the other's packets were refused until the first spoke, for up to 30 s | the present roster's key always gets a copy |
| 4 | **A peer that was followed to another address was never sought at its own.** If it restarted there and waited to be spoken to, as a group's members do, it was lost to that node | it is, after 38 s of silence |
| 5 | **Liars became everybody's suppliers.** They said at once that they held a batch, and then sent a chunk a second. With a quarter of 900 doing so, 480 kB took 7.5 s of virtual time to spread, against 0.9 s | one supplier in three is a witness that is still fetching: 1.7 s |
| 6 | **A restarted replica never caught up** while changes kept coming and a commit took longer than the time between pulses, so it neither served nor voted. It compared what was committed with the leader's very latest entry. The rule is older than `12ef3dc` | it aims at where the leader's log ended up to 3 s ago |
| 7 | **A request for votes was not repeated.** With all four copies lost on a slow path, a fail-over took 6.2 s | it is repeated every 80 ms |
| 8 | **A leader resigned when its path became slow,** taking the gap in the answers for deafness. A tick waited 3.6 s | it waits 400 ms longer, which a leader that is really deaf now costs too |

The test of replicas on poor links passed with its four seeds. With forty, one run in eighty of its two hardest cases was late: finding 7 under the
old model of the network, and finding 8 under the mended one (below). After both fixes, none of 300 runs was, with sixty seeds for each of its five cases.
Finding 6 turned up in a test that was written for something else.

### Left open

- **If the first 24 takers of a batch all trickle it,** the same spreading took 16 s. Ticks go on meanwhile. Asking the leader once an offer has lapsed made that 7 s, but
  cost it 526 copies, and it would do the same when the witnesses are merely overloaded.
- **A recording still costs something.** It can use up the pings with which a node follows a peer to an address that the peer has not announced. And it can be played
  again to a node that has forgotten an idle peer, not only to one that has restarted. The threat model now says both.
- **Three liars can be all of a certificate's holders,** since those who answered first are asked again. Honest ones are asked too, but not waited for. The threat model now says so.
- **The simulator never sees work in the background take time.** Only the witness's and the authority's own tests crash a node in the middle of it.

### Looked at, and sound

- **Keys and nonces.** A key is for one direction between two names. A nonce has 64 random bits and a time for each life, and a counter; only resuming a snapshot of memory repeats one.
  A stranger costs at most one X25519 for each roster key, ever, and leaves nothing else behind. Nobody can get another shut out.
- **Replays to a restarted node.** `Pending` names a nonce, proposals and certificates are signed and dated, and `Held` and `Have` count only if asked for. An old `Hello`, `Assign`,
  `Welcome` or `Offer` misleads until the peer next speaks.
- **Batches on disk.** A file is linked only after its sync, is never written in place, and its new name is synced before the history that needs it.
- **Raft in the background.** Votes wait for the disk, and so does every acknowledgement, the leader's own included. Only committed statements are stamped, so beginning early cannot equivocate.
- **Proofs of possession, checked together.** Each key and proof is still checked for its subgroup. The factors have 128 bits and come from the hash of the whole file, so its author cannot choose them,
  and a test swaps two proofs. A roster is remembered as vetted only after its last key, and only for the same bytes. Witnesses begin only once it is approved.
- **A certificate that a new leader's inquiry turns up** is verified, must be of its own committed statement, and is held and committed like any other.

Eight guards were removed, one at a time. Existing tests noticed six. The other two now have tests: a piece must wait for a batch that is being written a second time, and a new leader
for an inherited statement.

## Tests that were changed since `12ef3dc`

This goes up to `4655a70`. Changes of a name or a signature only are left out.

| change | verdict |
| --- | --- |
| transport: dials, simultaneous dials, idle connections, letters, bypassing QUIC, framing of streams | obsolete |
| transport: strangers, forgeries, restarts, stale messages, a one-way cut, malformed messages, a stalled peer | as strict or stricter: most now need the first packet to arrive, where they used to insist |
| transport: connections move to a new key before the old is dropped | **looser:** its successor never dropped the old key, and hid finding 3. Restored |
| transport: a flood gets 1,000 messages a second, not 500 | follows the design: one allowance now covers what had 500 and 4,000 |
| transport: an address that has not answered gets 128 KB, where a letter's got one probe | **looser, by design.** It is limit L7 |
| spread: a dead and a lying relay of 12, to dead and lying seeds of 100; lost messages | as strict: every first holder is still faulty, with the same limits |
| spread: the leader sends 24 copies, not two a group | as exact, and now bounds the witnesses too |
| authority: three tests hold it to a change once committed, not once acknowledged | stricter: that is sooner, and the audit still wants each published once |
| authority: its test network loses Raft's messages too | stricter |
| consensus: an append that overtakes another gets a wake in between | as strict: the two would otherwise be one |
| tree: a quiet round may send 16 proposals to scouts, not 8 | looser by that much, for a dearer design: each is asked twice. No fault test |
| ledger: a crash at every write, with linked batches and a sync in the background | stricter |
| a replica with a bad zone file fails only with an empty log | follows the design |
| simulator: every seed waits out the calm; a sit-out is excused only as far as its own clock and its sample's median were both slow | stricter. These close the two that the second review left looser |
| simulator: no connections | obsolete, but **looser** in two ways: a lane passed 64 packets a round trip, where [the measurements](no-connections.md#numbers) come to under 40, and replicas believed each other at once. Now 32, and a round trip. It still has no ration for unproven addresses |
| emulator: runs of packets, and a process of its own | as strict: each packet has its own loss, delay and share of the cap, which is tested. A switch that fails now fails the run |
| lab: the leader is not asked whether it still leads | as strict: only another's answer ever changed the record |
| overload must pass to within a quarter of the first wait, not twice it; one more seed that once failed | stricter |
| a witness has 8 s, not 2, to vet 60 keys | follows the design, which is twenty times slower. No fault test |
| liars repeat the asker's uptime | as strict: the forger still lies by a minute about its clock |

`lab/history` and `review/` did not change.

## The second review's own changes

These are in [its table](independent-review.md#tests-that-were-changed-again), and nobody had checked them.

| change | verdict |
| --- | --- |
| 200 seeds and 12 replays; the calm; a sit-out by the clock since the wipe | stricter, and since made stricter again |
| a liar may have signed early only by a skew then in force | stricter |
| an equivocation excuses only what comes after it | stricter, and the same in runs without one. In a run with one, rival statements from before it still pass if nothing was published at their number before it |
| a restart before and after a key is retired | stricter |
| the letter in the simulator, and the echo in the transport's test | obsolete |
