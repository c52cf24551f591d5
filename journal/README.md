# The journal

One entry for each decision: what the problem was, what was tried, what it measured, and where we guessed wrong. Entries are not rewritten when
the code moves on, so older ones use [older words](#older-words). Those marked † were overtaken, wholly or in part, and say so at the top.

[The bugs](bugs/README.md) have a file each, and [the check of the promises](the-check-of-the-promises.md) has every run and its verdict.

## Ten to read first

1. [The peak on separate machines](the-peak-on-separate-machines.md): where the system stands, and which aims it misses.
2. [One ladder](one-ladder.md): how a tree that nobody could explain became one whose worst case fits on a page.
3. [One path for all changes](one-path-for-all-changes.md): why every change is erasure-coded, and sent ahead of its statement.
4. [Groups by round trip](groups-by-round-trip-not-by-region.md): the best place for a far group's relay is next to the leader.
5. [No connections](no-connections.md): why QUIC went, and what that gives up.
6. [Four ways to forget a signature](four-ways-to-forget-a-signature.md): how honest witnesses could have been made to sign twice.
7. [Raft on disks that forget](raft-on-disks-that-forget.md): consensus when a disk may come back empty, or old.
8. [An adversary that is not a list of tricks](an-adversary-that-is-not-a-list-of-tricks.md): searching for the attack that we had not thought of.
9. [A serial is not a name](a-serial-is-not-a-name.md): how a stock resolver came to serve a zone that nobody had cosigned.
10. [The queue before an idle disk](the-queue-before-an-idle-disk.md): a slow tail that was neither the processor nor the disk.

## Results, newest first

| entry | outcome |
| --- | --- |
| [The peak on separate machines](the-peak-on-separate-machines.md) | With the hold, liars, lost disks, a handover and two fail-overs, p99 is 0.7 to 1.4 s. The log carries 3,100 changes a second. Six aims of eight are missed |
| [The whole check after the fixes](the-whole-check-after-the-fixes.md) | Of 268 runs 240 held, with no new loss or wrong answer. A far standby gets full certificates late |
| [A late follower](a-late-follower.md) | Its only server had restarted as the log stalled, and waited the 10 s that it must |
| [What the fixes cost](what-the-fixes-cost.md) | Up to 85 ms in a steady log and 430 in a fail-over, and over half more of the leader's CPU. On one machine a busy zone is late more often, and so are many restores |
| [What 0.8.0 costs](what-0.8.0-costs.md) | Every run, against the aims. The median wait is 30% shorter, and the worst in a fail-over over 40%. The aims for CPU, for a busy zone on one machine and for large zones are missed |
| [Why a busy zone is late on one machine](why-a-busy-zone-is-late.md) | Its longer tail was a fault, now mended. The cores and the disk run out together, and less garbage gained nothing |
| [One consensus on separate machines](on-separate-machines.md) | Power cuts lost nothing, but a waiting batch deposed every leader. 2,000 witnesses on 496 machines were on time. Six million names fit in 1 GiB, but their first batch does not |
| [The target on separate machines](the-target-on-separate-machines.md) | At 1,000 changes a second with liars, a handover and two fail-overs, p99 is 957 ms at the second try. 3,000 a second are the most, and an overload makes ticks late |
| [Where the time goes, phase by phase](where-the-time-goes-by-phase.md) | A quiet tick takes 1.26 times its limit, and a witness computes for under 1% of its answer's time. Late ticks are queues at the leader's thread and for the cores |
| [The ninth results](the-ninth-results.md) | Where the system stood, which aims it missed, and five trials that were not kept |
| [A trace of the handover](a-trace-of-the-handover.md) | Where the cores go in a handover of 2,000 processes. Cheaper approvals let it end, and its ticks are still late |
| [Runs that were late once](late-once.md) | Eight of them, traced: five are late on crowded cores, and none in the simulator |
| [The eighth results](the-eighth-results.md) | The shorter wait, with 2,000 processes |
| [The seventh results](the-seventh-results.md) † | With Raft and three holders, `steady` took 260 ms |
| [Release 0.8.0 on separate machines](release-0-8-on-separate-machines.md) | 29 power cuts lost nothing, with up to two million names. An overload makes no tick late. The target misses its p99 in both runs |
| [Real machines again](real-machines-again.md) | A busy zone fits 2,000 witnesses. Power cuts and a fail-over found three faults, which are mended |
| [The sixth results](the-sixth-results.md) † | The new tree and stream, beside those that they replaced |
| [Where the time goes](where-the-time-goes.md) † | The last figures of the first tree: `steady` at 274 ms, and no late tick |
| [The fifth results](the-fifth-results.md) † | No late tick on a quiet host, and late ones on a starved one |
| [The fourth results](the-fourth-results.md) † | The host took up to 47% of the processors, so the set is incomplete |
| [The third results](the-third-results.md) † | Three runs of each scenario with no late tick, set against the baseline |
| [The second results](the-second-results.md) † | The first set without a late tick |
| [The first results](the-first-results.md) † | The first design met some aims, and was late in `bursts` |
| [The baseline](baseline.md) | The first commit that ran at full size passed six scenarios of eleven |
| [How the first tree grew](how-the-first-tree-grew.md) † | Forty times the witnesses cost the leader 5.1 times the messages |
| [The first tree on real machines](the-first-tree-on-real-machines.md) † | Nine runs, with up to 2,000 witnesses on 100 machines. One had two late ticks |
| [What real machines showed](what-real-machines-showed.md) | No write was lost in 563 power cuts, but readers hung, and a slow disk made two ticks late |

## Signing, and evidence

| entry | outcome |
| --- | --- |
| [Limits that no rule can end](limits-that-no-rule-can-end.md) | Five pairs of runs that no honest node can tell apart |
| [Holes in the signing rules](holes-in-the-signing-rules.md) | A piece signs a whole branch, so the rules must too. That closed five gaps |
| [Four ways to forget a signature](four-ways-to-forget-a-signature.md) | All four are mended; a sit-out now starts again at a handover |
| [How a starting witness samples its peers](how-a-starting-witness-samples-its-peers.md) | Two thirds of any prefix of one random order, from 32 up |
| [A model, and an authority that thinks](a-model-and-an-authority-that-thinks.md) | The rules are checked in every state of a small world, and the code against a searching authority |
| [Evidence that cannot frame](evidence-that-cannot-frame.md) | Proof of cheating rests on the authority's own signatures alone |
| [What a certificate costs to check](what-a-certificate-costs-to-check.md) | About 1 ms, by starting from the last certificate's signers |
| [A pairing in eight lanes](a-pairing-in-eight-lanes.md) | AVX-512 IFMA takes over half off the pairing, and a sixth off a quiet witness. Batches would make the head lag |
| [Two libraries for one curve](two-libraries-for-one-curve.md) | Pure Go everywhere, and blst where it can run |
| [Proof that files are the newest](proof-that-files-are-the-newest.md) | When a witness may trust its record, its mirror and its drafts |
| [Notices of incarnation](notices-of-incarnation.md) | Peers remember which of a key's records is the latest. That adds sit-outs, and can spare none |
| [Seats](seats.md) | A notice that rides in a statement ends a sit-out after about 11 statements, in place of 33. A model shows that no table of seats replaces the notices |

## A round

| entry | outcome |
| --- | --- |
| [The hold, the successor and the handover](the-hold-the-successor-and-the-handover.md) | The nearest witnesses hold a certificate under load too, and a leader keeps its tree at a handover |
| [Repeats wait for starved witnesses](repeats-wait-for-starved-witnesses.md) | A quarter of the bytes in a deep starvation, simulated. With 2,000 processes on one machine, no gain beyond the noise |
| [A wider edge](a-wider-edge.md) | Witnesses that stand in a clump are all asked directly, which takes up to 30 ms off a round |
| [Serving before the hold](serving-before-the-hold.md) † | 47 ms off a quiet tick and 800 off the worst, with no new message |
| [Drafts go by the relays](drafts-go-by-the-relays.md) | A third off the leader's work, and 180 ms off a change's wait |
| [A successor finishes the work](a-successor-finishes-the-work.md) | A tick in which the leader dies takes 330 to 790 ms, where it took 780 to 1,140 |
| [A reading of the quick fail-over](a-reading-of-the-quick-fail-over.md) | Two ways to two stamps and two lesser faults, which no storm had found. The model now has rule 16 |
| [One ladder](one-ladder.md) | Three steps on the leader's own clock replace every deadline that a witness could move |
| [Where each constant comes from](where-each-constant-comes-from.md) | The derivations under the sum for the worst round, for the stream, and for a witness that comes back |
| [Work off a busy tick's path](work-off-a-busy-ticks-path.md) | A send queue, a second socket and drafts applied early take about 12% off a busy tick. The CPU stays, since the profiles are flat |
| [What the leader costs](what-the-leader-costs.md) | A new plan cost five rounds of asking everyone, and now costs one |
| [Groups by round trip](groups-by-round-trip-not-by-region.md) | Relays next to the leader beat regional ones, and need no clustering |
| [Full certificates](full-certificates.md) | A second later, everyone who answered is listed, at no cost to the first certificate |
| [Full certificates among the replicas](full-certificates-among-the-replicas.md) | Each replica votes once, and witnesses keep none |
| [A handover in a rush](a-handover-in-a-rush.md) | Readers share one look at the proposal, a write of the orders takes two messages a witness, and the statement after a handover may carry changes |
| [A quick handover](a-quick-handover.md) | A roster travels as its difference, approvals are checked in the background, and vetting takes what the processor can spare |
| [One full certificate](one-full-certificate.md) | Its bytes are chosen under the leader's ballot. A panel that no silence can hide cost too much |
| [Rival trees](rival-trees.md) † | Two relays a group, chosen over one, three, a star and CoSi's tree |
| [The star under the tree](the-star-under-the-tree.md) † | Asking directly covers every way in which a tree can be missing |
| [Overload must not feed itself](overload-must-not-feed-itself.md) † | Every remedy sent more, so a busy machine never recovered |
| [Loss is not slowness](loss-is-not-slowness.md) † | Probes that were sent twice told the two apart |
| [The slowest rounds](the-slowest-rounds.md) † | The time went on storing the certificate, and on searching for wrong pieces |
| [The last thirty milliseconds](the-last-thirty-milliseconds.md) † | What each small idea could save. The largest, a relay for each member, is not built |

## Changes

| entry | outcome |
| --- | --- |
| [A busy zone at its limit](a-busy-zone-at-its-limit.md) | What a witness costs, what caps the changes a second, and why short changes missed their statement |
| [Each token has its own pace](each-token-has-its-own-pace.md) | Tokens take turns at the gate, so that an overload by several gets 429 |
| [One path for all changes](one-path-for-all-changes.md) † | One erasure-coded stream replaces four paths, and submitters wait instead of ticks |
| [A stream that fills its links](a-stream-that-fills-its-links.md) | What held the log at 1,900 changes a second, and a batch at half of the witnesses' links; and how little a better compressor gains |
| [An overload waits](an-overload-waits.md) | Why the stream exceeds 2,000 changes a second only while rounds are quick |
| [Lean segments](lean-segments.md) | Little parity, and a sample's word that it was enough, take over half of the packets off a busy zone |
| [A new leader's first segments](a-new-leaders-first-segments.md) | They get more parity, since it does not know yet who has died. That takes up to 2 s off the changes of a fail-over |
| [The rival](the-rival.md) | Changes in the proposal cost a third less, and make ticks late when the paths turn bad |
| [Reading records as BIND does](reading-records-as-bind-does.md) | A parser of our own, held against BIND on generated text, and what a file cannot say |
| [Asking the servers](asking-the-servers.md) | The gate's rules are what BIND, Knot, NSD and Unbound were seen to refuse, and what has taken registries down |
| [What a sender leaves open](what-a-sender-leaves-open.md) | The gate fills in a TTL and the API a serial, and a repeat is held against what was published |
| [The only yes is a receipt](the-only-yes-is-a-receipt.md) | A queued batch gets 503, and its repeat 429. The client tells a slow replica by a shared probe |
| [The gate's pace](the-gates-pace.md) | A replica admits only what the gate will get to, so a flood on few cores gets 429 and the rest is confirmed |
| [Changes in bundles](changes-in-bundles.md) | Many changes share one request. HTTP/2 saved the connections, and none of the CPU |
| [Ten thousand changes a second](ten-thousand-changes-a-second.md) | The rate is met, at 115 µs a change. Long wakes, and not repeats, made a flood cost the lead |
| [A gate in front of the log](a-gate-in-front-of-the-log.md) | The leader tries each change on the zone before it is acknowledged |
| [A signed zone is checked by its difference](a-signed-zone-is-checked-by-its-difference.md) | Indexes that are sums make an update take 1 ms, where it took 16 s |
| [A batch is paid for before its statement](a-batch-is-paid-for-before-its-statement.md) | Witnesses apply a batch in the background, so its tick is like any other |
| [The snapshot trie](the-snapshot-trie.md) | A binary trie, stored in runs of 2 KiB, with one kind of proof |
| [The snapshot on disk](the-snapshot-on-disk.md) | Six million names in 140 MiB and open in 2 ms; scattered updates are three times slower, and Pebble and bbolt slower still |
| [A limit in the statement](a-limit-in-the-statement.md) | A zone may take up to 64 GiB, and any version is one statement. A log keeps the old bounds until its operator raises them |
| [Many signatures by one key](many-signatures-by-one-key.md) | Tables and shared inversions check ECDSA in 27 µs, in place of 134 |
| [Six million names](six-million-names.md) | A signed zone of 1.6 GB loads as one statement, in 8 to 11 minutes. The aims for memory, and for 10 MB in 3 s, are missed |
| [A zone in files](a-zone-in-files.md) | With six million names a witness takes 350 MiB in place of 4,156. The store beside `mpt`, and every aim for a registry against its roofline |
| [The slow changes of a large zone](the-slow-changes-of-a-large-zone.md) | Each signed change walked all the recent ones. The last figures for a registry, and a full disk under a zone in files |
| [One layout](one-layout.md) | How a replica came to write a large zone three times in place of eight, what each cut in its CPU gained, and which aims are still missed |
| [Every aim for a large zone](every-aim-for-a-large-zone.md) | Each aim for a registry's zone beside its figure, up to twelve million names, with the cause of each miss and where the time goes |
| [Saved indexes](saved-indexes.md) | How a restarted replica gets the indexes of a large zone back without reading it, and why they are not in the ledger's checkpoint |
| [One pass over a version](one-pass-over-a-version.md) | Where the load of a million signed delegations spent its time, what shards, one reading, one verdict and a faster pace each gained, and what is left |
| [A million names](a-million-names.md) | A witness takes 282 MiB in place of 410, and a batch of 21 MB takes 27 s in place of over 60 |
| [Catching up from many peers](catching-up-from-many-peers.md) | One certificate for 16 statements, and a jump beyond 512 |
| [Coming back to a busy zone](coming-back-to-a-busy-zone.md) | The zone or the changes, never both, and parts in shards on the worst paths: a worst tick of under 3 s, where it was 13 |
| [Catching up with a busy log](catching-up-with-a-busy-log.md) | The distance is bytes, not statements: back in 2 s, where it took over 10 |
| [Spreading a batch](spreading-a-batch.md) † | Three designs: cells, relays, and every witness supplying the next |
| [Previews](previews.md) † | Sending changes ahead of the tick paid, but still loaded the relays |
| [A busy zone on a thin link](a-busy-zone-on-a-thin-link.md) † | A large proposal cannot be sent to everyone directly |
| [One identity for a request](one-identity-for-a-request.md) | Only the leader's gate refuses, and a request keeps its identity up to its receipt |
| [As strict as the strictest of four validators](as-strict-as-four-validators.md) | Four stock validators judge zones on both sides of each limit. Five kinds that the gate passed fail one of them |
| [Judging as a validator would](judging-as-a-validator-would.md) | The gate goes by the keys that a cache could still hold |

## The authority's replicas

| entry | outcome |
| --- | --- |
| [A leader is judged by its headway](a-leader-is-judged-by-its-headway.md) | One whose work stands still lets another replica try |
| [A queue ends with its leader](a-queue-ends-with-its-leader.md) | No leader inherits changes, so none has to guess whether one was lost or overtaken |
| [A theft is declared](a-theft-is-declared.md) | No rule can tell a thief from a rebuilt replica, so the operator does |
| [A head rests on no clock](a-head-rests-on-no-clock.md) | A replica asks its leader after each request has come, at two round trips |
| [One consensus](one-consensus.md) | One ballot, with the witnesses as acceptors, and no Raft. Its model showed seven holes, and the promises and old bugs twelve more |
| [A hundred milliseconds off the wait](a-hundred-milliseconds-off-the-wait.md) | The nearest holders, a lodging that ends before the tick, and direct asks at a round's edge |
| [Raft on disks that forget](raft-on-disks-that-forget.md) | A restarted replica does not vote until it has caught up, and a change waits for one disk more than a majority |
| [Electing a leader by our own timers](electing-a-leader-by-our-own-timers.md) | Elections can be replayed from a seed, and a fail-over takes about a second |
| [A leader with a bad link](a-leader-with-a-bad-link.md) | One that lost half of its packets kept the lead, and ticks took 8 s. Now its followers judge it |
| [What a commit costs a statement](what-a-commit-costs-a-statement.md) | Small entries, sent twice and before the leader's own sync |
| [Replicas on long and lossy paths](replicas-on-long-and-lossy-paths.md) | Entries are repeated every 40 ms. With every replica slow, ticks are still late |
| [A key that the replica does not hold](a-key-that-the-replica-does-not-hold.md) | The key can stay in an ssh-agent, and tokens have names and scopes |
| [A removed replica](a-removed-replica.md) | A thief of its key could take the lead at any election. Strangers are now heard only after 2 s without a leader |

## Rosters, releases and operators

| entry | outcome |
| --- | --- |
| [A manual for an evening](a-manual-for-an-evening.md) | Half the words, and the details that left the guides |
| [References, and numbers for releases](references-and-release-numbers.md) | The number is in the source, and the loss of each file was tried |
| [A handover is also a change of connections](a-handover-is-also-a-change-of-connections.md) | With real keys, a handover could stop the log. The old roster is now heard for two more minutes |
| [Who keeps the history through a handover](who-keeps-the-history.md) | A replica must have it all, or an operator give it up. A wait for the newcomers that time-outs ended failed |
| [Two thousand new keys](two-thousand-new-keys.md) | They are checked ahead of the handover, 16 at a time |
| [Who is op8?](who-is-op8.md) | A witness's domain vouches for its line in the roster |
| [A roster that runs itself](a-roster-that-runs-itself.md) | Applications as soft state, and standing consent that a patient authority cannot wear down. A year of weekly changes took two reviews |
| [Closing a log](closing-a-log.md) | The date is a line in the roster, so it takes a handover's consent and no change to the protocol |
| [Old programs go](old-programs-go.md) | A network has only the last release and later, and an older folder signs on its operator's word |
| [Upgrades without a halt](upgrades-without-a-halt.md) | The leader takes up a version once nearly all have it, and can give it up again |
| [From a clean system](from-a-clean-system.md) | A package and `halden setup` replace 10 to 18 commands for each role |
| [The guides, on machines of their own](the-guides-on-machines-of-their-own.md) | Every block of the guides was run under systemd, and what failed was mended |
| [The guides, word for word](the-guides-word-for-word.md) | Five steps failed as written, and a sixth could destroy the key in office. No user's file was misread |
| [The rest of the guides](the-rest-of-the-guides.md) | An HSM, a standby, TLS, going back and giving statements up. Four guides lacked a step |
| [Rollovers and pruning, under systemd](the-guides-under-systemd.md) | The units and ordinary rollovers worked. The way out of a missed step did not |
| [What the doctor can know](what-the-doctor-can-know.md) | Only a probe from a new socket shows a closed port |
| [Watching without being in the way](watching-without-being-in-the-way.md) | Metrics are made at the scrape, and all watchers share one look |

## Readers and resolvers

| entry | outcome |
| --- | --- |
| [The private log is not in the product](the-private-log.md) | Five tests each fooled one of an owner's tools. It is kept as a patch |
| [Writing a private log](writing-a-private-log.md) | The log is the only memory that blinders share. A reader dates a new key by when it last looked |
| [Reading a private log](reading-a-private-log.md) | One zone notes the passes and entries that it lacks. Answers are signed locally, since the registry's own NSEC records could deny a logged name |
| [Testing the private log](testing-the-private-log.md) | No name could be listed. A monitor must watch all that an answer could come to rest on, the log's apex included |
| [One format for every reader](one-format-for-every-reader.md) | Heads, lookups and runs of statements are all excerpts, and one function verifies them |
| [Answers from proofs](answers-from-proofs.md) | A light resolver runs the server's algorithm on a proof, in 37 MiB. Opt-out and unsigned zones cannot prove NXDOMAIN |
| [Answering an ISP](answering-an-isp.md) | Replies are written in wire form. A light resolver asks for 32 names a request, and keeps the parts of the trie that it has seen |
| [Local signing](local-signing.md) | Where no guard can run, answers are signed with the resolver's own key, for five minutes, and each denial spans one hash |
| [A trailer for empty names](a-trailer-for-empty-names.md) | It proves NXDOMAIN in any zone, but older witnesses cosign a false one |
| [Absent names fail safe](absent-names-fail-safe.md) | Where no proof shows that a name is absent, a light resolver says SERVFAIL. Every delegation still resolves |
| [An archive is a client](an-archive-is-a-client.md) | Anyone can serve the whole log. A core gives 25,000 lookups a second. A shortcut past `net/http` gave 42,000, and was not kept |
| [Polling](polling.md) | A whole copy of the root for 4.7 MB a day, and no write while the zone stays as it is |
| [Watching one name, or a million](watching-one-name-or-a-million.md) | A light monitor keeps 5 kB. A million names take 18 s a run. History comes from an index that proves nothing |
| [Telling the owner](telling-the-owner.md) | One alert in place of 500, within 0.1 s, from an outbox on the disk. A proof is a text file |
| [Comparing the DNS with the log](comparing-the-dns-with-the-log.md) | An answer is right if the log has it at some time within 30 s. Asking again until both agree would forgive a short hijack |
| [Verifying in a browser](verifying-in-a-browser.md) | 50 kB of JavaScript against 2 MB of WebAssembly. The archive supplies half of each key, so 2,000 witnesses take a second |
| [Witnesses outside the roster](witnesses-outside-the-roster.md) | An archive adds the lines of C2SP witnesses to its full certificates, so the client needs no new request |
| [Several zones, and Knot Resolver](several-zones-and-knot-resolver.md) | A process for each zone. Knot Resolver 5 has no stub zone, so its file steps into the choice of a server |
| [BIND asks itself](bind-asks-itself.md) | Two views keep validation and allow no fall-back, and an empty zone shows whether Unbound forwards |
| [A policy has one gate](a-policy-has-one-gate.md) | The client's mark moves only to what its policy vouches for |
| [Spare NSEC and NSEC3 records are dropped before a zone is cosigned](spare-denial-records.md) | What a signer leaves behind neither stops the zone nor reaches Unbound |
| [A registrant's unfit record is set aside](setting-a-record-aside.md) | A DS record that BIND would refuse costs only its own name |
| [A serial is not a name](a-serial-is-not-a-name.md) | Every serial is on disk before it is offered, so IXFR never starts from the wrong zone |
| [An IXFR across a restart](an-ixfr-across-a-restart.md) | The mirror vouches for the serials, so a restart costs BIND 22 ms in place of 4 s |
| [Who raises the serial](who-raises-the-serial.md) † | An edit that adds one, which cannot race |
| [The highest serial](the-highest-serial.md) | A version is published only if its serial is higher than any before, and no version waits for an order |
| [A version is checked by a sum](a-version-is-checked-by-a-sum.md) | One replica adds up an AXFR as it arrives, so the strict default lags by about one AXFR |
| [Believing an IXFR](believing-an-ixfr.md) | An update takes 1.1 ms in a million names, and the whole zone is compared in the background |
| [Rollovers by real signers](rollovers-by-real-signers.md) | New keys, algorithms and salts of Knot and BIND reach a validating Unbound with no failed answer |
| [Forty million resolvers](forty-million-resolvers.md) | 5,000 followers behind nginx cost the origin one request a statement. Thousands who returned at once made ticks late, until runs were read in turns |
| [Readers wait, so that witnesses can sign](readers-wait-so-that-witnesses-sign.md) | Without a budget, a flood of readers stopped a witness from signing |
| [The slowest server is heard out](the-slowest-server-is-heard-out.md) | A second-best answer wins only once every server has had its say |
| [What the serial order states](what-the-serial-order-states.md) | Followers of a hidden primary read from the log what they had to guess |
| [Which server to believe](which-server-to-believe.md) | After `halden serial`, a server is believed by its name or its records, and not by its serial |
| [Who relies on a name](who-relies-on-a-name.md) | An index lets the gate count exactly the delegations that a change strands |
| [A guard on the way out](a-guard-on-the-way-out.md) | A TUN device takes the resolver's packets. For a server that it does not know, the guard asks a right one, so it needs no state |
| [Where the guard gets the addresses of servers](where-the-guard-gets-addresses.md) | It no longer asks the resolver as a client |
| [Setup goes back](setup-goes-back.md) | A run leaves a working resolver, or changes nothing |
| [Setting the guard up](setting-the-guard-up.md) | One command for four resolvers, in place of six files. The trust anchor follows only keys that it has signed, or that the parent lists |
| [A forger's try](a-forgers-try.md) | The registry's key alone did not get past a running guard. Cached denials, fallbacks and a lost lock did, and one second in Knot Resolver still does |
| [What Unbound may cache](what-unbound-may-cache.md) | It goes round a stub zone by what it has cached, so it is not told that |

## The network

| entry | outcome |
| --- | --- |
| [No connections](no-connections.md) | Sealed datagrams, with keys that follow from the roster, replace QUIC |
| [Everything is paid for](everything-is-paid-for.md) | No message can be registered without its senders, size, work and rate |
| [A key and a socket for each replica](a-key-and-a-socket-for-each-replica.md) | The authority's key only vouches for a replica's, and Raft never queues behind witnesses |
| [Real networks](real-networks.md) | Packets fit a path of 1,280 bytes, and replicas pass on those between IPv4 and IPv6 |
| [Whatever path works](whatever-path-works.md) | A node answers from the address that was asked, and pings a silent peer's other routes |
| [Repairs where few paths exist](repairs-where-few-paths-exist.md) | Behind NATs, a witness goes by who has answered, and asks for what it has never seen |
| [The roll call](the-roll-call.md) | how a witness makes sure of 1,400 addresses by asking for 31 |
| [A mark against restores](a-mark-against-restores.md) | how a witness notices that its files are a copy, and why not by ctime |
| [Getting out of QUIC's way](transport.md) † | Waking up, and not cryptography, was the cost of a message |
| [What a busy witness costs](what-a-busy-witness-costs.md) † | Waking for each symbol was a quarter of it; what is left has no single cause |
| [What a witness writes, and why a busy zone swung](what-a-witness-writes.md) | Votes pin drafts. Files that grow were the wait, and not bytes. Processors are the limit now |
| [A flat profile](a-flat-profile.md) | Longer pauses and fewer collections took a tenth off a busy witness; eight other things took nothing worth having |
| [What a packet costs](what-a-packet-costs.md) † | About 7 µs, of which the kernel has the largest part |

## Disks

| entry | outcome |
| --- | --- |
| [Refilling history](refilling-history.md) | A witness fetches a year in three days, not 23, a new archive in nine hours, not 35, and its index outlasts a crash |
| [One sync, and how to write it](one-sync-and-how-to-write-it.md) | The way of writing hardly matters. A checksum in each sector tells a torn write from damage |
| [The queue before an idle disk](the-queue-before-an-idle-disk.md) | Syncs queued in the kernel behind threads that had no core, so they are now asynchronous |
| [A sync that nobody waits for](a-sync-that-nobody-waits-for.md) | Syncs in the background were holding up those of the round |
| [A ledger that opens in constant time](a-ledger-that-opens-in-constant-time.md) | One history file is the truth, and the rest can be rebuilt from it |
| [Disks that do not fill](disks-that-do-not-fill.md) | An empty statement takes 453 bytes in place of 1,003, and history can be pruned |
| [A share of the history](a-share-of-the-history.md) | A witness whose disk fills up keeps a twentieth of the old log, by the roster, and goes on signing. Five quiet years fit on 40 GB |
| [Room for trials](room-for-trials.md) | A refused or overtaken batch gives its pages back |

## Go's runtime

| entry | outcome |
| --- | --- |
| [What earns its place around the runtime](what-earns-its-place-around-the-runtime.md) | Each trick was taken out and measured, and several stayed out |
| [Go's monitor thread](the-monitor-thread.md) | Timer slack keeps it from polling |
| [The leader's wake-ups](the-leaders-wake-ups.md) † | Fewer of them, on one processor, halved the leader's CPU |
| [A clock that Go does not know of](a-clock-that-go-does-not-know-of.md) † | A machine's one deadline is a `timerfd` |
| [When to collect garbage](when-to-collect-garbage.md) | Early, and just after a certificate |

## The lab, and checks by others

| entry | outcome |
| --- | --- |
| [A first reading](a-first-reading.md) | The map led a newcomer to two packages of five. Under a real systemd, three faults stopped every resolver |
| [A simulator that can fail](simulator.md) | The real machines in storms from a seed, the bugs that it found, and mutants to show that it can |
| [A simulator that pays for its work](a-simulator-that-pays-for-its-work.md) | Every node is charged for work that is done once, and packets meet real queues |
| [A signer in the lab](a-signer-in-the-lab.md) | Signed zones with true signatures and chains, and changes that are held only for those on which they build |
| [Playing the target](playing-the-target.md) | 2,000 simulated witnesses share 6 million signed names. Glue passes a re-signing, and catching up is compressed |
| [The race against Knot](the-race-against-knot.md) | One command times Halden and a Knot secondary behind one signer, and compares what they serve |
| [What the seeds found](what-the-seeds-found.md) | The rare storms that failed, the rule that was wrong in each, and how to know that a seed passes for the right reason |
| [An adversary that is not a list of tricks](an-adversary-that-is-not-a-list-of-tricks.md) | A search over strategies found the three known attacks on the first tree, and two more |
| [A switch among two thousand processes](a-switch-among-two-thousand-processes.md) | Delay and loss for each packet, without root |
| [A first run of the tests](a-first-run-of-the-tests.md) | `go test ./...` leaves out the tests of over two seconds, and plays a few seeds of each storm |
| [CI in lanes](ci-in-lanes.md) | what does not judge real time runs side by side, and a failing step stops no other |
| [Rewriting the protocol by program](rewriting-by-program.md) | Unpacking and renaming can be repeated on any commit, and the hashes of 200 traces show that nothing else has changed |
| [The tests on a starved machine](tests-on-a-starved-machine.md) | One failed, because a leader that outran a witness starved its timers and its peers |
| [Where the scenario format can be read two ways](reading-the-scenario-format.md) | We took the reading that is harder on the system |
| [The promises in random mixes](the-promises-in-random-mixes.md) | 43 saved runs, and twelve mixes with a second checker, which found three bugs |
| [The whole check at e9f67b1](the-whole-check-at-e9f67b1.md) | All 198 ordinary runs, 36 of them new, and the four of 2,000 processes |
| [The check after the last fixes](the-check-after-the-last-fixes.md) | 140 of those runs again: 134 held, and none showed a new bug |
| [The check with a forger](the-check-with-a-forger.md) | All 217 ordinary runs, 19 of them new. A new replica does not ask a far one for history |
| [The check on one build](the-check-on-one-build.md) | All 221 ordinary runs at d201303: 205 held, and none showed a new bug |
| [The check of one consensus](the-check-of-one-consensus.md) | New runs with a last replica, lost disks and rival leaders: no loss or wrong answer, seven bugs fixed and one open |
| [An hour of trying to break one consensus](an-hour-of-breaking.md) | New faults with real processes found no loss or wrong answer. After all replicas had lost their disks, changes waited a minute for old batches to be read back |
| [The whole check of one consensus](the-whole-check-of-one-consensus.md) | All 254 ordinary runs at dcbe12ce: 236 held. No new loss or wrong answer, and six new ways to be late or to say 503 |
| [The whole check, with zones in files](the-whole-check-with-zones-in-files.md) | All 262 ordinary runs at 23df27c3: 241 held, with no new loss or wrong answer. Versions of 72 MiB outlasted 16 faults |
| [The check with summed approvals](the-check-with-summed-approvals.md) | 235 of 268 ordinary runs at 1b7081fa: 214 held, with no new loss or wrong answer. Six were late on an overloaded machine |
| [Changes that waited for a leader](changes-that-waited-for-a-leader.md) | Starved replicas pass the lead round, and changes with a 202 then wait for minutes |
| [Forty thousand storms](forty-thousand-storms.md) | Every long series of storms, and why each failure came. One unreadable message is not fixed |
| [Storms behind the losses](storms-behind-the-losses.md) | The requests and faults that the storms lacked, and which losses they now find |
| [The whole check, with cheaper approvals](the-whole-check-with-cheaper-approvals.md) | All 268 ordinary runs at ac0ff186: 241 held, with no new loss. A repeated proposal can be falsely refused, and a deaf leader stays too long |
| [The closing check](the-closing-check.md) | The promises, listed again from the documents, against the present code. Three faults were fixed; three runs of 2,000 on one machine are late |
| [The check of fewer mechanisms](the-check-of-fewer-mechanisms.md) | Version 8 under faults, with senders that hang up and upgrades to and fro. No loss; three old bugs |
| [The check of the short tick](the-check-of-the-short-tick.md) | Early service, relayed drafts, the sum and the code in lanes, under faults and power cuts. No loss; one slow claim in an upgrade |
| [The check of the quick fail-over](the-check-of-the-quick-fail-over.md) | Successors, dealt batches, saved indexes and upgrades under faults, in two passes. No loss; late only on full cores |
| [The check of release 0.8.0](the-check-of-release-0.8.0.md) | All the ordinary runs, the testers' scripts, old folders, upgrades and new storms. No new loss or wrong answer; some runs were never on time on full cores |
| [A hostile reading of the new path](a-hostile-reading-of-the-new-path.md) | Three readings, and a test that failed first for each fault. Nothing was found that puts off the last step of a round |
| [An independent review](independent-review.md) | Seven rounds with a second checker that shares no code |
| [A review of the second design](review-of-the-second-design.md) | No fault of safety, and eight that cost time |
| [A review of previews and pacing](review-of-previews-and-pacing.md) † | No fault of safety, but a quarter of the witnesses could make rounds costly |
| [Seen, but not shown by CI](seen-without-a-test.md) | The open bugs that have no test, or only one that is played by hand |

## Older words

| in older entries | now |
| --- | --- |
| scout, sounding; volley | probe; hedged request. The tree no longer has either |
| preview, stand-in, lull, package `spread` | gone, in favour of [the stream](../internal/protocol/stream/doc.go) |
| agenda, shelf, reign | package `fsm`, the blob store, a leader's term |
| heir, pulse | successor, keepalive |
| patience, excuse, debts | timeout, its extension, rate limits |
| chute, friends, acquaintances | the AIO context, gossip peers, the peer cache |
| `lab/standin`, `--spread-zone` | `lab/fakebls`, `--send-zone` |
| a change's mark | its fingerprint |
