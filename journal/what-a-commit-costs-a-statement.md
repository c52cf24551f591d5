# What a commit costs a statement

Each statement waits for two commits: its own, before any witness may see it, and its certificate's. The aim of 1.6 times
a floor of 180 ms leaves about 100 ms for everything that is not distance, and Raft out of the box finds out about a lost
append only after its next heartbeat.

## What we do

- The leader sends its appends before it syncs them. Raft counts the leader's own copy only afterwards, so that is safe.
- A statement's entry names its changes by number. They were replicated when they were acknowledged, so the entry fits in
  one packet however busy the second was.
- An entry that a statement waits for is sent **twice**. Each copy is acknowledged, so that covers a lost answer too.
- Jitter reorders packets, and Raft refuses an append that overtakes the one before it. The follower **keeps the early
  append**, and steps it again when the gap closes.
- The leader **resends** what is uncommitted after one and a half round trips and 20 ms.

Time to commit, on virtual time, 5,000 trials a cell: three replicas, 4 ms each way plus 0 to 10 ms of jitter, 1% loss, no
disk time, and a change proposed 0 to 20 ms earlier. Median / p99 / p99.9 in ms:

| | both followers up | one follower dead |
| --- | --- | --- |
| none of the three | 16.3 / 32.2 / 46.7 | 18.8 / 54.2 / 106.6 |
| resend | 16.3 / 34.3 / 47.5 | 18.8 / 53.8 / 75.2 |
| twice | 14.2 / 24.2 / 36.2 | 16.4 / 38.0 / 60.5 |
| resend, twice | 14.3 / 25.6 / 33.5 | 16.4 / 38.4 / 61.3 |
| resend, keep early | 15.8 / 23.8 / 26.1 | 18.2 / 39.2 / 59.2 |
| **all three** | **14.0 / 20.8 / 23.4** | **15.9 / 26.0 / 37.2** |

We expected loss to be the enemy. Reordering costs as much, and the second copy even helps the median, by being a second
draw of the jitter. The resend does nothing for an entry that is sent twice; it stays for changes, which are sent once
because there are many more of them.

The last two have since been replaced by [something that also works on a long path](replicas-on-long-and-lossy-paths.md).

## A sync must not stop the replica

A replica is one thread, and it synced Raft's log on that thread. That takes a millisecond or two on an idle disk. But in `bursts`
with 2,000 witnesses on the same disk, a trace of the leader showed it in `fdatasync` for 3.1 s of 6, and deaf to witnesses and
followers for as long. On real machines, a leader whose disk was held to 20 operations a second made two ticks late.

The log is now written in the background, one write at a time, and what arrives meanwhile shares the next. Raft is told at once
that the entries can be read. Only the answers which promise that they are on disk wait, the leader's answer to itself among them. So a leader with
a slow disk commits on two followers' disks, and heartbeats go on through a stall. No sync is dropped: tests hold the syncs back,
and cut the power during them. Votes and compactions still wait on the thread. A large change is written, and applied to a recent
snapshot, in the background too.

The simulator does background work at once, so it does not exercise this. The tests in `slowdisk_test.go` do.

## What we left

On an idle machine a commit is the round trip, the least of a few draws of jitter, and one sync, and we saw nothing there worth
its packets. Serving a certificate before its commit would save 17 ms by dropping a sync. In a profile of a leader with 100 witnesses and the
public scenarios' readers (90 ms of CPU a second), all HTTP was 19 ms, of which making the lookups' answers was 3, and Raft was 5.

## Large changes stay out of the log

The log is one line, so a megabyte in it would hold up every statement behind it for as long as it took to copy. A change
over 16 KiB is copied beside the log, and its entry, which holds a digest, is proposed only when a majority have it on
disk. Other changes pass it unless they touch one of its names. Edits of different names commute, so the result is that
of the order of acknowledgement; a test checks that against random schedules.

No change may pass one whose names are unknown, so a leader that lacks a large change can publish nothing new. The majority must
therefore include the leader, and a replica that is still fetching one stands last for election, and hands over if it wins.

Our first rule gave a proposal one budget for the changes that were new since the last statement and one for those left
over. After an outage everything is new, so a change that came as the outage ended was bundled with the backlog and waited
for it. The two budgets are now for the oldest changes and the newest.

## Two mistakes that broke nothing visible

- The leader compared its agenda with its ledger a step too early, took each statement that it had just published for one
  that it had lost, and adopted it: a third commit for every statement. Every test passed. We saw it in a counter.
- The log was compacted only while no statement was in flight. At ten statements a second, that is never.
