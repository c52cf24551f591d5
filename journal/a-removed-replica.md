# A removed replica

A replica ignores replicas that it does not list. It made one exception: with no leader, it heard Raft from any whose credential was good,
because the leader may have joined while it was away. A credential lasts a week, and removing a replica does not revoke it.

## Can that do harm?

**An honest one cannot,** as far as reading shows. It lacks the entries that followed its removal, so its requests for votes are refused, and it puts off nobody's campaign.

**A thief of its data folder can.** The folder has the transport key, the group's number and the others' Raft IDs. Raft believes a heartbeat of a higher
term from anyone. In a test the thief sent one every millisecond, and the victim followed it in both cases that we tried: an ordinary election, and the victim's own
restart. So one rolling upgrade in that week would have given the thief every replica in turn. It could then write to their logs, though not stamp.

## The options

| option | why not |
| --- | --- |
| hear only those that are listed | A replica that missed two replacements knows none of the living, and never rejoins. A test now holds that case |
| keep a list of the removed | An address can be added again while a replica is away. If that newcomer has the longest log and needs its vote, nobody is ever elected |
| have listed replicas vouch for strangers | It needs a new field in keepalives, and still fails the first case |
| refuse credentials that are older than the removal | The whole cure, since one that is added again can get a new one. But the time of each removal must be in the replicated state, and a new format takes two releases. Not built |
| **hear strangers only after 2 s without a leader** | chosen |

The worst wait of a simulated fail-over is 948 ms, election and round together, so elections and restarts no longer give the thief a turn. The cost falls only on a replica
that missed the present leader's joining, which follows it 2 s later than before.

**This narrows the hole, and does not close it.** A replica that is cut off for 2 s, or an outage of the majority, still gives the thief its turn.
[L9](../docs/threat-model.md#what-is-not-promised) says so, and the guide says to change the authority's key if a replica may have been stolen. That revokes every credential.
