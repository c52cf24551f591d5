# Full certificates

## The problem

The nearest 1,400 always win. In 295 statements of `steady`, 454 witnesses were in no certificate, and nor was anyone in Japan or
Australia, although they signed every time. Their pieces reached the leader, which had no use for them.

## What was built, and what was not

A round stays open for a second after its threshold. The leader puts the larger sum into a copy of the first certificate: the authority
signs only the checkpoint, so no key is needed. The other replicas check it with one pairing.

| question | chosen | instead of |
| --- | --- | --- |
| How do the other replicas get it? | The leader sends it once. A replica with gaps asks one other, each second, with a bitmap | Raft, where it would be a second commit a statement, in the queue before the next one's |
| Where is it kept? | In memory, 2.3 MB for the hour, and in one unsynced file a minute | The ledger, which would keep it for good; or memory alone, which breaks "for an hour" when all the replicas restart. Now that loses 5 s. (Later a real power cut of all three showed that it lost minutes, and the files are now synced.) |
| When is it served? | Once the ledger has its statement | At once. It can be closed before the first is durable, and would then publish a statement that a crash can withdraw |
| What if it is missing? | 404 after 2 s, which a cache may keep for 1 s | `no-store`, as for other errors. nginx would then let its waiting readers through one at a time, 2 s each |
| How does a witness learn that it counts? | The leader tells it, once a minute, in at most 12 bytes | Sending it the certificate: a pairing each time, and no more proof, since the authority can show it one certificate and clients another |

## Measured

| `steady`, 2,000 witnesses | signers, least and median | wait, p50 and p99 | missing |
| --- | --- | --- | --- |
| simulated, 300 s | 1,873 and 1,879 | 1,225 and 1,234 ms | 0 |
| processes, 120 s, on a shared machine | 1,875 and 1,879 | 1,234 and 1,264 ms | 0 |

To see what it costs, 120 s were simulated with and without all that follows the closing of a round. The first certificate's wait was
243 ms at the median and 252 at p99 in both. A witness's CPU was 2.64 ms in both, and the busiest replica's went from 32.9 to 33.4 ms.

In `failover`, five changes of leader cost 4 of 150. In `liars`, none was missing, and no witness that had never lied was left out of two in a row.

**A wrong guess.** 1,879 of 1,900 is 1.1% short, and the network loses 1%, so we took it for lost pieces, and meant to ask those
witnesses again. But `steady` also keeps 20 paused at all times. Those without any fault missed 263 times in 302 certificates, which is 0.06%.

**Former liars stay out for a while.** The first measure of the longest absence gave 23 in `liars`. All of those had lied before: a witness that sent
wrong pieces was absent for up to 30 statements after it stopped, and some that had sent garbage were still absent after 40. That is the price of
not checking a marked witness's piece when the threshold does not need it. `full_left_out` counts only those that never lied.

## What they show

In the lab's world the loss of two countries, the United States and Australia, stops the log on an ordinary day. It takes seven to fork it.
The first figure goes by the newest full certificate and not by the hour's mean, which would hide an outage of ten minutes ago. The second goes
by the roster, since the key of a witness that is down can still sign a fork.
