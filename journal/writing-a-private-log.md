# Writing a private log

Most country registries may not publish their zone, and anyone could export a log's zone in seconds. The guide and the specification say what was built.
This page has the choices on the registry's side. A prototype of 700 lines had shown that the format needs no change to witnesses or replicas.

## The format

| option | why not |
| --- | --- |
| a plain hash of each name | One core tried 11 million guesses a second |
| salted commitments | They allow erasure, but the registry can open a hijack to its victim alone |
| encrypted DNSSEC signatures in the log | A re-signing rewrites every signed entry |
| the oblivious function of RFC 9497 | Sound, and cheaper for clients (620 µs against 1,500). But its oracle is slower (265 to 394 µs against 168), and a BLS pass proves itself |
| a blinder inside the replicas | It puts the names and the key into consensus, for no gain |

Those figures are the prototype's. The product differs from it in three points:

- **The apex's node keeps its DNSKEY records,** which the guard needs, and has 0 for its serial. With the serial in the node, each re-signing would rewrite the keys too, which take most of a kilobyte with RSA. With it in the head, a re-signing takes 43 bytes.
- **A node has one encoding, and a reader refuses any other.** The registry can seal any bytes, so a lenient parser would let two programs read two things in one entry.
- **An entry's TTL is a tag of its key.** See below.

## A week's notice that a reader can check

A registry could switch keys for one statement, and give the new passes only to its victim. The owner's monitor would see the switch, and could not read the entry. So a key must be announced for a week. But a statement has no time, and the registry writes the head.

| option | outcome |
| --- | --- |
| believe a date in the head | The registry writes a false one |
| the head names the announcing statement, and the reader fetches that | It needs no memory. But every new resolver then depends for ever on one old payload under a retired roster, so a lost archive stops the zone |
| the head carries that statement's certificate and proof | The same trouble with rosters, and a kilobyte more in every proof of the head |
| a reader counts only the time that it has watched | A resolver that is installed on the sixth day, or was off on the first, fails for days |
| **believe the date only for the time in which this reader did not look** | Chosen. It is one `max`, and nothing shortens the week for a running reader |

A reader without memory must still believe its first head. The guide says so, and `--pass-key` pins a key for whoever has it from elsewhere.

## Blinders that do not know of each other

The first plan gave each blinder a target snapshot, and had it submit the difference. That fails while a key changes: two blinders that have loaded different parts of the new key's entries remove each other's.
Following only the names that changed in the zone fails too. If one blinder publishes a name that comes and goes, another that skipped that version never removes it.

So a blinder follows the log, and doubts every label that anyone has changed. It must know under which key an unknown label lies, and the tag tells it. The five rules in `blinder/editor.go` follow from that.
A seeded test runs three blinders that lag, race and restart while the key changes, and checks that every statement shows exactly the version that its serial names.

Announcing a key is a command, and not the effect of a new line in the file of keys. Otherwise a blinder with an old file would announce the old key again after each switch.

## The gate after a restart

A restart must not let a truncated zone through, and systemd restarts by itself. Keeping the last clear zone on disk would fail for a new or second blinder, and would put a second copy of the secret there.
Instead the blinder decrypts the entries that it is about to change, counts each unknown one as a delegation, and puts that step to the gate's policy. The cost follows the difference. It loses the hourly limits and the rules for DNSSEC rollovers across a restart.

## Loading

A first load goes out in changes of 150,000 entries, while the passes are still being made. One change for all would need the whole zone in the submitter's memory, and could not begin until the last pass.

At first each change had names from all over the trie, so each rewrote nearly every page of every node. Changes now keep to one part of the trie, whose order comes from the labels and so tells nothing.
That helps only once passes wait: while they are the limit, each change still has all that are ready. A change of the key therefore makes all its passes first.
With four million names, full changes near the end came 28 to 45 s apart before, and 17 to 20 s apart after. Those were single runs on a machine with other work, and the second also had a faster store, so the gain of the order alone is not known.

| aim | measured | met |
| --- | --- | --- |
| a million names load within twice the time of their passes | 92 and 93 s against 31, on eight cores, before that change. A third run was cut off before it reported | **no** |
| a takedown within 3 s of the blinder's having it | 1.0 s at worst, until a reader has verified the head | yes |
| a re-signing under 1 KB | 43 bytes, with half a million names | yes |
| 18 million names in a witness of 512 MiB and 20 GB | 255 MiB and 2.2 GB with four million | likely, and not run |

Of the 92 s, 4 went to the transfer and 10 to the gate's policy. The rest is the log's pace: 200 MB take 32 s at the 6 MB/s that a batch may always have, and each change is then checked, signed and fetched before the next is planned.
Planning the next change on the root that the last will give could hide those gaps. It was not tried, since a registry loads once.

## Wrong guesses

- **An acceptance could force a second zone under the log's own serial.** Another blinder took that for damage and put its own back, for ever. Nothing forces the same serial now.
- **A blinder counted as current whenever the log's serial moved past its own,** so that the slower of two raised no alarm. A thief of the token could then freeze the zone unnoticed. Now the blinder's own zone must reach each such serial.
- **The hourly limit on removals began from an empty zone at each start,** and so allowed any number of small steps for hours. It now begins from the first version.
