# Testing the private log

**The problem.** The private log promises that it lists no names, and that a registry cannot show two things for one name without an alarm. Someone who wrote none of it tried to break both, and followed its guides with the real programs.
No name could be listed. The second promise was broken three times, and a proof was forged once. [A second attempt](#the-second-attempt) found six more faults, and [a third](#the-third-attempt) another six. Those are fixed. [A fourth](#the-fourth-attempt) found four more, of which one is open. [A fifth](#the-fifth-attempt) found three, which are fixed. So no attempt has yet failed.

## Two things for one name

| attempt | outcome |
| --- | --- |
| A second apex above the log's, with the same key | **A new reader got a hijack, and both kinds of monitor were silent:** [F3781](bugs/F3781-a-second-apex-hid-a-change-from-the-owner.md) |
| A second apex beside the log's | **A whole monitor went blind:** F3781 too |
| An entry for a wildcard, reached for one statement | **A light monitor was silent:** [F3782](bugs/F3782-a-planted-entry-passed-a-light-monitor.md) |
| A light monitor that catches up across a change of key | **It reported a routine change, and not the hijack:** [F3783](bugs/F3783-a-light-monitor-missed-a-hijack-under-a-new-key.md) |
| A `pass` line added to a proof | **True edits were left out, and false ones printed:** [F3784](bugs/F3784-an-added-pass-forged-the-edits-in-a-proof.md) |
| Records of the log itself: a wildcard, a name below a label, NS or DNAME above the apex | No effect on any answer |
| NS or SOA beside an entry | Unreadable for the reader, and an alarm for the owner |
| A resolver that restarts under an unmet policy | Unchanged names are answered, and changed ones get SERVFAIL. This now has a test |
| Keys swapped around a restart, or for a reader with no state | By reading and by the existing tests, a monitor raises an alarm for each. A reader with no state is deceived, as the guide says |

The three breaks have one cause. The public monitor knows all that an answer rests on, and the private one knew only what its last walk had read.
For F3782, an alarm whenever a name comes to rest on an unknown entry was the other option. It would also have fired for honest changes, where keeping a few more entries reports the exact records.

## Faults

Two blinders followed two files, and each of 60 versions went to one of the two. Every third version, one of five programs got SIGKILL: the second blinder, which also lost its folder, or a whole or light resolver or monitor. The first blinder's file of passes was deleted or overwritten every ten versions.
The resolvers gave 10,344 answers about the changing name, and failed seven times. No answer went back to an earlier version, both monitors reported every version that a resolver had served, and there was no false alarm.

## Listing names

A zone of 307 names shared a marker. After a first load, a truncated version, two broken files and the announcement of a key, the marker was only in the zone's file and in `details.log`. That search covered the folders and logs of all replicas and witnesses, and the status and metrics of the blinder and the oracle.
By reading, the order of edits follows the labels, and a first load takes the names in a random order. Sizes and times show what the guide says.

Zone files, `pass.keys` and proofs with a byte-order mark and CRLF gave the same results as clean ones. Each bad flag got a message that names it.

## The flood

Under 20,000 junk names a second, some questions about known names got no reply. The socket had dropped them, in one stall at the start: [F3785](bugs/F3785-passes-crowded-out-known-names.md). With an oracle that gave no passes, at most 0.1% were lost.
Each run took 6 s, with 6,000 questions about known names, on a machine with two to four times as much work as cores. The table has the share that was answered, in each run.

| | whole | light |
| --- | --- | --- |
| before | 100, 93.8, 99.1 | 96.5, 96.1, 91.5 |
| before, on one shared core | 77.5, 82.4, 82.8 | 83.1, 76.4, 83.1 |
| no pass begins while the socket is behind | 100, 100, 100 | 100, 100, 100 |
| the same, on one shared core | 100, 100, 100 | 100, 100, 100 |
| the same, with a socket buffer of 208 KiB | 97.0, 97.4, 97.7 | 91.4, 92.4, 91.7 |
| only half of the processors compute passes, on one shared core | 94.1, 90.2 | 100, 99.0 |
| **both** | 100, 100, 100 | 100, 100, 100 |
| both, on one shared core | 100, 100 | 100, 100 |
| both, with 208 KiB | 95.5, 96.3, 95.6 | 99.8, 100, 100 |
| both, with 208 KiB and `GOMAXPROCS=4` | 99.9 | 100 |
| both, with 208 KiB on one shared core | 67.5 | 70.3 |

The slowest 1% of the answers took up to 0.85 s before, and up to 0.11 s after. Debian's default for `net.core.rmem_max` gives the smaller buffer, which holds 25 ms of this flood, so the guide says to raise it.
The whole resolver's miss with that buffer is probably because it counted 30 processors and got one or two. It was not run on a quiet machine.

## The second attempt

Another tester, who had written none of it either, tried again after those fixes. No name could be listed, and no resolver gave an answer that its statement did not have. But a change could still be kept from its owner.
The tester also wrote the fixes, so nobody else had checked them when this was written.

| attempt | outcome |
| --- | --- |
| A planted wildcard, and the name's entry removed for one statement | **A light monitor reported no change:** [F3870](bugs/F3870-a-light-monitor-lacked-the-entry-that-a-walk-came-to.md) |
| An entry replaced while a delegation, a missing apex or a missing key hid it | **A light monitor never reported the new records:** F3870 too |
| Edits that have no effect because the label would be too full | **`history --replay` printed the true records for a hijack:** [F3871](bugs/F3871-a-history-showed-an-entry-that-the-log-did-not-have.md) |
| F3783 against a monitor that keeps running | **It reported a routine change of key:** [F3872](bugs/F3872-entries-from-the-head-vouched-for-an-earlier-change-of-key.md) |
| A monitor that has lost its file of passes | **It skipped a hijack that had been undone:** [F3873](bugs/F3873-a-monitor-without-its-passes-skipped-changes.md) |
| Records in the clear, for a reader without `--oracle` | **Both kinds of monitor were silent:** [F3874](bugs/F3874-records-in-the-clear-passed-a-private-monitor.md) |
| A proof that the log lacks the name as it is | **Anyone could prove a name absent:** [F3875](bugs/F3875-anyone-could-prove-a-private-name-absent.md) |
| Glue that fits an entry and not a name of the monitor's copy | By reading, an entry is always small enough |
| Upper case in names and NS records, DS records, a second encoding of a node, a second apex below the first | By reading, resolvers and monitors open the same node, or both refuse it |
| Backdated and invalid keys | By reading, each is an alarm |

Dishonest registries were played in tests, with the real monitor, history and proof code. `TestNoDrawnEntryChangesAnAnswerUnreported` writes 400 drawn entries, with delegations, aliases, wildcards and empty names, whether or not a walk reaches them.
It demands a report for each statement that changes a resolver's answer. Before the fix, a light monitor missed seven. After it, neither kind missed any, with that seed and 40 others.

A monitor still does not print the records that a name has newly come to rest on, if those did not change in that statement. It reports the change that led there, as on a public log.

### Faults and listing

`halden dev --private` ran with seven witnesses and 2,000 delegations. Unbound and BIND each resolved through a whole and a light resolver, and a new version came every 1.5 s for five minutes.
Every 4 s one program got SIGKILL, 74 times in all: a replica, a witness, the blinder, the oracle, a resolver, a monitor, Unbound or BIND. Seven times its folder was deleted too.
Answers were compared with those of an ordinary Unbound that asked Knot, or for the two changing names with the versions that had been written.

| asked | right | wrong | SERVFAIL | no reply in 2 s |
| --- | --: | --: | --: | --: |
| Unbound, whole | 29,944 | 0 | 170 | 27 |
| Unbound, light | 22,852 | 0 | 175 | 30 |
| BIND, whole | 17,889 | 0 | 877 | 15 |
| BIND, light | 14,980 | 0 | 1,196 | 15 |
| Halden itself, both kinds | 31,217 | 0 | 0 | 15 |

Halden never went back to an earlier version, and no answer was over 6.7 s out of date. No question failed once the faults had been over for 10 s. Both monitors and `history --replay` listed all 196 versions that had been served, with no alarm.
Afterwards the names' marker was in no export, and in no node's folder, log, status or metrics. It was only in the zone's file, and in the example commands that `halden dev` prints.

### The guard and local signing

`halden setup resolver` ran on stock resolvers, with a script in place of systemd. The registry's own servers lied throughout, with its true key, and each resolver believed them before setup.
Six clients asked for new names: in a signed and an unsigned domain, under a wildcard, absent, and outside the zone. The faults were SIGKILL of Halden, of the guard, of both and of the resolver, an emptied folder, a restarted root server,
a domain's server that answered with the registry's key, another account on Halden's port, and the loss of the nftables table or the routing rules.

| setup | faults | questions | wrong answers | failed |
| --- | --: | --: | --: | --: |
| guard, whole, Unbound | 20 | 45,625 | 0 | 17% |
| guard, whole, BIND | 20 | 32,232 | 0 | 17% |
| guard, light, Unbound | 20 | 42,250 | 0 | 25% |
| guard, light, BIND | 20 | 29,216 | 0 | 18% |
| local signing, Unbound | 12 | 22,708 | 0 | 1% |

Each fault lasted up to 8 s, with 10 s between two. Answers came back within about two seconds of each repair, except for the unsigned domain with a light resolver and Unbound: [F3876](bugs/F3876-unsigned-domains-fail-with-a-light-resolver.md), which is open.
The other account could listen on port 5300 and was never believed, and could not open port 200. The tests of F3700, F3701 and F3780 pass.
An earlier run of 138 faults had no wrong answer either. It showed less, because the resolvers answered many of its questions from cached wildcards and denials. That was turned off for the run above.

## The third attempt

A third tester, who had written none of it, judged those fixes and tried again. No name could be listed, and no resolver gave an answer that its statement did not have. **But the attempt did not fail:** it found six more faults.
This tester too wrote the fixes, and nobody else had checked them when this was written.

| attempt | outcome |
| --- | --- |
| The name's label below another private apex | **`history` and `verify` showed a hijack as repaired, with no alarm:** [F3980](bugs/F3980-a-decoy-entry-passed-for-the-names-own.md) |
| A lost pass that the oracle refuses only as the monitor starts | **The monitor skipped a hijack, and succeeded:** [F3981](bugs/F3981-a-pass-withheld-at-the-start-was-no-alarm.md) |
| A private zone in a public log | **A valid proof of a hijack, and both kinds of monitor were silent:** [F3982](bugs/F3982-a-private-zone-in-a-public-log-passed-the-monitor.md) |
| A removal in the clear, or clear records from before a monitor began | **No alarm:** [F3983](bugs/F3983-some-records-in-the-clear-were-no-alarm.md) |
| A server that hides the apex from a reader without `--oracle` | **Any name was proved absent:** [F3984](bugs/F3984-a-server-could-hide-that-a-log-is-private.md) |
| A name that is unreadable when its withheld pass comes | **After the alarm, its removal was never reported:** [F3985](bugs/F3985-a-name-that-was-unknown-was-never-reported.md) |
| `check` with unreadable or partly edited entries | By reading only, no entry that the log lacks excuses a served answer |

### The second attempt's fixes

Eleven parts of those fixes were taken out, one at a time, and a test failed for ten. `TestAPublicLogProvesANameAbsent` passed without the proof of the apex, because its one proof shows another name by chance. It now has 16 names, and fails as it should.
The fixes of F3870 to F3872 held. Those of F3873, F3874 and F3875 each left a neighbouring case, which are F3981, F3982 with F3983, and F3984.

### Storms

Reading case by case kept finding more, so `TestNoRegistryShowsTwoThingsWithoutAnAlarm` tests the rule itself. In each of 120 statements the registry makes drawn edits: well-formed entries, partial and overfilling edits, decoys, clear records, new keys, and broken or second apexes.
Meanwhile a whole or a light monitor restarts, falls behind, loses its passes and is refused new ones. Each changed answer must be reported, or follow an alarm. The reports must add up to the true records, and the history and its proof must show only what the log has.
`TestAnHonestRegistryRaisesNoFalseAlarm` plays 60 honest versions and a change of key against the same monitors, and allows only the two alarms that tell of the key.

```sh
go test ./internal/dns/monitor -run 'NoRegistryShows|HonestRegistry' -storm-seeds 400
```

| code | dishonest storms | failed |
| --- | --: | --- |
| before any fix | 20 | All 20: F3980 in 19, and F3981 in one. Reading had suggested both |
| with F3980 to F3984 fixed | 500 | 7, which led to F3985. In most the name was unreadable under a standing alarm, which the test now allows |
| the same, with the oracle's refusals made deterministic | 50 | 1, in which a light monitor had told the truth only as an edit |
| with the first half of F3985's fix | 300 | 3, in which a light monitor had printed records from a later statement. The fix's second half followed |
| with all fixed | 800 | None |

With all fixed, 200 honest storms raised no false alarm. Two runs were cut short by errors in the test itself. Twice its model of what the owner had been told was widened to pass, and both changes were taken back for the second half of F3985's fix.
The storms watch one name among eight, and do not play an archive's index, `check`, or the resolver's own caches.

### Listing, with the real programs

`halden dev --private` ran with 2,000 delegations, whose names had 9 to 26 characters and a marker. The marker was in no export and no file but the zone's, and all of those entries had the same size.
An oracle with the default limits gave 1,599 of 20,709 requests in 20 s, where 1,600 are allowed. The requests came from 250 addresses of one /24, with forged `X-Forwarded-For` headers. It refused two points in one request, the identity, and a point outside the subgroup.

### What remains

- A snapshot can hold a public zone and a private one, since nothing that a reader pins says which kind the log is. The registry can then prove either, or a name's absence. Running monitors and new whole ones raise an alarm. A light monitor that begins later does not, since it would have to show its names to a server.
- A history or a proof of edits names each entry's key, but does not show that the key was in use in that statement.
- A monitor's pass succeeds while an alarm for an unreadable entry or a missing apex stands.

## The fourth attempt

A fourth tester, who had written none of it, judged those fixes and tried the parts that nobody had attacked. No name could be listed. **But this attempt did not fail either,** and one of its faults is open.
This tester too wrote the fixes, and nobody else had checked them when this was written.

| attempt | outcome |
| --- | --- |
| A hijack that is undone in a version with a stray SOA record | **The monitor reported the repair, and a whole resolver went on giving the hijack:** [F4033](bugs/F4033-a-repair-that-resolvers-hold-back-is-no-alarm.md), which is open, and holds for a public log too |
| A backdated announcement in a new reader's first head | **A reader with `--pass-key` gave a hijack under another key:** [F4030](bugs/F4030-a-backdated-announcement-undid-pass-key.md) |
| An entry under the key that has just been retired | **It excused a served hijack to `check`:** [F4031](bugs/F4031-an-entry-under-a-retired-key-excused-a-hijack.md) |
| A resolver's caches, across changes of key and restarts | No wrong answer. See below |
| An archive of a zone whose 500 names had a marker | The marker was not in its folder, log, status or metrics. Its index gave the same three edits as `--replay`, and nothing for the name in the clear |
| `halden check` against Knot, with one other delegation | It reported that, with a valid proof |
| A history whose dates leave out a change of key | By reading, it lists no entry under the other key, and its only hint is a date that the registry chooses. The guide now says so |

For the caches, a whole and a light resolver each followed 64 versions, with eight changes of key and eight switches back without notice. The entries under the two keys that were not in use held hijacks, false names and false absences.
The resolvers restarted 32 times, some of them without their passes or as the other kind. Of 17,485 answers none was wrong, of two statements, or older than one that had been given. 3,452 were SERVFAIL, as is expected during a restart or under a refused key. Their causes were not counted.
That test was run once, after a first run had stopped at an error in the test itself. It is not committed.

### The third attempt's fixes

Ten parts of the fixes were taken out, one at a time, and a test failed for eight. One of the others now has `TestAnHonestLogWithoutAZoneProvesANameAbsent`.
The last is the second report in F3985's fix, by a light monitor that has read ahead. Without it, 300 light storms still pass, so no test covers it.

The storms' rules are sound, and stricter than at first. With 20 seeds, all 80 storms passed. They take a resolver's answer to be that of the statement, so they could not find F4033.

On a public log of release 0.7.1, today's `lookup`, `history`, `verify` and both monitors worked. That release wrote no files of proof. Its certificates verify, and so did its answer to `/lookup/NAME` for a name that exists.
For an absent name, 5 of 15 such answers were refused, as F3875 requires: [F4032](bugs/F4032-a-saved-answer-was-refused-without-a-reason.md). An empty log, and one without an SOA record, still prove a name absent to the client.
By reading, `lookup --save` fails for an empty log, which has no apex to prove.

## The fifth attempt

A fifth tester, who had written none of it, judged those fixes and tried again. No name could be listed. **This attempt did not fail either:** it found two faults in `history` and a missing alarm.
This tester too wrote the fixes, and nobody else had checked them when this was written. The attempt was short, and ran no resolver and no `halden check`.

| attempt | outcome |
| --- | --- |
| A hijack under a key of which the reader has only the parent's pass | **`history --replay` showed neither the hijack nor the switch:** [F4050](bugs/F4050-a-history-claimed-a-key-that-it-could-not-read.md) |
| A switch between two keys whose passes the reader has | **`history --replay` did not show it:** [F4051](bugs/F4051-a-history-hid-a-switch-between-known-keys.md) |
| A second apex, for a monitor whose `--pass-key` lacks an announced key | **It moved to the other zone, with no alarm:** [F4052](bugs/F4052-a-monitor-that-refused-its-first-head-forgot-the-zone.md) |
| An archive's index that lists nothing, lists everything twice, lists a statement out of range, or gives status 404 or 503 | Beside an honest archive, `history` listed all three edits each time. Alone, the empty list hid them, as the guide warns. The full list gave the true edits, and the other three an error |
| The zone replaced by nothing and then by a hijack, or by a zone in the clear | Both kinds of monitor raised an alarm. `history --replay` listed the hijack and each removal, but not the records in the clear |
| A second apex below the log's, with a key | No proof passed it off as the apex, and a new reader kept to the true one. Monitors say nothing, so this is another way into F4033 |
| A DNAME record in the entry of the zone's apex, for one statement | Both kinds of monitor reported it |
| A DNAME record or a wildcard at the log's apex, or NS or DNAME above it, and then a hijack | Both kinds of monitor reported the hijack |
| 4,950 addresses for a name server that had none | Both kinds of monitor reported the change |
| A zone whose 300 names had a marker, with a blinder, an oracle and an archive | The marker was only in the zone's file: not in the export, any folder or log, or the status and metrics of a replica or the archive |

The rows on the archive and the marker used the real programs, with four witnesses. Only the first three rows have committed tests.

### The fourth attempt's fixes

Six parts of the fixes were taken out, one at a time, and a test failed for each. `TestAPublicLogProvesANameAbsent` now fails without the proof of the apex. By reading, the fixes change only one message on a public log.
During an honest announcement, the real `lookup` refused `--pass-key` with one id and named the other, and took both in either order. A monitor with one id raises an alarm and goes on, which led to F4052. That alarm wrongly adds that resolvers refuse the key.

## Seen, and left

All three were still so at the third attempt.

- A DNAME record at the log's own apex, which the gate takes only with `--force`, keeps servers from proving any label. Readers of proofs then fail, and the monitor says nothing. No answer is wrong.
- The blinder salts its file of passes with the pass of the empty string, which anyone can get from the oracle. With 2⁶⁴ hashes, a registrant could make one of two names of their own unreadable.
- `halden verify` prints no edits for a name whose pass is not in a private log's proof, and does not say why.
