# Telling the owner

**The problem.** The monitor printed, and did nothing else. Watching 500 names across two days of the real root zone gave 500 reports, of which one was more than a new signature. Nothing that it printed could be shown to a third party.

## What is news

| rule | reports for those two days | why not |
| --- | --: | --- |
| every record | 500 | |
| all but RRSIG records | 1 | A neighbour that comes or goes rewrites a name's NSEC record. And records that lose their signatures fail for every validator |
| **all but the signer's own types, unless records lose their last signature** | 1 | |

A changed TTL is news, since a long one makes a short hijack last. Against a file of expected records it is not, because people write those without TTLs.

That file could be a list of what is allowed, or of what must be there. The first misses a DS record that is removed. The second raises an alarm in the middle of every planned move. So records must be there unless they are marked as optional.

## How soon

Polling with `--every 1s` was enough on a good day. But each pass begins by comparing all servers, and waits 10 s for one that hangs, so any of an owner's servers could hold every alert back for that long. A whole copy also wrote its zone to the disk at each pass.
`--follow` takes statements from whichever server has them first, also while the servers are compared. It stores its place once a minute.

From the statement's stamp until the POST had arrived, 20 hijacks each, with four witnesses on a machine whose load was over 100:

| | .gov: median, worst | a million: median, worst | memory with a million |
| --- | --: | --: | --: |
| 500 names, light | 77, 109 ms | 63, 97 ms | 41 MB |
| 500 names, whole | 35, 70 ms | 40, 71 ms | 911 MB |
| every name | 37, 60 ms | 42, 332 ms | 1,097 MB |

### A list of a million names

At first the monitor read its place from the disk at each edit of its list, and worked out all dependencies anew, while alerts waited. Now it reads the list on another goroutine, and looks only at the added names. What the dropped ones rest on stays until some of that changes.
Old and new ran side by side on a busy machine, with a hijack each second:

| | before | after |
| --- | --: | --: |
| the worst alert around an edit, three edits | 22.8, 26.2, 26.9 s | 1.7, 1.8, 2.6 s |
| a start from the stored place, three runs | 25.7, 22.5, 27.3 s | 14.4, 12.2, 12.4 s |
| the first run | 43 s | 34 s |
| memory after those edits | 1.0 GB | 1.1 to 1.3 GB |

Of the start's CPU time, keeping the usual names from the regular expressions saves 3.5 s. Looking each name up once, and not five times, saves 8 s.
The dependencies still take 7 s. A change that outdates them costs that once or twice, which misses the aim of 5 s. To end that, each dependency needs a count of the names that rest on it.

## At least once

The monitor already moved its place only after its output had been flushed. Delivering inside that flush would have been the least code. But a pager that is down would then stop the watching, and one alert that a service refuses would hold up all later ones for ever.
So the flush only writes the alert to a folder, with an empty file for each channel that has yet to take it. The id is a hash of the content, so what is replayed after a crash is not sent again.

An alert is one statement's changes, up to 100 names. One for each name would run the owner's program thousands of times when a hoster moves.

A monitor on a full disk can save no alert, and cannot store its mark either. Its complaint about that is sent once without being saved, and its heartbeat stops.

## The proof

| option | size | why not |
| --- | --: | --- |
| the answer of `/lookup`, as it is | 1.2 kB | It names no name, has one statement, and needs the roster of its day. `halden verify` takes it all the same |
| with each later roster whole | 600 kB more for each, with 2,000 witnesses | A year of weekly handovers is 31 MB for each alert |
| **lines of base64, with each roster as its difference** | 1.5 kB for a lookup, 3.2 kB for an alert | |

The file has no readable summary, because a reader would trust that and not run the check.

A whole copy proves the records before and after from its own two snapshots. A light monitor has neither, so it attaches the statement's changes. The limit for that was 1 MiB at first, and the root zone's daily change then gave a proof that was too large to post. It is now 128 KiB.

An edit's proof holds the statement's whole payload. The payload is a tree of chunks, but a chunk alone does not show where an edit begins: the bytes of one could be the data of somebody's TXT record.
