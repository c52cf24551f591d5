# The check of fewer mechanisms

**The question.** Version 8 drops the 202, the inheritance of queues, the lease on a head and the inference of a theft. Does anything that is confirmed get lost, published twice or denied?
The check was made by someone who had written none of those changes.

## What became stricter

- **A head.** The recorder's check allowed a replica's head to be 3 s old. It now allows nothing that any node had passed when the request was sent, and holds a 404 to the same rule.
- **Senders that hang up.** `ordeal` with `hasty` hangs up after 3 to 400 ms, and sends 500 changes a second and a batch every 2 s. `queued-batches` and `hung-up` play the new rules one by one.
- **Upgrades under faults.** `ordeal` with `releases` has cb358474 begin the log. It upgrades all nodes in a random order and takes them back, again and again, while faults strike.
- **Three rows** had been marked as held when their bugs were closed, though no run had those bugs' stories: D42, D52 and D190. Each now has, and each such run fails with cb358474. One of them found [F3321](bugs/F3321-a-root-server-can-lose-its-address.md).

## Two leads

One run of `operate` on a busy machine broke two promises.

**A resolver stayed three statements behind for 30 s.** That is [F3320](bugs/F3320-a-policy-waits-for-a-full-certificate-in-an-outage.md), which cb358474 has too.

**A new follower was late.** Its only server had just restarted, and waited for 10 s, [as before](a-late-follower.md). It then printed 6,989 statements in 45 s, all right and in order.
The check gave it 15 s for the whole log. That was written for a log of 940 statements, and `operate` now makes 7,000, because a node keeps ten minutes before it prunes.
No document promises that pace. The check now asks for 1,000 statements in each 15 s, which is the same demand as before of a log of the old length. That very run still fails it, since the follower had printed only 659 after 15 s.

## Checks that were out of date

| what | why | now |
| --- | --- | --- |
| `ordeal` chose its tokens' secrets | `token add` sets the file aside if that name was ever revoked, as at cb358474. The check then tried a secret that had never been added | It reads the secret that the command leaves. Every secret of every try must fail after the revocation |
| `ordeal` called every exit a crash | A witness exits if its disk refuses a write at its start, as the guide says | Only that exit passes, with that message, after the check has filled that process's disk |
| `overdue` gave a batch 6 s for its answer | A queued batch now stays open for 10 s, so the check never gave its order | It waits for the answer |
| The recorder added tokens by their hash alone | A log that cb358474 began refuses that | It sends a secret with the prefix |
