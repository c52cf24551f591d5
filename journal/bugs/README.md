# The bugs

One file for each: how it showed, what caused it, how it was fixed, what that cost, and which test shows it. Those that are open, wholly or in part, are also among the
[known issues](../../README.md#known-issues), and have a test that is expected to fail unless [this list](../seen-without-a-test.md) has them. That includes the limits of [the threat model](../../docs/threat-model.md#what-is-not-promised).

| | what went wrong | |
| --- | --- | --- |
| [F1](F1-a-large-change-on-no-disk.md) | a large change was acknowledged while on no disk | fixed |
| [F2](F2-two-whole-zones-mix.md) | two whole zones could mix | fixed |
| [F1000](F1000-relative-names-were-the-roots.md) | relative names were completed with the root | fixed |
| [F1001](F1001-a-file-that-was-cut-short-was-published.md) | a file that was cut short was published | fixed |
| [F1002](F1002-records-were-misread-or-refused.md) | some records were misread, and valid ones were refused | fixed |
| [F1003](F1003-files-as-people-save-them.md) | files as people save them were misread, or refused without the cause | fixed |
| [F1004](F1004-a-removal-of-nothing-looked-like-success.md) | a removal of nothing looked like success | fixed |
| [F100](F100-the-lab-reported-false-losses-after-a-handover.md) | the lab reported false losses after a handover | fixed |
| [F101](F101-a-test-missed-its-premise.md) | a test's premise held only for some seeds | fixed |
| [F1020](F1020-the-gate-passed-what-servers-refuse.md) | the gate passed what DNS servers refuse, and refused what they take | fixed |
| [F1021](F1021-the-gate-passed-known-outages.md) | the gate passed expired signatures, a swapped key and a bad export | fixed |
| [F1022](F1022-cosigned-and-not-served.md) | an RRset got two TTLs, and a change without a serial reached no DNS server | fixed |
| [F1023](F1023-a-new-leader-forgets.md) | a new leader forgets a key's age, and the DS records that were lost lately | fixed |
| [F1040](F1040-valid-signed-zones-were-refused.md) | valid signed zones were refused | fixed |
| [F1041](F1041-spare-denial-records.md) | spare NSEC and NSEC3 records stopped the zone, or made Unbound fail | fixed |
| [F1042](F1042-two-valid-zones-are-still-refused.md) | beside ZONEMD, spare records spoil denials; some rare signed zones were refused | **open** in part |
| [F1043](F1043-dates-counted-unused-signatures.md) | a zone's dates counted signatures that no validator uses | fixed |
| [F1060](F1060-valid-transfers-were-refused.md) | a valid transfer was refused, for its TSIG or for one record | fixed |
| [F1061](F1061-a-frozen-zone-looked-healthy.md) | a zone that had lost its primary looked healthy | fixed |
| [F1080](F1080-bind-ignored-its-trust-anchor.md) | with our file, BIND ignored its trust anchor | fixed |
| [F1081](F1081-bind-answered-strangers.md) | with our file, a closed BIND served the zone to anyone | fixed |
| [F1082](F1082-forwarders-went-around-the-zone.md) | forwarders went around the zone while `/readyz` succeeded | fixed |
| [F1083](F1083-ready-with-no-server.md) | `/readyz` succeeded with no DNS server at all | fixed |
| [F1084](F1084-a-monitor-without-state-saw-nothing.md) | a monitor without `--state` always said that nothing had changed | fixed |
| [F1085](F1085-history-was-dated-late.md) | a monitor dated an old change by a later statement | fixed |
| [F1086](F1086-setup-took-every-zone-for-the-root.md) | `setup resolver` took every zone for the root | fixed |
| [F1087](F1087-no-server-could-be-looked-up.md) | `setup resolver` took servers that could not be looked up after a restart | fixed |
| [F1088](F1088-verify-took-any-age.md) | `halden verify` took an old checkpoint for valid | fixed |
| [F1089](F1089-the-front-sent-tokens-in-the-clear.md) | the shipped front sent tokens to the replicas in the clear | fixed |
| [F1090](F1090-evidence-one-reader-at-a-time.md) | the cache served `/evidence` to one reader at a time | fixed |
| [F1091](F1091-the-monitor-was-quadratic.md) | a monitor's run grew with the square of its names | fixed |
| [F10](F10-abandoned-while-two-disks-have-it.md) | a change was abandoned while two disks held it | fixed |
| [F1100](F1100-a-node-just-cut-off-denies-a-statement.md) | a node that had just been cut off denied a confirmed statement | fixed |
| [F1101](F1101-gossip-forgot-the-stamps-that-it-heard.md) | a witness that was told of two rival stamps made no evidence | fixed |
| [F1102](F1102-a-draft-went-before-its-certificate-was-synced.md) | a witness deleted a draft before its certificate was synced | fixed |
| [F1120](F1120-witnesses-never-scrubbed.md) | damage that nobody read stayed on a witness for good | fixed |
| [F1121](F1121-two-full-certificates-of-one-statement.md) | replicas served two full certificates of one statement | fixed |
| [F1122](F1122-the-hashes-left-with-a-replica.md) | the hashes of pruned statements could leave with a replica | fixed |
| [F1140](F1140-a-handover-outlasted-every-question.md) | a light resolver never got past a slow handover | fixed |
| [F1160](F1160-an-export-without-glue.md) | the gate passed an export without its glue, and some without final dots | fixed |
| [F1161](F1161-an-operators-view-went-around-the-copy.md) | an operator's own view of BIND went around the copy while `/readyz` succeeded | fixed |
| [F1162](F1162-two-ways-kept-the-serial.md) | two kinds of change still kept the serial by default | fixed |
| [F1163](F1163-a-true-removal-was-called-unmatched.md) | a removal was said to have found nothing, though it had | fixed |
| [F1164](F1164-a-policy-that-was-cut-short.md) | a policy that was cut short asked for less | fixed |
| [F1165](F1165-uncacheable-answers-pass-one-at-a-time.md) | the cache passed answers that it may not keep to one reader at a time | **open**, L17 |
| [F1180](F1180-an-old-replica-dropped-the-right-to-force.md) | a replica of version 6 dropped a token's right to force | fixed |
| [F11](F11-a-large-change-on-a-bare-majority.md) | a large change was acknowledged with its bytes on a bare majority | fixed |
| [F1200](F1200-the-replicas-had-the-only-copy.md) | after a handover, the replicas had the only copy of the history | fixed |
| [F1201](F1201-a-power-cut-undid-a-handover.md) | after a power cut, the replicas waited for a roster that had retired | fixed |
| [F1202](F1202-an-order-for-the-wrong-roster-succeeded.md) | `roster abandon-history` succeeded for the roster in office, and did nothing | fixed |
| [F1203](F1203-newcomers-asked-those-that-do-not-listen.md) | newcomers asked for the history those that do not listen to them | fixed |
| [F120](F120-a-full-disk-cannot-be-pruned.md) | a disk that was quite full could not be pruned | fixed |
| [F121](F121-a-damaged-state-gives-up-history.md) | a damaged state made a node with limits give up its history | fixed |
| [F122](F122-replacing-replicas-loses-history.md) | replacing replicas as the guide says lost old statements | fixed |
| [F1230](F1230-the-lab-blamed-a-replica-for-its-own-burst.md) | the simulator blamed a replica for a burst that was too large | fixed |
| [F1231](F1231-the-lab-grew-with-its-backlog.md) | the lab grew to 18 GiB at 6,000 changes a second | fixed |
| [F123](F123-a-restored-witness-starts-at-boot.md) | a restored machine started its witness before the restore could be declared | fixed |
| [F124](F124-new-keys-were-not-backed-up.md) | the guide had a witness's old backups destroyed, and never said to back up its new keys | fixed |
| [F1250](F1250-records-without-data.md) | a valid record without data stopped the zone | fixed |
| [F1251](F1251-a-large-change-reset-a-ttl.md) | in a large change, an add without a TTL reset the RRset's | fixed |
| [F1252](F1252-a-forwarders-failure-passed-for-unbounds.md) | a forwarder's SERVFAIL passed for Unbound's | fixed |
| [F1253](F1253-a-crowd-queued-for-a-redirection.md) | a crowd queued at the cache for a redirection | fixed |
| [F1254](F1254-a-forwarder-for-some-names-is-not-seen.md) | `/readyz` did not see a view's forwarder that answers only for some names | **open**, L15 |
| [F125](F125-away-longer-than-anybody-keeps.md) | a node that was away longer than anybody keeps never catches up | fixed |
| [F1270](F1270-the-resolver-left-records-out.md) | a DNS server was given less than was cosigned | fixed |
| [F1271](F1271-an-old-order-hid-a-version.md) | a replica that lacked statements undid a change by hand | fixed |
| [F1272](F1272-a-false-ixfr-outlasted-its-publisher.md) | a false IXFR stood once its publisher had restarted | fixed |
| [F1273](F1273-a-false-ixfr-is-cosigned.md) | a false IXFR is cosigned until the next comparison | fixed |
| [F1274](F1274-a-short-digest-stops-the-zone.md) | a registrant's record that BIND refuses stopped the zone | **open** in part |
| [F1290](F1290-a-copied-dev-folder-never-went-on.md) | a copied folder of `halden dev` never went on | fixed |
| [F1291](F1291-a-date-in-seconds-got-503.md) | a date in seconds got 503 | fixed |
| [F12](F12-a-change-taken-in-doubt.md) | a leader in doubt took a change, and then dropped it | fixed |
| [F130](F130-restored-disks-stop-the-log.md) | many restored disks at once stop the log | **open**, L2 |
| [F1330](F1330-a-long-name-took-a-witness.md) | proofs of long names took a whole core of a witness | fixed |
| [F1331](F1331-an-idle-resolver-wrote-every-second.md) | an idle resolver wrote to its disk every second | fixed |
| [F1350](F1350-receipts-were-cut-off.md) | requests that waited for their receipts were cut off | fixed |
| [F13](F13-old-disks-lose-a-confirmed-change.md) | old disks, or a rebuild, lost acknowledged changes | fixed |
| [F1400](F1400-a-replica-served-orders-from-long-ago.md) | a replica that had been away served before it had the leader's orders | fixed |
| [F1401](F1401-a-proof-outlasted-a-removal.md) | a proof of the key outlasted a removal | fixed |
| [F1402](F1402-a-voter-lacked-the-waiting-changes.md) | a replica was shown as a voter before it had the waiting changes | fixed |
| [F1403](F1403-a-rival-never-took-the-feed.md) | a replica that had led for a moment never took the leader's feed again | fixed |
| [F1404](F1404-a-claimant-without-witnesses-stopped-the-log.md) | an old disk that reached no witness stopped the log | fixed |
| [F1405](F1405-a-leader-with-half-of-its-set-never-served.md) | a leader with half of its set published, and never served again | fixed |
| [F140](F140-a-stored-handover-gets-around-a-policy.md) | a client without a policy could lead one with a policy through a handover | fixed |
| [F1420](F1420-a-thief-who-outbids-leaves-no-leader.md) | a thief who never stops outbidding keeps the key from being changed | fixed |
| [F1421](F1421-no-claim-got-past-a-handover.md) | no claim got past a handover that only the witnesses had taken | fixed |
| [F1440](F1440-a-refused-change-was-inherited.md) | a refused change was inherited from a deposed leader, and published | fixed |
| [F1441](F1441-keys-were-forgotten-too-soon.md) | one consensus forgot keys too soon | fixed |
| [F1442](F1442-one-sender-filled-every-share.md) | one sender could fill the backlog that is kept for others | fixed |
| [F1460](F1460-a-moved-witness-forgot-its-promise.md) | a witness that had moved forgot its promise and drafts | fixed |
| [F1461](F1461-a-restore-overwrote-the-mirror-of-the-keeper.md) | a restore could overwrite the mirror of the promise, drafts and orders | fixed |
| [F1462](F1462-a-deleted-log-of-the-keeper-went-unnoticed.md) | a deleted promise, drafts or escrow went unnoticed | fixed |
| [F1463](F1463-a-replayed-draft-ended-the-forgetting.md) | a replayed draft of version 6 readmitted a forgetful witness | fixed |
| [F1464](F1464-the-first-claim-did-not-wait-for-the-witnesses.md) | the first claim did not wait for the witnesses to be upgraded | fixed |
| [F1465](F1465-a-stale-folders-changes-were-imported.md) | the waiting changes of a folder that was behind were imported | fixed |
| [F1466](F1466-a-restarted-leader-claimed-before-its-set.md) | a leader that restarted at once claimed before its set could hand down | fixed |
| [F1480](F1480-a-repeated-order-never-succeeded.md) | a repeated revocation or removal never succeeded | fixed |
| [F1481](F1481-a-whole-zone-starved.md) | a whole zone never got into a busy one | fixed |
| [F1482](F1482-bundles-queued-without-bound.md) | bundles queued without bound, and got no 429 | fixed |
| [F1483](F1483-one-token-starved-the-others.md) | one token's short changes kept all others out | fixed |
| [F1484](F1484-a-flood-passed-the-lead-round.md) | a flood of changes made every leader resign | fixed |
| [F14](F14-an-old-backlog-is-published-again.md) | an old disk published its backlog again | fixed |
| [F1500](F1500-leaders-in-quick-succession-drop-waiting-changes.md) | leaders in quick succession dropped waiting changes | fixed |
| [F1501](F1501-a-claim-takes-no-courier.md) | a claim takes no courier | fixed |
| [F1502](F1502-the-last-replica-never-claimed.md) | the last replica never claimed the lead | fixed |
| [F1503](F1503-a-new-log-closed-its-mirror.md) | a witness crashed if its mirror had files that its data folder lacked | fixed |
| [F1520](F1520-a-leader-that-was-cut-off-deposited-too-late.md) | a leader that was cut off deposited a second full certificate | fixed |
| [F1580](F1580-a-stray-draft-outlived-a-revocation.md) | a stray draft could outlive a revocation that was in effect | fixed |
| [F1581](F1581-liars-could-pass-the-lead-round.md) | a few quick answers made a leader on slow paths resign | fixed |
| [F15](F15-a-sync-after-a-failed-one.md) | a sync after a failed one confirmed history that was gone | fixed |
| [F160](F160-every-candidate-held-a-batch.md) | each of a witness's 64 candidates could hold a batch | fixed |
| [F161](F161-asking-what-is-pending-filled-a-link.md) | liars filled a witness's link by asking what was pending | fixed |
| [F1620](F1620-a-slow-leader-threw-away-its-round.md) | a slow leader resigned one round trip before it would have published | fixed |
| [F162](F162-pongs-and-receipts-were-free.md) | pongs, receipts and repeats filled a replica's link | fixed |
| [F1660](F1660-a-large-zone-was-fetched-for-a-few-minutes.md) | a large zone was fetched again for a few minutes' absence | fixed |
| [F1661](F1661-a-new-witness-held-the-first-zone-in-memory.md) | a new witness held the first zone in memory, twice | fixed |
| [F16](F16-one-failed-read-gives-up-history.md) | one failed read at the start made a node give up its history | fixed |
| [F1700](F1700-a-stale-batch-deposes-every-leader.md) | a batch that had waited deposed every leader | fixed |
| [F1701](F1701-an-inherited-batch-holds-up-every-change.md) | a batch that a new leader inherited holds up every change | fixed |
| [F171](F171-a-leader-that-loses-what-comes-in.md) | a leader that loses only incoming packets keeps the lead | fixed |
| [F172](F172-a-server-that-trickles-a-batch.md) | a server that trickles a batch holds a follower up | fixed |
| [F173](F173-changes-wait-too-long-at-the-edge.md) | on the worst paths, changes that were taken can wait for over 16 statements | **open** |
| [F1760](F1760-a-holder-of-a-larger-roster.md) | a witness of a larger roster could crash the leader | fixed |
| [F1761](F1761-a-large-zone-was-refused-without-advice.md) | a zone over the limit was refused without the way out | fixed |
| [F1763](F1763-a-passing-change-was-dropped.md) | a change that had passed an inherited batch was dropped by two fail-overs | fixed |
| [F1780](F1780-an-old-change-undid-one-that-had-passed.md) | an old change could undo one that had passed an inherited batch | fixed |
| [F1781](F1781-a-passing-change-took-an-inherited-key.md) | a change that passed an inherited batch could take the key of one that waited | fixed |
| [F1788](F1788-a-lost-piece-reordered-waiting-changes.md) | two fail-overs and a lost packet reordered waiting changes | fixed |
| [F1789](F1789-a-busy-zone-was-read-back-slowly.md) | after all disks were lost, a busy zone took no change for a minute | fixed |
| [F1790](F1790-a-leader-undid-its-succession.md) | a lossy leader undid its own succession, or put it off | fixed |
| [F1791](F1791-an-heir-waits-for-a-lossy-replica.md) | a new leader takes no change while it fetches a lossy replica's | fixed |
| [F1792](F1792-a-witness-hangs-at-its-cap.md) | a witness that lacks the memory for a batch hangs | **open** |
| [F1793](F1793-every-retry-went-to-one-source.md) | every retry of a small fetch went to the same source | fixed |
| [F1794](F1794-a-dead-hand-down-stopped-all-serving.md) | a hand-down that had died kept every replica from serving | fixed |
| [F1795](F1795-a-sole-leader-succeeded-itself.md) | a sole leader that was deposed succeeded itself, without end | fixed |
| [F1796](F1796-a-batch-gave-way-to-its-own-statement.md) | a batch gave way to its own statement, and the log stopped | fixed |
| [F1797](F1797-a-restart-in-an-outage-served-nothing.md) | a replica that restarted in an outage served nothing | fixed |
| [F1798](F1798-returning-replicas-deposed-a-sole-leader.md) | replicas that returned deposed a sole leader | fixed |
| [F1799](F1799-a-returning-leader-deposed-its-successor.md) | a leader that had been cut off deposed its successor | fixed |
| [F17](F17-pruning-drops-a-handover.md) | a shortage of files made pruning drop a handover for good | fixed |
| [F180](F180-a-stolen-data-folder-outlasts-a-change-of-key.md) | whoever has copied a replica's data folder can still speak as that replica after the authority's key is changed | fixed |
| [F181](F181-a-sudden-flood-passes-the-backlogs-limit.md) | changes that come all at once pass the limit on the backlog, and then shut everybody out | fixed |
| [F182](F182-one-wrong-time-drops-the-full-certificates.md) | one certificate with a time far ahead makes every replica drop its hour of full certificates | fixed |
| [F1830](F1830-a-short-change-was-turned-away.md) | a short change was turned away with the long ones | fixed |
| [F183](F183-full-certificates-go-with-the-replicas-disks.md) | full certificates that were served were lost with the replicas' disks | fixed |
| [F1840](F1840-approvals-filled-the-leaders-link.md) | a roster's approvals filled the leader's link | fixed |
| [F1841](F1841-a-short-answer-halved-the-filling.md) | a short answer halved the pace of filling holes | fixed |
| [F1842](F1842-silent-sources-kept-the-holder-from-being-asked.md) | silent sources kept the only holder from being asked | fixed |
| [F1843](F1843-a-time-out-shortened-the-memory-of-keys.md) | a time-out shortened the memory of keys | fixed |
| [F1844](F1844-a-leader-hashed-its-first-zone.md) | a leader hashed its first zone, and was taken for dead | fixed |
| [F1845](F1845-a-claim-waited-for-its-own-statement.md) | a claim waited for its own statement, and the log stopped | fixed |
| [F1846](F1846-a-draft-confirmed-an-approval.md) | a drafted handover confirmed an approval that was not yet safe | fixed |
| [F1847](F1847-a-202-for-a-digest.md) | a batch got a 202 while most replicas had only its digest | fixed |
| [F184](F184-in-an-outage-a-replica-denies-the-newest-full-certificates.md) | while the log waits, a replica that lacks the newest full certificates never gets them, and says 404 | fixed |
| [F1850](F1850-each-signed-change-walked-all-recent-ones.md) | each signed change walked all the recent ones | fixed |
| [F185](F185-evidence-is-served-before-it-is-saved.md) | evidence that a witness has served is gone if it crashes within a moment | **open**, L12 |
| [F186](F186-a-stale-replica-still-says-404.md) | a replica that knows that it is not current still says 404 of published statements | fixed |
| [F187](F187-a-replica-counts-as-current-while-it-lags.md) | a replica that hears a majority counts as current, though it lacks a published statement | fixed |
| [F1880](F1880-a-siege-after-the-proposal.md) | a siege that began after the proposal refused all approvals, and named no way out | fixed |
| [F188](F188-a-retired-roster-for-ten-seconds.md) | for 10 s after a handover, one server that is cut off still makes the retired roster pass for the one in office | fixed |
| [F189](F189-no-change-is-taken-after-a-rebuild.md) | after a rebuild from a surviving replica the log moves, but no change is taken | fixed |
| [F18](F18-an-honest-authority-stamped-two-statements.md) | an honest authority stamped two statements at one number | fixed |
| [F190](F190-a-refusal-is-lost-with-old-disks.md) | a refused change was published after old disks had lost its refusal | fixed |
| [F191](F191-one-replica-refuses-what-another-publishes.md) | one replica refused a request that another published | fixed |
| [F192](F192-a-difference-outlives-a-dropped-change.md) | a whole zone's difference was published without a change that had led to its zone | fixed |
| [F193](F193-confirmed-by-another-change.md) | a lost change was confirmed by another that had got its key | fixed |
| [F194](F194-an-order-was-refused-and-carried-out.md) | an order was reported as refused, and was carried out | fixed |
| [F195](F195-a-rebuild-waited-for-a-voter-that-had-left.md) | a second rebuild never began | fixed |
| [F196](F196-a-removal-left-no-majority.md) | a removal left no majority, and the log stopped | fixed |
| [F197](F197-a-later-term-was-lower.md) | one old disk undid a confirmed order, through a term that nobody remembered | fixed |
| [F198](F198-a-stamp-that-nobody-had-signed.md) | a rebuilt authority contradicted a stamp that witnesses had seen, and none had signed | fixed |
| [F199](F199-a-removed-replica-and-an-old-disk.md) | a removed replica that runs on and one old disk undid confirmed orders | fixed |
| [F19](F19-an-old-disk-followed-a-deposed-leader.md) | an old disk caught up with a deposed leader | fixed |
| [F2001](F2001-a-stale-mirror-vouches-for-a-backup.md) | a stale mirror vouched for a backup | fixed |
| [F2002](F2002-a-backup-without-a-mark.md) | a backup of version 6 passed for the original | fixed |
| [F2003](F2003-no-times-of-birth.md) | restored files passed on a file system without times of birth | fixed |
| [F2004](F2004-a-key-beside-anothers-record.md) | a key beside the fresh record of another signed twice | fixed |
| [F2005](F2005-a-record-of-another-log.md) | the record of another log could be imported | fixed |
| [F2006](F2006-an-old-or-deleted-keeper.md) | a promise, drafts and orders that were deleted or put back went unnoticed | fixed |
| [F2007](F2007-an-inherited-change-undoes-a-later-one.md) | an inherited change undoes a later, confirmed one | fixed |
| [F2008](F2008-old-orders-took-confirmed-ones-for-a-thiefs.md) | a replica's old orders made confirmed ones look like a thief's | fixed |
| [F2009](F2009-a-failed-order-undid-a-later-one.md) | an order that failed at a cut-off leader undid a later, confirmed one | fixed |
| [F200](F200-held-back-answers-filled-the-link.md) | liars held long answers back, and let them go together | fixed |
| [F2010](F2010-a-held-up-withdrawal-undid-a-later-proposal.md) | a withdrawal that was held up undid a later proposal | fixed |
| [F2011](F2011-a-longer-interval-shortens-the-memory-of-keys.md) | a repeat is published twice by an empty replica with a longer interval | fixed |
| [F2012](F2012-an-import-dropped-an-acknowledged-change.md) | an upgrade from version 5 dropped an acknowledged change | fixed |
| [F2013](F2013-an-import-dropped-orders-after-a-handover.md) | an upgrade from version 5 dropped all orders since a handover | fixed |
| [F2014](F2014-an-old-folder-led-after-a-broken-claim.md) | after a crash in the first claim, an old folder of version 5 led alone | fixed |
| [F2015](F2015-an-import-stamped-a-number-twice.md) | after an upgrade from version 5, an honest authority stamped numbers twice | fixed |
| [F2016](F2016-a-published-change-gets-409.md) | a new change gets 409, and is published | fixed |
| [F2017](F2017-a-refused-difference-is-published.md) | a difference gets 422, and is then published | fixed |
| [F2018](F2018-a-removal-that-found-nothing-is-not-reported.md) | a takedown that removed nothing is confirmed without a word | fixed |
| [F2019](F2019-a-change-in-a-handover-gets-no-receipt.md) | a change in a handover gets no receipt | fixed |
| [F201](F201-strangers-drew-credentials-unpaced.md) | a stranger drew a third of a replica's link in credentials | fixed |
| [F2020](F2020-an-add-without-a-ttl-is-refused-after-a-fail-over.md) | an add without a TTL is refused after a fail-over | fixed |
| [F2021](F2021-submit-calls-a-replaced-zone-published.md) | `submit --zone` calls a replaced zone published already | fixed |
| [F2022](F2022-a-removal-made-cut-off-replicas-current.md) | a removal that was not safe made cut-off replicas deny confirmed changes | fixed |
| [F2023](F2023-a-stale-replica-denies-a-change-by-its-sum.md) | a cut-off replica denies a confirmed change by its sum | fixed |
| [F2024](F2024-deposed-replicas-took-a-revoked-token.md) | deposed replicas gave 202 to a revoked token | fixed |
| [F2025](F2025-a-denial-after-a-shorter-interval.md) | a cut-off witness denied statements after the interval was shortened | fixed |
| [F2026](F2026-a-202-before-any-write.md) | a change got 202 before any standby had written it | fixed |
| [F2027](F2027-a-plan-without-its-orders.md) | a plan was saved without its orders, and dropped with the waiting changes | fixed |
| [F2028](F2028-a-202-for-a-batch-in-memory.md) | a batch that no disk took got 202 | fixed |
| [F2029](F2029-a-witnesss-head-goes-back.md) | a witness's head went back after a kill on full disks | fixed |
| [F202](F202-a-busy-detour-passed-no-whole-answer.md) | a busy detour passed no answer whole | fixed |
| [F2030](F2030-a-panel-without-a-margin.md) | under a bare majority, an honest authority stamped twice | fixed |
| [F2031](F2031-a-rival-is-dropped-in-catching-up.md) | a witness dropped a rival stamp as it caught up | fixed |
| [F2032](F2032-a-fork-behind-the-mark-goes-unseen.md) | a monitor missed a fork whose rival side was behind its mark | fixed |
| [F2033](F2033-old-proof-kept-out-new.md) | proof against a retired key kept out proof against the new one | fixed |
| [F2034](F2034-a-handover-leaves-the-evidence-behind.md) | a handover to new witnesses left the evidence behind | fixed |
| [F2035](F2035-verify-needs-a-head.md) | `halden verify --server` refused valid evidence while the log was stopped | fixed |
| [F2036](F2036-an-added-name-is-stored-without-its-records.md) | a light monitor missed a hijack after a name was added | fixed |
| [F2037](F2037-a-damaged-place-passes-for-checked.md) | a monitor with a damaged place said that all was well | fixed |
| [F2038](F2038-an-archive-trusts-a-damaged-index.md) | an archive answered from a damaged index, or died of it at every start | fixed |
| [F2039](F2039-a-comment-becomes-part-of-a-name.md) | `shop.tld#ours` in a list of names watched another name | fixed |
| [F203](F203-the-lab-overlooked-a-batch-kept-out.md) | the lab overlooked a batch that was kept out | fixed |
| [F2040](F2040-a-first-run-leaves-out-the-owners-glue.md) | a monitor's first run left out the owner's own glue | fixed |
| [F2041](F2041-history-assumes-that-stamps-rise.md) | `history --replay` missed an edit where stamps go back | fixed |
| [F2042](F2042-history-drops-a-lagging-archives-list.md) | `history` dropped the list of an honest archive that lagged | fixed |
| [F2043](F2043-a-replaced-server-is-shown-as-kept.md) | `history` and `follow` showed a replaced server as kept | fixed |
| [F2044](F2044-a-stale-server-wins-by-being-quick.md) | a resolver stayed with a server that was cut off | fixed |
| [F2045](F2045-short-runs-hold-a-follower-back.md) | a server that cut runs short held a follower back | fixed |
| [F2046](F2046-an-archive-keeps-first-certificates.md) | an archive kept first certificates for full ones | fixed |
| [F2047](F2047-a-head-ages-while-another-server-hangs.md) | a paused server made a monitor call the sound one stale | fixed |
| [F2048](F2048-a-slow-export-puts-an-older-zone-back.md) | the slower of two exports put an older zone back | fixed |
| [F2049](F2049-a-short-cut-costs-the-whole-zone.md) | after a cut of 40 s a resolver fetched the whole zone | fixed |
| [F2050](F2050-unbound-asked-the-zones-own-servers.md) | Unbound asked the zone's own servers when a child failed | fixed |
| [F2051](F2051-knot-resolver-believed-the-parents-copy.md) | Knot Resolver believed the parent's copy of the zone | fixed |
| [F2052](F2052-unbound-answers-wrongly-from-its-copy.md) | Unbound answers wrongly from its whole copy | fixed |
| [F2053](F2053-a-ds-record-denied-from-the-cache.md) | Unbound denied a DS record from another name's denial | fixed |
| [F2054](F2054-ready-with-expired-signatures.md) | ready while every name failed to validate | fixed |
| [F2055](F2055-unbound-dropped-a-sound-copy.md) | Unbound dropped a sound copy | fixed |
| [F2056](F2056-unbound-shunned-a-light-resolver.md) | Unbound shunned a light resolver that was back | fixed |
| [F2057](F2057-beginning-anew-brought-back-the-standbys-zone.md) | beginning anew brought back the standby's old zone | fixed |
| [F2058](F2058-a-version-was-skipped-after-lost-disks.md) | a version was skipped after lost disks | fixed |
| [F2059](F2059-a-restored-primary-was-ignored-in-silence.md) | a restored primary was ignored in silence | fixed |
| [F2060](F2060-a-restart-after-a-fail-over-alarmed.md) | a restart after a fail-over alarmed for good | fixed |
| [F2061](F2061-lost-disks-undid-halden-serial.md) | lost disks undid `halden serial 0` | fixed |
| [F2062](F2062-undoing-an-edit-skipped-a-version.md) | undoing an edit made the next version be skipped | fixed |
| [F2063](F2063-a-hung-primary-delayed-the-move.md) | a hung primary delayed the move to the standby | fixed |
| [F2064](F2064-a-part-that-no-message-holds.md) | five large names kept every node from catching up | fixed |
| [F2065](F2065-only-the-decoder-knew-the-limits.md) | only the decoder knew the limits | fixed |
| [F2066](F2066-a-peers-number-as-an-index.md) | a faulty replica's approval or plan made the others panic | fixed |
| [F2067](F2067-refused-trials-kept-their-room.md) | refused batches and versions filled every disk | fixed |
| [F2068](F2068-good-batches-outran-the-laps.md) | five good batches filled disks of the documented size | fixed |
| [F2069](F2069-a-rush-fills-the-mirrors.md) | a rush of changes filled the mirrors, and the log stayed stopped | fixed |
| [F2070](F2070-one-unreadable-file-ended-pruning.md) | one unreadable file ended all pruning, and all was "well" | fixed |
| [F2071](F2071-a-resolver-kept-nine-zones.md) | a resolver kept nine whole zones | fixed |
| [F2072](F2072-small-changes-keep-a-batch-out-of-a-small-zone.md) | small changes keep a large batch out of a small zone | fixed |
| [F2073](F2073-a-batch-near-the-limit-deposes-every-leader.md) | a batch near the limit deposes every leader | fixed |
| [F2074](F2074-a-large-batch-never-gets-into-a-busy-zone.md) | a large batch never gets into a busy zone | fixed |
| [F2075](F2075-a-rush-of-small-batches-stalls-the-log.md) | one token's changes of 17 KB stall the log | fixed |
| [F2076](F2076-a-narrowed-token-stops-all-changes.md) | a narrowed token stops all changes for good | fixed |
| [F2077](F2077-an-inherited-put-back-stops-all-changes.md) | an inherited put-back of the serial stops all changes | fixed |
| [F2078](F2078-a-claim-waited-for-a-lost-batch.md) | every claim waited for a batch that no replica had | fixed |
| [F2079](F2079-a-removal-left-no-replica-that-could-lead.md) | a removal left no replica that could lead | fixed |
| [F2080](F2080-a-high-threshold-needed-every-witness.md) | under a high threshold, a lone replica needed every witness for an order | fixed |
| [F2081](F2081-an-old-first-zone-stopped-empty-replicas.md) | an old first zone kept empty replicas from starting | fixed |
| [F2082](F2082-empty-replicas-after-all-keys-changed.md) | empty replicas never resume after every witness has changed its keys | fixed |
| [F2083](F2083-a-missed-change-of-keys.md) | a witness that missed its own change of keys never returned | fixed |
| [F2084](F2084-witnesses-from-images.md) | a log never began with witnesses from images | fixed |
| [F2085](F2085-a-dead-newcomer-counted.md) | the log was handed to a roster of which a threshold never ran at once | fixed |
| [F2086](F2086-hearsay-hid-all-that-was-held.md) | a replica that was behind served nothing in an outage | fixed |
| [F2087](F2087-a-plan-named-a-head-that-no-disk-had.md) | a plan named a head that no disk could make good | fixed |
| [F2088](F2088-a-batch-was-late-or-lost-on-a-full-disk.md) | a batch was late or lost after the leader's disk filled | not traced |
| [F2089](F2089-a-limited-token-passes-the-gate-by-its-key.md) | a token for some names passes the gate by its key | fixed |
| [F2090](F2090-one-tokens-refusals-shut-out-all-others.md) | one token's refused changes shut out all undated ones | fixed |
| [F2091](F2091-a-limited-token-stops-all-takedowns.md) | a token for one name uses up the hour's removals | fixed |
| [F2092](F2092-a-tokens-dnames-hold-up-every-batch.md) | one token's DNAME records hold up every batch | fixed |
| [F2093](F2093-a-conflict-costs-a-whole-payload.md) | a token for one name takes a gigabyte of a replica's memory | fixed |
| [F2094](F2094-a-token-puts-edits-in-another-names-history.md) | a token for one name puts edits in another name's history | fixed |
| [F2095](F2095-a-thief-unlisted-the-replicas.md) | a thief who replaced the list of replicas kept the key from being changed | fixed |
| [F2096](F2096-token-add-revived-a-secret.md) | `token add` revived a secret that was revoked on another machine | fixed |
| [F2097](F2097-a-lone-replica-in-a-siege.md) | the survivor of two replicas could not change the key in a siege | fixed |
| [F2098](F2098-a-change-overtakes-the-batch-that-let-it-pass.md) | a small change overtakes the batch that let it pass | fixed |
| [F2099](F2099-a-difference-is-applied-to-another-snapshot.md) | a difference is applied to another snapshot | fixed |
| [F20](F20-a-cut-off-replica-answers-as-if-current.md) | a woken or cut-off replica answered as if it were current | fixed |
| [F2100](F2100-a-batch-and-a-small-change-pass-together.md) | a batch and a small change pass the gate together | fixed |
| [F2101](F2101-the-key-signing-keys-dates-are-ignored.md) | the key-signing key's signature could be expired | fixed |
| [F2102](F2102-a-key-signing-key-is-swapped-in-seconds.md) | a key-signing key could be swapped within seconds | fixed |
| [F2103](F2103-a-lowered-ttl-lets-a-key-sign-at-once.md) | a lowered TTL let a new key sign at once | fixed |
| [F2104](F2104-the-first-signed-version-escapes-two-rules.md) | the first signed version escaped two rules | fixed |
| [F2105](F2105-an-export-without-glue-passes.md) | an export without any glue passed | fixed |
| [F2106](F2106-one-cut-hides-most-delegations.md) | one new cut hid 90% of the delegations | fixed |
| [F2107](F2107-resinfo-and-soa-times.md) | two RESINFO records stopped BIND, and an expire time of 0 stopped Unbound | fixed |
| [F2108](F2108-an-empty-replica-judges-without-the-past.md) | a replica with an empty disk judged without the zone's past | fixed |
| [F2109](F2109-all-is-well-with-expired-signatures.md) | "All is well" once every signature had expired | fixed |
| [F210](F210-an-earlier-export-revives-its-folder.md) | an earlier export revived its folder | fixed |
| [F2110](F2110-a-stall-shows-in-no-wait.md) | a stall of 25 s showed in no wait | fixed |
| [F2111](F2111-the-margin-counts-old-witnesses.md) | the margin counted witnesses of version 6 | fixed |
| [F2112](F2112-a-set-aside-record-blocks-force.md) | one set-aside record made `submit --zone --force` fail | fixed |
| [F2113](F2113-the-advice-for-a-restored-signer.md) | the advice for a restored signer published nothing | fixed |
| [F2114](F2114-serial-keep-of-version-6.md) | version 6's `--serial keep` advances the serial | ended with old programs |
| [F2115](F2115-bind-cannot-load-a-cert-record.md) | BIND could not load an export with some CERT records | fixed |
| [F2116](F2116-a-policy-cut-between-lines.md) | a policy that has lost its last line asks for less | fixed |
| [F211](F211-answers-about-addresses-are-not-charged.md) | a witness's answers about addresses were not charged | fixed |
| [F212](F212-the-models-check-fails-now-and-then.md) | the model's check failed now and then | fixed |
| [F21](F21-nothing-was-changed-and-it-was.md) | `submit` said "nothing was changed" of a change that was published | fixed |
| [F2200](F2200-a-tick-was-served-twice.md) | the log ran ahead of the clock, and a cut-off node denied a confirmed statement | fixed |
| [F2201](F2201-a-cut-off-witness-says-keep-waiting.md) | a witness that was cut off told followers to keep waiting | fixed |
| [F2202](F2202-cut-off-together.md) | two witnesses that were cut off together stayed ready | fixed |
| [F2203](F2203-changes-without-a-length-wait-for-each-other.md) | small changes without a length go one a statement | fixed |
| [F2204](F2204-a-liar-trickled-old-statements.md) | one liar kept a replica with an empty disk from taking changes | fixed |
| [F2205](F2205-readers-of-tiles-stall-the-log.md) | thousands of readers of tiles stalled the log | fixed |
| [F2206](F2206-followers-took-every-descriptor.md) | followers took every descriptor | fixed |
| [F2220](F2220-a-false-ixfr-was-never-mended.md) | a false IXFR was never mended while the published serial ran ahead | fixed |
| [F2221](F2221-a-policy-with-a-newcomer-takes-any-handover.md) | a policy that named a newcomer took an unapproved key | fixed |
| [F2222](F2222-history-goes-below-its-mark.md) | `history` took a head below its mark | fixed |
| [F2223](F2223-a-key-with-a-space-is-published-twice.md) | a key with a space at its end is published twice | fixed |
| [F2224](F2224-a-dead-http2-connection-is-kept.md) | a client kept a dead connection of HTTP/2 | fixed |
| [F2225](F2225-a-lowered-serial-never-moved-to-the-standby.md) | a lowered serial never moved the replicas to the standby | fixed |
| [F2226](F2226-one-large-name-stalls-a-light-resolver.md) | one large name stalled a light resolver over HTTP/2 | fixed |
| [F2227](F2227-a-damaged-mark-stops-an-archive.md) | a damaged mark kept an archive from starting | fixed |
| [F2228](F2228-two-names-are-taken-for-one.md) | `halden monitor a.tld,b.tld` watched one odd name | fixed |
| [F2229](F2229-overlapping-monitors-report-twice.md) | two runs of a monitor reported one change twice | fixed |
| [F2230](F2230-a-light-resolver-passes-48-mib.md) | a light resolver with many servers passes 48 MiB | fixed |
| [F2240](F2240-an-empty-agent-undid-confirmed-orders.md) | orders that were confirmed beside an empty ssh-agent were taken for a thief's | fixed |
| [F2241](F2241-a-dead-next-key-stopped-the-log.md) | a proposed key that did not sign kept old disks from leading | fixed |
| [F2242](F2242-a-slow-agent-kept-the-lead.md) | a leader whose agent could not keep up kept the lead | fixed |
| [F2243](F2243-a-byte-order-mark-hid-an-impostor.md) | a byte-order mark hid an impostor | fixed |
| [F2244](F2244-pruning-at-a-short-interval-stops-changes.md) | pruning at a short interval stops all changes | fixed |
| [F2245](F2245-the-doctor-passed-an-open-tls-key.md) | the doctor passed a TLS key that stops the next start | fixed |
| [F2246](F2246-a-stalled-tls-reader-held-megabytes.md) | a stalled reader over TLS held megabytes | fixed |
| [F2247](F2247-a-torn-audit-line.md) | after a full disk, an audit line was glued to a torn one | fixed |
| [F2248](F2248-a-rotated-audit-log.md) | lines were lost after the audit log was rotated | fixed |
| [F2249](F2249-the-doctor-examined-another-replica.md) | the doctor examined another log's replica | fixed |
| [F2250](F2250-a-list-was-cut-after-its-first-line.md) | a list was cut after its first line | fixed |
| [F2251](F2251-an-export-left-out-a-renamed-key.md) | an export left out a renamed key | fixed |
| [F2252](F2252-a-witness-got-the-replicas-port.md) | setup gave a witness the replica's port | fixed |
| [F2253](F2253-unreadable-changes-are-not-logged.md) | changes that get 400 or 413 are not logged | fixed |
| [F2254](F2254-each-bare-connection-was-a-warning.md) | each bare connection to the TLS port was a warning | fixed |
| [F2260](F2260-over-500-liars-hide-a-draft.md) | over 500 liars hide a draft, and an honest authority stamps twice | fixed |
| [F2261](F2261-a-thiefs-orders-across-a-restart.md) | after a restart, a thief's orders withdraw the change of the key | fixed |
| [F2280](F2280-proof-against-one-key-displaces-anothers.md) | at a witness, proof against one key could displace that against another | fixed |
| [F2290](F2290-a-repeat-shifted-the-imported-changes.md) | a repeat in an old log made the import lose a waiting change | fixed |
| [F22](F22-a-change-overtakes-its-key.md) | a small change overtook the batch that brought its key | fixed |
| [F2300](F2300-a-monitor-shows-only-the-retired-keys-proof.md) | a monitor printed only the proof against a retired key | fixed |
| [F2301](F2301-a-zone-is-fetched-from-all-servers-at-once.md) | a large zone was fetched from all servers at once | fixed |
| [F2302](F2302-a-policy-hides-a-conflict.md) | `verify --policy` did not name the signers of two conflicting certificates | fixed |
| [F230](F230-making-room-deletes-the-roster.md) | making room on a full disk left a ledger that opened with nothing | fixed |
| [F2310](F2310-all-is-well-with-a-broken-zone.md) | "All is well" with a zone that was broken by force | fixed |
| [F231](F231-a-failed-read-shortens-a-kept-hash.md) | one failed read made a handover unprovable for good | fixed |
| [F2320](F2320-a-founders-first-backup.md) | a founder's first backup signed twice | fixed |
| [F2321](F2321-a-next-key-beside-a-first-record.md) | a next key beside a fresh record signed twice | fixed |
| [F2322](F2322-an-export-after-an-upgrade.md) | an export right after an upgrade left the mirror alive | fixed |
| [F2323](F2323-an-abridged-mirror-loses-changes.md) | a mirror with room to spare left out confirmed changes | fixed |
| [F2324](F2324-an-audit-log-in-a-pipe.md) | an audit log in a pipe lost every line | fixed |
| [F2325](F2325-an-upgrade-without-times-of-birth.md) | an upgrade on file systems without times of birth stopped the log | fixed |
| [F2326](F2326-a-mirror-that-was-not-mounted.md) | a mirror that had missed a run vouched for a backup | fixed |
| [F232](F232-a-jump-loses-handovers-when-segments-end.md) | a jump lost its handovers if the head moved meanwhile | fixed |
| [F233](F233-a-stolen-replica-cannot-be-removed.md) | a stolen replica could keep itself from being removed | fixed |
| [F2340](F2340-four-tests-were-overwritten.md) | four fault tests were lost | fixed |
| [F2341](F2341-a-refusal-binds-no-copy-at-the-last-release.md) | a refused difference is published through a replica of the last release | fixed |
| [F2342](F2342-the-last-release-denies-a-new-sum.md) | a replica of the last release denies a change by the sum of its 202 | fixed |
| [F2343](F2343-a-repeat-outranks-a-later-revocation.md) | a confirmed repeat outranks a later revocation that is only in effect | fixed |
| [F2344](F2344-an-inherited-change-is-dropped-after-a-second.md) | a waiting change is dropped a second after a restart | fixed |
| [F2345](F2345-removed-replicas-were-besieged.md) | replicas that had been removed called a withdrawal in effect | fixed |
| [F2346](F2346-removed-replicas-besieged-the-leader.md) | replicas that had been removed shut the true leader out | fixed |
| [F2360](F2360-halden-serial-brought-back-a-stuck-primarys-zone.md) | `halden serial` brought back a stuck primary's zone | fixed |
| [F2361](F2361-a-far-server-was-judged-by-its-slow-start.md) | a far server was judged by its slow start | fixed |
| [F2362](F2362-history-failed-at-a-handover-in-its-margin.md) | `history` failed at a handover in its margin | fixed |
| [F2363](F2363-beginning-anew-just-after-a-fail-over.md) | beginning anew just after a fail-over brought back the old zone | fixed |
| [F2364](F2364-a-busy-unbound-still-denies-a-new-ds-record.md) | a busy Unbound still denied a new DS record | fixed |
| [F2365](F2365-a-monitor-still-watches-a-misread-name.md) | a monitor still watched a misread name | fixed |
| [F2366](F2366-a-restart-holds-back-the-standbys-version.md) | after any `halden serial`, a restart holds back the standby's version | fixed |
| [F2367](F2367-a-healthy-witness-says-503-at-a-long-interval.md) | a healthy witness said 503 to followers at a long interval | fixed |
| [F2368](F2368-a-follower-asked-for-the-head-twice.md) | a follower asked a slow server for its head twice | fixed |
| [F2380](F2380-a-late-server-keeps-a-slow-one-from-the-mark.md) | a late server kept a slow one from the mark | fixed |
| [F2381](F2381-old-evidence-is-called-false.md) | evidence from before the pinned roster was called false | fixed |
| [F2390](F2390-a-version-is-passed-over-in-silence.md) | a version whose serial a zone by hand has taken is passed over in silence | fixed |
| [F23](F23-setup-on-a-full-disk.md) | `setup` replaced good files by empty ones, and reported success with nothing synced | fixed |
| [F2400](F2400-a-first-key-signing-key-is-refused.md) | a zone with one key could not gain a key-signing key | fixed |
| [F2401](F2401-a-low-limit-has-each-change-read-the-zone.md) | under a low limit, each change read the whole zone | fixed |
| [F2402](F2402-a-second-key-silences-the-warning.md) | a second key-signing key silenced the warning of expiry | fixed |
| [F2403](F2403-a-comment-in-a-list-was-granted.md) | a name that was commented out was given to a token | fixed |
| [F2404](F2404-an-older-export-brought-back-a-token.md) | an older export brought back a replaced token | fixed |
| [F2405](F2405-a-replica-got-the-witnesss-port.md) | setup gave a replica the witness's port | fixed |
| [F2406](F2406-beginning-anew-after-the-primary-moved-on.md) | beginning anew failed if the primary had moved on | fixed |
| [F2408](F2408-a-hoster-without-glue-is-removed.md) | the removal of a hoster without glue passed | fixed |
| [F240](F240-an-old-disk-split-a-group-of-two-or-four.md) | an old disk split a group that had grown to two, or to four | fixed |
| [F241](F241-a-credential-was-enough-to-be-heard.md) | a credential was enough for a stranger to lead a replica, or erase its log | fixed |
| [F242](F242-a-third-replica-could-not-be-added-first.md) | adding a third replica failed unless it ran already | fixed |
| [F243](F243-a-wait-for-replicas-that-never-ran.md) | a restarted replica waited for ever for newcomers that had never run | fixed |
| [F2440](F2440-replaced-replicas-besiege-the-true-one.md) | replicas that a rebuild replaced besiege the true one | fixed |
| [F2441](F2441-an-uneven-signer-keeps-the-lead.md) | a leader with an uneven signer keeps the lead | fixed |
| [F2442](F2442-slow-signers-keep-a-leader-with-a-full-disk.md) | slow signers keep a leader with a full disk | fixed |
| [F244](F244-an-old-disk-never-heard-those-added-back.md) | a sole replica's old disk never heard those that had been added back | fixed |
| [F2450](F2450-a-copy-outlasts-its-key.md) | a late copy was published once its key was forgotten | fixed |
| [F2451](F2451-a-removed-leader-removed-the-last-replica.md) | a leader that was removed let the last replica be removed | fixed |
| [F2452](F2452-a-forced-copy-escaped-its-refusal.md) | a forced copy escaped its refusal once the zone was signed | fixed |
| [F2453](F2453-a-leader-that-heard-little-kept-the-lead.md) | a leader that heard little kept the lead | **open** in part |
| [F2454](F2454-starved-replicas-passed-the-lead-round.md) | starved replicas passed the lead round | fixed |
| [F2455](F2455-a-stolen-folder-gives-orders.md) | a stolen data folder gave orders | fixed |
| [F2456](F2456-a-leader-by-couriers-confirms-no-order.md) | a leader that needs couriers keeps out one that could confirm orders | fixed |
| [F2470](F2470-a-key-that-has-run-elsewhere.md) | a witness went back to its first folder, and signed twice | fixed |
| [F2471](F2471-an-export-is-imported-twice.md) | a copy of an export was imported a second time | fixed |
| [F2472](F2472-a-mirror-out-of-sight.md) | a mirror that was out of sight went on vouching | fixed |
| [F2473](F2473-a-later-backup-passed-for-being-ahead.md) | after a restore, a later backup's files passed for being ahead | fixed |
| [F2474](F2474-padded-evidence.md) | a liar could pad evidence, and everyone kept the padding | fixed |
| [F2475](F2475-a-witness-held-overtaken-trials.md) | a witness held the trials of batches that were overtaken | fixed |
| [F2476](F2476-more-drafts-than-a-promise-holds.md) | a witness had more drafts than a promise holds | fixed |
| [F2477](F2477-a-held-back-resolver-piled-up-pages.md) | a resolver that held a zone back piled up pages | fixed |
| [F2478](F2478-a-contact-from-a-clock-that-was-ahead.md) | peers kept the address from a start with a clock ahead | fixed |
| [F2479](F2479-hard-links-before-an-upgrade.md) | hard links or a chown before an upgrade stop the log | fixed |
| [F2480](F2480-a-move-counts-as-a-lost-disk.md) | a witness that moves in a running log sits out | **open** |
| [F2490](F2490-submit-cut-a-record-at-its-semicolon.md) | `halden submit` cut a record at its semicolon | fixed |
| [F2491](F2491-a-limited-token-filled-the-zone.md) | a token for one name filled the zone | fixed |
| [F2492](F2492-a-whole-zone-got-429-in-its-own-turn.md) | a whole zone got 429 in its own turn | fixed |
| [F2493](F2493-a-thiefs-limit-outlasted-the-key.md) | a thief's limit outlasted the stolen key | fixed |
| [F2494](F2494-beginning-anew-brought-back-a-stuck-primarys-zone.md) | beginning anew at the standby brought back a stuck primary's zone | fixed |
| [F2495](F2495-a-hoster-moved-to-a-server-without-glue.md) | a hoster's move to a server without glue passed the gate | fixed |
| [F2496](F2496-the-gate-passed-the-zones-own-ds-record.md) | the gate passed the zone's own DS record | fixed |
| [F2497](F2497-an-old-zone-came-back-after-an-order.md) | an old zone came back after `halden serial` | fixed |
| [F2498](F2498-an-old-zone-among-the-new-serials.md) | an old zone among the new serials is believed | fixed |
| [F2499](F2499-a-primary-that-moved-on-is-held-back.md) | a primary that moved on before `halden serial` is held back | fixed |
| [F24](F24-only-liars-held-a-certificate.md) | three liars could be all of a served certificate's holders | fixed |
| [F2500](F2500-a-true-private-record-stops-a-zone.md) | a true record of a private type stops a signed zone | fixed |
| [F2510](F2510-a-parent-plants-records-in-unbounds-cache.md) | a dishonest parent plants records in Unbound's cache | fixed |
| [F2511](F2511-a-name-too-large-to-prove-stalled-others.md) | a name that is too large to prove stalled a light resolver | fixed |
| [F2512](F2512-a-damaged-mark-stopped-a-resolver.md) | a damaged mark kept a resolver from starting | fixed |
| [F2513](F2513-knot-resolver-followed-the-parents-alias.md) | Knot Resolver followed the parent's alias into the zone | fixed |
| [F2514](F2514-a-cut-within-a-statement-cost-the-zone.md) | a cut within a statement cost the whole zone | fixed |
| [F2515](F2515-knot-resolver-fails-under-a-signed-parent-without-an-anchor.md) | Knot Resolver fails under a signed parent for which it has no anchor | fixed |
| [F2516](F2516-a-monitor-watched-typographic-marks.md) | a monitor watched a name with typographic marks | fixed |
| [F2517](F2517-a-light-resolver-cannot-say-nxdomain.md) | in an unsigned or opt-out zone, a light resolver has no NXDOMAIN and no wildcards | **open** |
| [F2518](F2518-unbound-denied-names-below-a-dangling-alias.md) | Unbound's copy denied the names below a dangling alias | fixed |
| [F2519](F2519-a-refused-rule-could-not-be-taken-out.md) | a rule that a reader had refused could not be taken out again | fixed |
| [F2520](F2520-a-restart-in-an-outage-took-the-zone-from-unbound.md) | a restart in an outage took the zone from an Unbound with a stub zone | fixed |
| [F2521](F2521-unbound-with-an-older-file-dropped-the-zone.md) | a record that is set aside takes the zone from an Unbound with release 7's file | fixed |
| [F2530](F2530-each-ballot-dropped-the-search.md) | each ballot dropped the search for full certificates | fixed |
| [F2531](F2531-restarts-on-full-disks-lost-certificates.md) | restarts on full disks left statements without a certificate | fixed |
| [F2550](F2550-a-dropped-change-comes-back.md) | a dropped change comes back, and undoes a later one | fixed |
| [F2551](F2551-a-stale-replica-refuses-a-good-roster.md) | a replica that is just cut off refuses a good roster | fixed |
| [F2552](F2552-a-published-change-is-denied-by-its-sum.md) | a published change is denied by the sum of its 202 | fixed |
| [F25](F25-a-signer-does-not-serve-what-it-signed.md) | a signer did not serve what it had signed | fixed |
| [F2600](F2600-a-leader-that-cannot-publish-kept-the-lead.md) | a leader that could not publish kept the lead while the standbys lacked the next key | fixed |
| [F2601](F2601-the-last-replica-that-signed-was-removed.md) | the last replica that could sign was removed | fixed |
| [F2602](F2602-the-key-slash-was-denied.md) | a change with the key `/` was denied | fixed |
| [F2603](F2603-drafts-take-a-batchs-room-on-a-thin-link.md) | drafts take a batch's room on a thin link | fixed |
| [F2604](F2604-replicas-disagreed-on-a-forced-changes-attempt.md) | a forced copy escaped its refusal at a replica that had not met a dead one | fixed |
| [F2605](F2605-two-blind-replicas-kept-out-the-third.md) | two replicas that reached no witness kept out the one that reached all | fixed |
| [F2606](F2606-a-repeat-got-the-stand-ins-reason.md) | a repeat of a refused forced change got the stand-in's reason | fixed |
| [F260](F260-a-zone-was-not-sent-during-a-stall.md) | `halden submit --zone` gave up after a second and a half, whatever its `--timeout` | fixed |
| [F2620](F2620-evidence-came-back-by-chance.md) | a witness that had lost its disk got its evidence back only by chance | fixed |
| [F2621](F2621-a-witness-misses-a-change-of-the-authoritys-key.md) | a witness that missed a change of the authority's key never returned | fixed |
| [F2622](F2622-earlier-releases-leave-no-notice.md) | a second folder of which no peer shows a notice | **open** |
| [F2623](F2623-a-restore-is-declared-for-an-empty-mount-point.md) | a restore was declared for an empty mount point | fixed |
| [F2624](F2624-a-witness-without-its-audit-log-passes-for-able.md) | a witness that could not write its audit log passed for able | fixed |
| [F2625](F2625-the-unit-has-no-place-for-the-audit-log.md) | the unit had no place for the audit log | fixed |
| [F2626](F2626-notices-spared-a-second-import.md) | notices spared a second import its sit-out | fixed |
| [F2627](F2627-an-old-keeper-answers-before-its-sample.md) | a folder whose key has run elsewhere answers claims before its peers answer it | fixed |
| [F2628](F2628-a-newcomer-waits-before-each-old-payload.md) | a newcomer waited for witnesses before each old payload | fixed |
| [F2640](F2640-an-empty-word-removed-all-records.md) | an empty word removed all records of a type | fixed |
| [F2641](F2641-a-word-lost-its-brackets.md) | a word lost its brackets and backslashes | fixed |
| [F2642](F2642-generate-made-other-records-than-bind.md) | `$GENERATE` made other records than BIND | fixed |
| [F2643](F2643-a-removal-percent-of-zero-allowed-ten.md) | `removal_percent = 0` allowed ten percent | fixed |
| [F2644](F2644-a-version-on-its-way-undid-an-order.md) | a version on its way undid `halden serial` | fixed |
| [F2645](F2645-two-old-servers-vouched-for-each-other.md) | two old servers vouched for each other | fixed |
| [F2646](F2646-an-old-soa-record-counted-as-the-new-zone.md) | an old SOA record counted as the new zone | fixed |
| [F2647](F2647-a-server-with-the-new-zone-was-held-back.md) | a server with the new zone was held back | fixed |
| [F2648](F2648-an-old-replica-dropped-the-servers-name.md) | an old replica dropped the name of `halden serial --from` | fixed |
| [F2649](F2649-an-order-named-a-role.md) | `halden serial --from` named a role | fixed |
| [F2650](F2650-a-lost-journal-undid-a-zone-by-hand.md) | a signer that lost its journal undid a zone by hand | fixed |
| [F2651](F2651-an-expired-first-zone-stopped-a-rebuild.md) | an expired first zone stopped a rebuild | fixed |
| [F2652](F2652-a-hosters-spare-address-held-up-every-change.md) | a hoster's spare address held up every change | fixed |
| [F2653](F2653-the-advised-order-believed-the-other-server-too.md) | the advised order believed the other server too | fixed |
| [F2654](F2654-a-version-between-the-two-commands-stays.md) | a version between the two commands stays without an alarm | fixed |
| [F2660](F2660-root-hints-go-round-the-stub-zone.md) | root hints send Unbound round the stub zone | fixed |
| [F2661](F2661-unbound-fails-for-the-zones-own-ns-records.md) | Unbound fails for the zone's own NS records | fixed |
| [F2662](F2662-a-parent-planted-an-address-in-knot-resolver.md) | a parent planted a child's address in Knot Resolver | fixed |
| [F2663](F2663-the-library-took-a-policy-that-was-cut-short.md) | the library took a policy that was cut short | fixed |
| [F2664](F2664-a-monitor-watched-a-name-beside-the-zone.md) | a monitor watched a name beside the zone | fixed |
| [F2665](F2665-the-doctor-passed-a-bad-tsig-key.md) | the doctor passed a replica with a bad TSIG key | fixed |
| [F2666](F2666-an-old-monitor-misses-new-evidence.md) | version 7's monitor exits with 0 beside the new form of evidence | ended with old programs |
| [F2667](F2667-unbound-was-slow-to-ask-again.md) | Unbound failed for over a minute after halden was back | fixed |
| [F2668](F2668-no-critical-alert-when-every-replica-was-dead.md) | no critical alert fired when every replica was dead | fixed |
| [F2669](F2669-setup-replica-refused-utf-16.md) | `setup replica` refused a configuration in UTF-16 | fixed |
| [F2670](F2670-a-restart-stalled-a-large-signed-zone.md) | a restart stalled the denials of a large signed zone | fixed |
| [F2671](F2671-unbounds-rate-limit-counted-halden.md) | Unbound's rate limit counted its questions to halden | fixed |
| [F2672](F2672-a-hold-served-an-old-disks-zone.md) | a version that was held back left an old disk's zone in service | fixed |
| [F2673](F2673-a-broken-head-leaves-an-old-disks-zone.md) | a broken head left an old disk's zone in service | fixed |
| [F2680](F2680-a-programs-http-client-follows-any-redirection.md) | a program's own HTTP client followed any redirection | fixed |
| [F2681](F2681-one-lying-server-stops-history.md) | under a later roster, one lying server stopped `history` | fixed |
| [F2682](F2682-a-servers-password-is-shown.md) | a server's password was in logs and at `/readyz` | fixed |
| [F2683](F2683-one-cut-off-witness-behind-the-cache.md) | one cut-off witness behind the cache failed a third of its readers | fixed |
| [F26](F26-full-certificates-were-lost.md) | full certificates were lost in a crash, or never made | fixed |
| [F2700](F2700-peers-were-blamed-for-a-handover.md) | a node that catches up blamed its peers for a handover | fixed |
| [F2701](F2701-a-restarted-leader-checks-its-zone-first.md) | a restarted leader checks a signed zone before it takes a change | fixed |
| [F270](F270-holders-serve-what-the-replicas-deny.md) | while the replicas cannot commit, they deny a statement that witnesses already serve | fixed |
| [F2710](F2710-a-hand-down-outranked-a-renewed-leader.md) | a hand-down's waiting change undid what a renewed leader had confirmed | fixed |
| [F2711](F2711-a-dropped-change-takes-later-ones-with-it.md) | a leader that drops a change and dies takes the later ones with it | fixed |
| [F2712](F2712-full-disks-and-a-restart-drop-waiting-changes.md) | full disks and a restart drop the changes that wait | fixed |
| [F271](F271-two-lost-disks-wait-for-an-operator.md) | when two replicas of three have lost their disks, the log waits for an operator | fixed |
| [F272](F272-changes-wait-after-a-rebuild.md) | after a rebuild from a survivor, all changes can wait 30 s for one that nobody has | fixed |
| [F273](F273-a-certificate-that-only-its-holders-serve.md) | replicas denied a statement that only its holders served, if those went unheard or the leader had died | fixed |
| [F274](F274-a-full-certificate-that-others-serve.md) | a replica said 404 of a full certificate that others served, until it had got it from them | fixed |
| [F275](F275-tokens-go-with-the-replicas-disks.md) | named tokens and a proposed roster were lost with the disks of all the replicas | fixed |
| [F27](F27-a-jump-keeps-no-handover.md) | a node with limits that joined after a handover never held it | fixed |
| [F2800](F2800-a-leader-in-between-hid-a-rivals-draft.md) | a leader in between hid a rival's draft, and an earlier change undid it | fixed |
| [F2801](F2801-a-suspended-replica-gave-its-old-head.md) | a replica whose machine was suspended gave its old head as the newest | fixed |
| [F2802](F2802-hand-downs-never-took-a-certified-rival.md) | the replicas handed the lead round, and never took a certified rival of their draft | fixed |
| [F2803](F2803-a-blind-leader-kept-out-one-with-couriers.md) | a leader that reached no witness kept out one that could go on by couriers | fixed |
| [F2804](F2804-a-proposal-did-not-wait-for-hidden-stamps.md) | a proposal did not wait for the stamps that a claim may have missed | fixed |
| [F2805](F2805-a-leader-that-outlasted-a-thief-took-no-approval.md) | a leader that outlasted a thief reported nothing, and took no approval | fixed |
| [F2806](F2806-a-stray-change-undid-one-that-still-waited.md) | a hand-down's change undid a later one that still waited | fixed |
| [F2807](F2807-no-replica-named-the-forgetful-witnesses.md) | no replica said that forgetful witnesses kept it from the lead | fixed |
| [F2808](F2808-a-lone-replica-on-a-slow-link-never-led.md) | a lone replica on a slow link never led | fixed |
| [F2809](F2809-replicas-on-a-slow-link-served-nothing.md) | replicas with a round trip of 2 to 3 s served nothing | fixed |
| [F280](F280-a-slow-server-holds-up-the-roster.md) | one slow server held up `roster fetch`, `setup` and `doctor` | fixed |
| [F2810](F2810-a-blind-standby-kept-a-blind-leader-in-office.md) | a blind standby kept a blind leader in office | fixed |
| [F2811](F2811-full-standbys-stopped-the-full-certificates.md) | standbys with full disks stopped the full certificates | fixed |
| [F2812](F2812-a-wrong-date-made-a-new-key-old.md) | a standby's wrong date made a new key old | fixed |
| [F281](F281-a-server-is-dropped-between-handovers.md) | a good server was dropped between two handovers, and a retired roster passed | fixed |
| [F2820](F2820-an-old-disk-that-was-full-was-served.md) | an old disk that took no write was served as up to date | fixed |
| [F2821](F2821-a-repair-waited-for-old-statements.md) | a repaired zone waited for old statements | fixed |
| [F2822](F2822-a-further-replica-lost-a-removal-percent-of-zero.md) | a further replica lost `removal_percent = 0` | fixed |
| [F2823](F2823-a-full-disk-stopped-a-light-resolver.md) | a full disk failed every question at a light resolver | fixed |
| [F2824](F2824-a-light-resolver-for-bind-left-the-mirror.md) | a light resolver for BIND left the whole copy's mirror | fixed |
| [F2825](F2825-setup-dropped-a-resolvers-policy.md) | `setup` dropped a resolver's policy | fixed |
| [F2826](F2826-a-replica-that-stopped-denied-a-statement.md) | a replica that was stopped denied a published statement | fixed |
| [F282](F282-evidence-found-at-a-start-is-not-synced.md) | evidence that a witness found at its start could still be lost | fixed |
| [F2840](F2840-a-suspended-witness-is-sure-of-its-head.md) | a witness that was suspended is sure of its old head | fixed |
| [F2841](F2841-a-handover-to-witnesses-without-room-for-their-audit-logs.md) | a handover counted on witnesses that could not write their audit logs | fixed |
| [F2842](F2842-the-gate-judged-by-a-wrong-date.md) | the gate judged changes by a wrong date | fixed |
| [F2843](F2843-an-edit-left-what-it-could-not-add.md) | an edit could leave a zone that BIND does not load | fixed |
| [F2844](F2844-a-restore-is-declared-for-the-folder-under-a-mount-point.md) | a restore was declared for the folder under a mount point | fixed |
| [F2845](F2845-ten-minutes-filled-small-disks.md) | ten minutes of the log filled the witnesses' small disks | fixed |
| [F2846](F2846-earlier-keys-need-seven-in-eight-to-begin-a-log.md) | keys of an earlier release need seven in eight of the witnesses to begin a log | fixed |
| [F2847](F2847-imports-from-version-6-are-forgetful.md) | witnesses that version 5 or 6 exported keep a stopped log from going on | fixed |
| [F2848](F2848-a-folder-stolen-before-the-upgrade.md) | a folder that was stolen before the upgrade gives orders after the loss of disks | **open** in part |
| [F2860](F2860-repeats-hold-up-a-far-standby.md) | repeats hold up the full certificates of a far standby | fixed |
| [F28](F28-a-jump-drops-what-was-signed.md) | after a power cut and a jump, a witness dropped its only copy of what it had signed | fixed |
| [F2900](F2900-a-restore-without-its-record-was-refused.md) | a restore that lacked its signing record could not be declared | fixed |
| [F2901](F2901-notices-starve-a-crowded-machine.md) | the notices of many restored witnesses starve a crowded machine | fixed |
| [F290](F290-a-refusal-is-told-late-after-an-outage.md) | after a long outage, a refused change gets 503 for another minute | fixed |
| [F291](F291-wrong-proofs-kept-a-replica-busy.md) | a stranger could keep a replica's thread busy with wrong proofs | fixed |
| [F2920](F2920-a-standby-with-a-feed-and-no-plan.md) | a standby that has a change and no plan drops it | fixed |
| [F2921](F2921-old-disks-hand-down-an-outbid-ballot.md) | replicas with old disks hand down a ballot that is outbid | fixed |
| [F292](F292-refusals-pile-up-in-an-outage.md) | refusals pile up in a replica's memory for as long as an outage lasts | fixed |
| [F293](F293-removing-the-leader-of-two-stopped-the-log.md) | removing the leader of two stopped the log, if a newcomer did not run yet | fixed |
| [F29](F29-pruning-above-the-floor.md) | after a kill in mid-jump, pruning deleted a certificate above the floor | fixed |
| [F3001](F3001-a-key-from-above-answered-for-a-child.md) | a key from above answered for a child, and an Unbound kept another root | fixed |
| [F3006, F3007](F3006-names-and-zones.md) | a name meant another domain, or was "proved absent" from another zone | fixed |
| [F3008](F3008-the-status-said-what-it-did-not-know.md) | a standby showed a margin while the log stood still | fixed |
| [F3009, F3010](F3009-the-gate-passed-what-bind-fails.md) | the gate passed zones that BIND fails | fixed |
| [F300](F300-an-old-disk-elects-a-replaced-replica.md) | a replica of two that was replaced, and runs on, is elected by an old disk | fixed |
| [F3011, F3020](F3011-powerdns-was-not-followed.md) | PowerDNS was not followed | fixed |
| [F3012](F3008-the-status-said-what-it-did-not-know.md) | a label on each replica made the alert for no leader fire | fixed |
| [F3019](F3019-readers-shut-out-health-checks.md) | 300 followers shut out a witness's health checks | fixed |
| [F3021 to F3023](F3021-operators-were-not-told.md) | operators were not told of a proposal, a newcomer was told to check UDP, and an amendment erased approvals | fixed |
| [F301](F301-a-power-cut-during-a-replacement.md) | a power cut just after one of two replicas is removed stops the log until the newcomer runs | fixed |
| [F302](F302-an-old-disk-after-one-of-two-was-replaced.md) | after one of two replicas was replaced, an old disk of the other stops the log | fixed |
| [F30](F30-a-hijack-unseen-by-the-monitor.md) | the authority could hijack a name unseen by the monitor | fixed |
| [F310](F310-a-sole-old-disk-heard-nobody.md) | a sole old disk that learned of the others heard none of them | fixed |
| [F31](F31-the-past-passes-as-fresh.md) | under a policy, the past passed as fresh | fixed |
| [F32](F32-clocks-end-a-sit-out-early.md) | clocks within 5 s of the true time could end a sit-out early | fixed |
| [F330](F330-lodging-in-the-worst-round.md) | lodging makes the worst round late | **open** in part |
| [F33](F33-false-roots-pass-for-votes.md) | stamps with false roots passed for votes | fixed |
| [F34](F34-a-sample-of-the-retired-roster.md) | a sample of the retired roster counted for the new one | fixed |
| [F35](F35-a-second-export.md) | a second export brought back an old record | fixed |
| [F36](F36-an-old-disk-signs-twice.md) | a witness whose disk was silently restored signs twice | **open**, L1 |
| [F37](F37-a-retired-roster-makes-an-old-head-fresh.md) | a retired roster made an old head fresh | fixed |
| [F380](F380-busy-replicas-pass-the-lead-round.md) | when all replicas are busy, the lead goes round, and the log waits longer than if it had stayed | fixed, but for F1790 |
| [F38](F38-a-resolver-on-an-old-disk.md) | a resolver on an old folder handed out an old zone, or one that nobody cosigned | fixed |
| [F390](F390-a-copy-from-a-lost-log.md) | a refused change was published, by a copy from before the replicas lost their logs | fixed |
| [F391](F391-a-draft-dropped-the-waiting-changes.md) | a draft that was never committed made the next leader drop the waiting changes | fixed |
| [F392](F392-a-refusal-and-a-sender-that-gives-no-time.md) | a change that was refused was published, if its sender did not say when it had sent it | fixed |
| [F393](F393-a-failed-read-refused-the-main-token.md) | a read that failed became a final 401 for the good main token | fixed |
| [F394](F394-a-draft-needed-a-direct-path.md) | a draft needed a direct path from the leader, so a partial cut made ticks late or stopped the log | fixed |
| [F395](F395-a-leader-that-hears-too-few-for-a-batch.md) | a leader that was cut off from a third of the witnesses kept the lead, and published no batch | fixed |
| [F396](F396-a-leader-whose-large-packets-are-lost.md) | a leader whose large packets were lost kept the lead, and the log stopped | fixed |
| [F397](F397-lodged-behind-a-statement-that-was-not.md) | a statement counted as lodged though the one before it was not | fixed |
| [F398](F398-the-last-replica-with-the-past-could-leave.md) | the last replica with the whole log could be removed before its successor had fetched it | fixed |
| [F399](F399-a-bundle-was-in-no-blob.md) | a bundle of batches could be stranded, or stop the log | fixed |
| [F39](F39-ready-without-a-dns-server.md) | the resolver's /readyz was green while the DNS server was dead, or had no zone | fixed |
| [F3](F3-a-late-copy-is-published.md) | a late copy published a change twice, or one that had been refused | fixed |
| [F400](F400-slow-readers-keep-old-versions.md) | slow readers keep every old version in memory | fixed |
| [F401](F401-readers-that-hang-up-delay-all.md) | readers that hang up delay all answers | fixed |
| [F40](F40-a-restart-served-the-hidden-change.md) | a restarted resolver served the hidden change that had stopped it | fixed |
| [F410](F410-a-payload-passed-for-records.md) | bytes of a payload passed for records of history | fixed |
| [F411](F411-peers-refused-a-replicas-new-key-for-a-day.md) | peers refused a replica's new key for a day | fixed |
| [F412](F412-a-jump-broke-the-trail.md) | after a jump, a replica could not prove from its trail | fixed |
| [F41](F41-the-monitor-uses-changes-up.md) | the monitor used changes up without reporting them | fixed |
| [F420](F420-deposits-stalled-in-an-upgrade.md) | full certificates stalled while the witnesses were being upgraded | fixed |
| [F421](F421-32-chosen-witnesses-stopped-the-deposits.md) | 32 chosen witnesses could stop all full certificates | fixed |
| [F422](F422-a-search-believed-too-soon.md) | a full certificate that a search had found could be lost, and a search could end too soon | fixed |
| [F423](F423-hearsay-without-its-mark.md) | a liar's certificate went into a ledger whose folder was not marked | fixed |
| [F424](F424-no-roster-from-replicas-in-an-outage.md) | `roster fetch --stopped` failed at replicas in an outage | fixed |
| [F425](F425-earlier-builds-stopped-the-log.md) | nodes of an earlier build of version 6 could stop the log, and hold up orders | fixed |
| [F42](F42-a-second-process-turns-the-mark-back.md) | two processes with one state folder turned the mark back | fixed |
| [F430](F430-a-late-copy-passed-after-an-outage.md) | after an outage, a late copy of a refused change was published | fixed |
| [F431](F431-a-flood-of-refusals-undid-one.md) | after 4,096 other refusals, one replica refused a request that another published | fixed |
| [F432](F432-a-dropped-change-was-published-twice.md) | a change that was being dropped was published, and then published again | fixed |
| [F433](F433-a-change-that-signs-stranded-a-bundle.md) | a change that brought a key stopped all changes | fixed |
| [F43](F43-records-altered-in-silence.md) | records were altered in silence | fixed |
| [F440](F440-a-forgotten-draft-held-a-refused-change.md) | a forgotten draft published a change that had been refused | fixed |
| [F441](F441-ballots-rested-on-the-leaders-clock.md) | a wrong clock ranked a forgotten draft above the one that was stamped | fixed |
| [F442](F442-one-silent-witness-stopped-a-sole-replica.md) | one silent witness stopped a sole replica with an old disk | fixed |
| [F443](F443-a-restart-on-the-worst-paths.md) | after a restart of a sole replica on the worst paths, ticks are late | **open** |
| [F44](F44-the-primarys-serials.md) | after a serial was used twice, the published zone was not the primary's | fixed |
| [F450](F450-two-old-disks-made-a-second-leader.md) | disks from before the group grew still made a second leader | fixed |
| [F451](F451-a-leader-that-waited-used-old-answers.md) | an old disk that waited for the others undid a revocation | fixed |
| [F452](F452-one-survivor-of-five-rebuilt-by-itself.md) | one survivor of five rebuilt by itself, and stamped a second statement | fixed |
| [F453](F453-a-lossy-leader-is-now-and-then-late.md) | a leader whose link turns very bad now and then makes one tick late | fixed |
| [F45](F45-large-evidence-cannot-be-read.md) | a change hidden in a large batch left evidence that nothing could read | fixed |
| [F460](F460-a-draft-that-only-a-panel-keeps.md) | in a large roster, an inquiry ignored a draft that had been lodged | fixed |
| [F46](F46-no-evidence-around-a-change-of-key.md) | around a change of the authority's key, a fork left no evidence, and valid evidence was thrown away | fixed |
| [F470](F470-approvals-swamped-the-escrow.md) | approvals that trickled in swamped the escrow | fixed |
| [F471](F471-a-thief-could-keep-the-key-from-changing.md) | with one message, a thief could keep the authority's key from ever changing | fixed |
| [F47](F47-the-authority-keeps-two-views-apart.md) | by keeping back addresses, the authority keeps two views apart | fixed |
| [F480](F480-a-lagging-replica-told-an-old-refusal.md) | a replica that lagged refused a request that another published | fixed |
| [F481](F481-a-forged-approval-stopped-the-log.md) | a forged approval was confirmed, and could stop the log | fixed |
| [F482](F482-a-refusal-from-a-lost-log-was-told.md) | a refusal from a log that was lost was told, and the change was published | fixed |
| [F48](F48-a-stale-server-chooses-the-roster.md) | one stale server made a retired roster pass for the one in office | fixed |
| [F490](F490-a-slow-panel-was-replaced-for-ever.md) | no full certificate came while deposits took over 2 s | fixed |
| [F491](F491-a-search-did-not-outlast-a-handover.md) | a search that was under way at a handover might never end | fixed |
| [F492](F492-a-damaged-trail-was-handed-on.md) | damage to a trail stayed for good, and was handed on | fixed |
| [F49](F49-status-said-all-is-well.md) | halden status said "All is well." of a replica that served nothing | fixed |
| [F4](F4-a-repeat-is-published-twice.md) | a change that was sent again was published twice | fixed |
| [F500](F500-answers-overfill-a-thin-link.md) | liars' questions overfilled a thin link now and then | fixed |
| [F501](F501-a-stale-mirror-overrules-a-vote.md) | a stale mirror overruled a vote, and the witness signed twice | fixed |
| [F502](F502-a-strangers-folder-named-mirror.md) | any folder named `mirror` beside the data could keep a witness from starting | fixed |
| [F503](F503-questions-for-shards-shut-out-the-rest.md) | questions for shards shut out all others | fixed |
| [F504](F504-a-witness-that-gets-no-shards-cannot-replay.md) | a witness that gets too few shards could not replay | fixed |
| [F50](F50-half-a-snapshot-passed-for-whole.md) | a stopping node ended half a snapshot as a complete answer | fixed |
| [F51](F51-a-late-pong-reopened-an-old-life.md) | one late pong let a recording be played again between replicas | fixed |
| [F52](F52-keys-that-cancel.md) | two liars with keys that cancel got honest relays marked as liars | fixed |
| [F530](F530-an-outage-showed-nobody-absent.md) | in an outage the leader showed every witness as present | fixed |
| [F531](F531-no-alarm-while-a-draft-waits.md) | no witness raised its alarm in an outage | fixed |
| [F532](F532-no-witness-could-be-set-up-in-an-outage.md) | `setup witness --server` failed at replicas in an outage | fixed |
| [F533](F533-dev-named-replicas-that-were-not-ready.md) | `halden dev` named replicas that were not ready, and tests took a head for granted | fixed |
| [F534](F534-a-test-took-a-wait-for-a-round-trip.md) | a test forbade a resignation that is meant | fixed |
| [F535](F535-a-test-judged-a-stall-for-its-outage.md) | a test judged an earlier stall in place of its own outage | fixed |
| [F53](F53-pinning-the-next-roster-costs-the-mark.md) | pinning the next roster stopped a client until its mark was deleted | fixed |
| [F54](F54-false-receipts-stopped-the-log.md) | one witness stopped the log with false receipts | fixed |
| [F550](F550-less-room-on-a-crowded-machine.md) | since statements are lodged, a crowded machine is late sooner | **open** |
| [F551](F551-a-stream-of-orders-held-up-a-handover.md) | a stream of orders held up a handover for as long as it lasted | fixed |
| [F552](F552-witnesses-went-on-fetching-a-lost-escrow.md) | witnesses went on fetching an escrow whose leader had lost it | fixed |
| [F55](F55-one-greedy-witness-stopped-every-batch.md) | one witness, within its budget, kept every batch from being published | fixed |
| [F560](F560-an-old-version-undid-a-confirmed-change.md) | a replica that restarted or woke undid a confirmed change with an old version of the primary's | fixed |
| [F561](F561-a-new-serial-was-never-published.md) | a new serial of the primary's was never published, and a change by hand stayed for good | fixed |
| [F562](F562-a-broken-nsec3-chain-passed.md) | a broken chain of NSEC3 records passed | fixed |
| [F563](F563-ed448-signatures-were-never-checked.md) | Ed448 signatures were never checked | fixed |
| [F564](F564-a-false-signature-of-the-keys-passed.md) | a false signature by the key-signing key passed | fixed |
| [F565](F565-two-txt-records-stopped-bind.md) | a token for one name made BIND refuse the whole zone | fixed |
| [F566](F566-a-crash-lost-the-last-good-zone.md) | after a crash, the resolver had lost the last good zone | fixed |
| [F567](F567-lookups-through-nginx-failed.md) | lookups through the shipped nginx cache often failed | fixed |
| [F568](F568-a-shared-state-was-called-damaged.md) | a shared state was called damaged once one client had the next roster pinned | fixed |
| [F569](F569-a-slow-cache-kept-a-policy-behind.md) | under a policy, a slow cache kept the resolver 10 to 22 s behind | fixed |
| [F56](F56-one-liar-stopped-the-inquiry.md) | one liar stopped a new leader's inquiry for good | fixed |
| [F57](F57-a-statement-was-forgotten-before-its-certificate-was-safe.md) | a liar's certificate, and then a power cut, stopped the log | fixed |
| [F580](F580-a-rebuild-took-the-replicas-out-of-the-escrow.md) | after a rebuild from nothing, a restore undid confirmed changes of the replicas | fixed |
| [F581](F581-a-disk-from-before-a-rebuild-never-rejoined.md) | a disk from before a rebuild never rejoined, if the replicas had also changed | fixed |
| [F582](F582-an-old-disk-never-heard-one-that-was-added-back.md) | an old disk never heard a replica that was added back, once its other voters were gone | fixed |
| [F583](F583-a-newcomer-crawled-through-the-log.md) | once a log had had a handover, a joining witness replayed it from the start | fixed |
| [F584](F584-a-cut-off-witness-said-all-is-well.md) | a witness that was cut off, or had no authority, said "All is well." | fixed |
| [F58](F58-a-paused-signer-never-caught-up.md) | after one pause of a slow ssh-agent, the log did not resume | fixed |
| [F59](F59-a-rebuild-never-ends.md) | a rebuild never ended if nodes had limits on their disks | fixed |
| [F5](F5-a-lagging-replica-confirms-orders.md) | a lagging replica confirmed orders that were never carried out | fixed |
| [F600](F600-a-refused-write-is-dropped-in-silence.md) | a leader whose disk refuses only some writes keeps the lead, and calls itself well | fixed |
| [F601](F601-an-old-full-certificate-is-given-as-the-newest.md) | a replica gives an ever older full certificate as the newest | fixed |
| [F602](F602-a-signer-denies-tiles-and-snapshots.md) | a signer says 404 of the tiles and the snapshot of a published statement that it signed | fixed |
| [F60](F60-a-fork-just-after-catching-up.md) | a fork just after catching up made a witness panic | fixed |
| [F61](F61-no-bound-on-a-witnesss-memory.md) | a witness's memory had no bound in bytes | fixed |
| [F621](F621-a-newcomer-far-behind-is-called-ready.md) | a newcomer that was far behind was called ready | fixed |
| [F622](F622-a-witness-that-is-cut-off-says-404.md) | a witness that was cut off said 404 of published statements | fixed |
| [F623](F623-a-witness-without-its-ledger-finds-nobody.md) | after all keys had changed, a witness whose ledger was deleted found nobody | fixed |
| [F624](F624-setup-puts-an-older-roster-in-place.md) | `setup witness` at a stale server replaced `roster.now` by an older roster | fixed |
| [F625](F625-the-doctor-crashes-on-a-later-roster.md) | `halden doctor` crashed on a witness that had a `roster.now` | fixed |
| [F62](F62-a-valid-statement-keeps-the-ledger-shut.md) | a valid statement left a folder that would not open | fixed |
| [F63](F63-a-limited-token-took-gigabytes.md) | a token for one name took gigabytes of a replica's memory, and any number of connections | fixed |
| [F640](F640-far-replicas-lodged-only-after-the-commit.md) | among far replicas a statement was lodged only after its commit | fixed |
| [F641](F641-a-round-that-is-cut-off-from-its-relays.md) | a round that was cut off from its relays waited for a second stamp | fixed |
| [F642](F642-a-successor-with-the-lesser-log.md) | a successor with the lesser log spoiled the election | fixed |
| [F643](F643-answers-to-appends-hide-a-leaders-loss.md) | answers to appends hide a leader's loss | fixed |
| [F64](F64-one-server-fills-the-clients-memory.md) | any server could take 1 GiB of a client's memory with an answer of 1.2 MB | fixed |
| [F65](F65-a-handover-to-a-key-that-does-not-sign.md) | a lone replica handed the log to a key that does not sign | fixed |
| [F660](F660-a-new-secret-was-told-that-it-was-revoked.md) | a valid token was told that it had been revoked | fixed |
| [F661](F661-a-transfer-to-a-far-replica-came-straight-back.md) | a leader that was short of room gave the lead to a far replica, and took it straight back | fixed |
| [F662](F662-a-test-of-the-pesterers-rested-on-one-seed.md) | a test of the lab's pesterers rested on one seed's luck | fixed |
| [F663](F663-nginx-took-every-origin-for-dead.md) | after a 503 from every origin, the shipped nginx said 502 to everybody for 10 s | fixed |
| [F66](F66-liars-that-take-turns.md) | liars that took turns kept a witness from catching up | fixed |
| [F670](F670-the-front-sent-an-order-twice.md) | the shipped front sent an order twice, and the late copy revoked a new token | fixed |
| [F671](F671-after-a-crash-a-broken-zone-was-fed.md) | after a crash, the resolver fed a broken zone that it would have held back | fixed |
| [F672](F672-after-a-crash-a-quiet-zone-seemed-old.md) | after a crash, the last good zone aged from its last change | fixed |
| [F673](F673-a-restart-under-an-unmet-policy-served-nothing.md) | a resolver that restarted while its policy was unmet served nothing | **open**, L13 |
| [F674](F674-a-signer-denied-a-handover.md) | a signer of a handover said 404 of `/handover/G` and `/roster/G` | fixed |
| [F675](F675-a-shared-mark-outran-the-cache.md) | with a shared `--state`, lookups through the shipped cache still failed | fixed |
| [F676](F676-two-followers-shared-one-place.md) | two `halden follow` on one `--state` made each other skip statements | fixed |
| [F67](F67-three-liars-held-a-jump.md) | three quick liars stretched a jump from 0.1 s to 7 minutes | fixed |
| [F68](F68-a-follower-never-catches-up.md) | with honest servers, a follower on a thin link never caught up | fixed |
| [F690](F690-a-rebuild-preferred-an-empty-log.md) | a rebuild preferred the empty log of a start without disks, and undid a removal | fixed |
| [F691](F691-intact-logs-gave-way-to-an-empty-one.md) | disks that were mounted one at a time threw their logs away | fixed |
| [F692](F692-a-replica-removed-after-a-restore-was-heard.md) | a replica that was removed after a restore passed for one that was added back | fixed |
| [F693](F693-an-upgrade-threw-out-rebuilt-replicas.md) | after a rebuild by version 5 on other machines, the upgrade threw out the live replicas | fixed |
| [F694](F694-stopping-a-removed-leader-stopped-the-log.md) | stopping the removed leader of two, as the command said to, stopped the log | fixed |
| [F695](F695-without-orders-old-disks-bring-back-old-replicas.md) | in an authority that has never given an order, a restore brings back the replicas from before a rebuild | fixed |
| [F696](F696-a-rebuild-waits-for-a-dead-replica.md) | after a start without disks, a rebuild waits for a dead replica that is no longer configured | fixed |
| [F697](F697-a-removed-replica-founds-a-group-with-empty-disks.md) | a removed replica that still ran took over after the others had started without their disks | fixed |
| [F69](F69-a-cache-holds-a-follower-back.md) | one slow cache held a follower with a policy ever further back | fixed |
| [F6](F6-an-old-disk-undoes-an-order.md) | one old disk undid a confirmed revocation | fixed |
| [F700](F700-a-withdrawal-that-came-too-late-succeeded.md) | a withdrawal succeeded, although the roster had taken office meanwhile | fixed |
| [F701](F701-a-signer-whose-signatures-vary-lost-orders.md) | with an agent whose signatures vary, confirmed orders were lost | fixed |
| [F702](F702-a-rebuild-waited-for-dead-machines.md) | a rebuild never ended if a surviving disk listed machines that were gone | fixed |
| [F703](F703-a-rebuild-confirmed-a-statement-that-was-never-published.md) | after a rebuild, changes were confirmed that are in no statement | fixed |
| [F704](F704-a-handover-counted-newcomers-that-sit-out.md) | a handover counted newcomers that could not sign, and stopped the log for good | fixed |
| [F705](F705-the-key-changed-while-a-replica-lacked-it.md) | the authority's key was changed although a replica did not have it | fixed |
| [F706](F706-a-withdrawal-in-doubt-was-confirmed.md) | a leader in doubt confirmed a withdrawal, and then took over the handover | fixed |
| [F707](F707-newcomers-never-heard-of-a-new-replica.md) | no handover came while a replica led that was added after the newcomers had started | fixed |
| [F708](F708-an-upgrade-undoes-orders-after-a-restore.md) | an upgrade undoes what version 5 ordered after a restore | fixed |
| [F70](F70-an-old-disk-took-an-hour-to-catch-up.md) | a disk from before the leader joined took 59 minutes to catch up | fixed |
| [F71](F71-the-guides-rebuild-fails.md) | the guide's rebuild failed as written, and an export lacked files | fixed |
| [F720](F720-ci-missed-tests.md) | CI missed some tests without saying so | fixed |
| [F72](F72-liars-shut-out-large-messages.md) | a few liars shut out every witness's large messages | fixed |
| [F730](F730-a-change-of-the-key-left-orders-behind.md) | a change of the key could leave confirmed orders behind | fixed |
| [F731](F731-a-new-leader-cut-the-approvals-anew.md) | a new leader made every witness fetch all the approvals again | fixed |
| [F73](F73-a-ledger-that-never-writes-again.md) | a ledger whose saves had failed for days never wrote again | fixed |
| [F740](F740-a-new-resolver-took-a-broken-zone.md) | a resolver with an empty folder fed a broken zone that a running one held back | fixed |
| [F741](F741-a-retired-witness-withheld-its-tiles.md) | a witness that had left the roster said 503 for tiles that it had | fixed |
| [F742](F742-a-dead-newcomer-was-ready.md) | a new witness of a proposed roster counted as ready for 50 s after it had died | fixed |
| [F743](F743-a-replica-that-was-added-again-held-up-orders.md) | a replica that was removed and at once added again made every order "not yet safe" | fixed |
| [F744](F744-the-leader-was-well-while-no-witness-had-an-inode.md) | the leader said "All is well" while no witness could make a file | fixed |
| [F745](F745-a-quoted-x25-address-was-refused.md) | `X25 "3110"` was refused | fixed |
| [F74](F74-unreachable-after-the-clock-is-set.md) | a replica stayed unreachable for an hour after its clock was set right | fixed |
| [F75](F75-readers-that-read-nothing.md) | strangers who read nothing shut others out of large answers | fixed |
| [F760](F760-a-stored-zone-escaped-a-new-policy.md) | a resolver that was restarted with a new policy served a zone that had never met it | fixed |
| [F761](F761-gauges-hid-why-there-was-no-zone.md) | a resolver without a zone did not say why in its metrics | fixed |
| [F762](F762-a-lookup-mixed-two-statements.md) | `halden lookup` proved a name absent that no statement lacked | fixed |
| [F763](F763-no-start-after-the-main-token-was-revoked.md) | after the main token was revoked, no replica could start again | fixed |
| [F764](F764-the-threshold-crept-up.md) | the threshold crept up with each change of the roster | fixed |
| [F76](F76-the-proposed-roster-was-not-paced.md) | strangers could take the protocol's thread at /handover/roster | fixed |
| [F77](F77-systemd-gives-up-on-the-resolver.md) | systemd would give up on the resolver | fixed |
| [F780](F780-a-replica-with-a-limit-gave-up-the-last-hour.md) | a replica with any limit gave up most of the last hour when it jumped | fixed |
| [F781](F781-an-rrset-with-two-ttls-was-misread.md) | a zone file's RRset with two TTLs was not read as BIND reads it | fixed |
| [F782](F782-a-false-signature-passed-beside-a-true-one.md) | a false signature passed if a true one was beside it | fixed |
| [F783](F783-a-zonemd-of-an-unknown-algorithm.md) | a ZONEMD record of an unknown algorithm passed with any serial | fixed |
| [F784](F784-a-transfer-into-a-closed-connection-counted.md) | a transfer into a closed connection counted, and the resolver was ready with an old zone | fixed |
| [F785](F785-the-front-refused-an-order-that-was-in-effect.md) | through the shipped front, an order got 401 and was in effect | fixed |
| [F786](F786-one-submit-published-its-change-twice.md) | one run of `halden submit` published its change twice | fixed |
| [F78](F78-sit-outs-stop-the-log.md) | too many sit-outs stop the log until operators act | **open**, L2 |
| [F79](F79-liars-deposed-a-leader.md) | liars deposed a healthy leader with a false time | fixed |
| [F7](F7-a-removed-replica-was-heard.md) | a removed replica could erase the others' logs, or change the zone | fixed |
| [F800](F800-a-stuck-witness-stayed-ready.md) | a witness whose disk hung stayed ready | fixed |
| [F801](F801-the-last-whole-history-could-be-removed.md) | the last replica that kept everything was removed without a word | fixed |
| [F802](F802-a-fast-clock-misdated-the-first-copy.md) | a client whose clock was ahead misdated its first copy | fixed |
| [F803](F803-a-name-in-unicode-had-two-meanings.md) | a name in Unicode had two meanings | fixed |
| [F804](F804-a-newcomer-saved-no-peers.md) | a witness that had joined saved no peers | fixed |
| [F805](F805-a-lost-index-was-mended-a-record-at-a-time.md) | a lost index was mended one record at a time | fixed |
| [F806](F806-a-limit-frees-nothing-of-the-newest-segment.md) | a limit frees nothing of the newest segment | fixed |
| [F807](F807-a-damaged-identity-blamed-another-log.md) | a damaged `identity` blamed another log | fixed |
| [F80](F80-detours-took-the-leaders-link.md) | liars' detours took most of a replica's link | fixed |
| [F81](F81-chunks-were-undercharged.md) | the pacer undercharged chunks, so one witness overfilled the link | fixed |
| [F820](F820-a-rebuild-took-the-next-keys-seal-off-the-escrow.md) | a rebuild took the next key's seal off the escrow, and confirmed orders were lost | fixed |
| [F821](F821-a-thief-could-hide-behind-a-claim.md) | a thief who overtook the leader's claim held up a change of the key without a limit | fixed |
| [F822](F822-a-thiefs-orders-withdrew-a-change-of-the-key.md) | a thief's orders withdrew the change of the key, as often as it liked | fixed |
| [F82](F82-a-fail-over-at-the-edge.md) | a fail-over on the worst paths makes a tick late | **open** in part |
| [F830](F830-a-handover-counts-witnesses-that-would-not-sign.md) | a handover counted witnesses that would not sign, and stopped the log | fixed |
| [F831](F831-nine-of-ten-creeps-to-ten.md) | a threshold of 9 of 10 still crept to 10 of 10 | fixed |
| [F832](F832-replicas-that-can-elect-nobody-do-not-say-so.md) | replicas that could elect nobody did not say so, and one asked for a key that it had | fixed |
| [F833](F833-an-unreadable-token-file-gives-401.md) | a main token that could not be read was called wrong | fixed |
| [F834](F834-a-revoked-secret-is-left-behind.md) | `token revoke` could leave the secret behind, for `token add` to bring back | fixed |
| [F83](F83-witnesses-that-return-on-slow-paths.md) | witnesses that return on the worst paths are too slow to sign | fixed |
| [F840](F840-the-tag-was-not-renewed-under-a-refused-version.md) | the tag was not renewed while the primary's version was refused, or it had gone back | fixed |
| [F841](F841-a-replica-that-stayed-up-ignored-the-tag.md) | replicas that stayed up through an outage of the primary never published its next version | fixed |
| [F842](F842-a-version-sent-by-hand-had-no-tag.md) | a version of the primary's that was sent by hand had no tag, and could undo a later change | fixed |
| [F843](F843-halden-dev-did-not-resume-without-its-token.md) | `halden dev` did not resume once its token had been revoked | fixed |
| [F844](F844-a-primary-that-came-back-undid-a-change.md) | in a log without a tag, a primary that went back and returned undid a confirmed change | fixed |
| [F84](F84-late-ticks-with-2000-processes-on-one-machine.md) | with 2,000 processes on one machine, load makes ticks late | **open** |
| [F850](F850-a-forced-version-was-published-again.md) | a version that was forced by hand was published again, over a confirmed change | fixed |
| [F851](F851-a-running-replica-refused-a-good-version.md) | after a version was forced under a higher serial, replicas that stayed up refused the next | fixed |
| [F85](F85-batches-were-fetched-one-after-another.md) | missed batches were fetched one after another | fixed |
| [F860](F860-a-version-undid-a-zone-with-a-lower-serial.md) | an old version of the primary's undid a zone that was sent by hand with a lower serial | fixed |
| [F861](F861-a-zone-that-kept-its-serial-was-not-noted.md) | a version that was sent by hand under the published serial was published again | fixed |
| [F862](F862-a-void-tag-counted-again.md) | a tag that had been made void counted again, and held up the primary's new serials | fixed |
| [F863](F863-an-unsigned-version-after-a-signed-one.md) | an unsigned version of the primary's after a signed one was refused | fixed |
| [F864](F864-the-gate-refused-a-tag.md) | the gate refused the tag of a signed zone that had been broken by force, and a version that was taken back returned | fixed |
| [F865](F865-a-version-by-hand-undid-a-lower-serial.md) | a version that had been sent by hand undid a zone with a lower serial | fixed |
| [F866](F866-an-unknown-zone-held-up-new-serials.md) | a high serial that had been taken back held up the primary's versions for good | fixed |
| [F867](F867-a-version-that-was-taken-back-got-a-tag.md) | a version that had been taken back got a tag, and the repaired one was refused | fixed |
| [F868](F868-a-repaired-version-was-never-fetched.md) | a repaired version under the serial of a refused one was never fetched | fixed |
| [F869](F869-a-signed-zone-had-no-recent-tag.md) | a replica that started just after a signed zone was put back published the old version | fixed |
| [F86](F86-tiny-chunks-held-up-every-fetch.md) | with 500 liars asking, 2,000 bytes from a witness took 9 s | fixed |
| [F870](F870-damage-that-nobody-had-read-counted-as-history.md) | damage that nobody had read counted as history that a replica held | fixed |
| [F871](F871-a-removal-waited-for-history-that-nobody-had.md) | a removal waited for history that nobody had | fixed |
| [F87](F87-the-first-busy-statements-at-the-edge.md) | the first busy statements on the worst paths were late | fixed |
| [F880](F880-a-leader-stepped-down-before-a-slow-path-could-answer.md) | a leader stepped down before a path that had turned slow could answer | fixed |
| [F881](F881-bad-changes-kept-orders-waiting.md) | with 2,000 witnesses, a stream of bad changes kept orders and refusals waiting | fixed |
| [F882](F882-renewed-refusals-shut-out-good-changes.md) | refusals renewed each other, and good changes were told to wait | fixed |
| [F883](F883-equal-loss-on-long-paths-deposed-leaders.md) | on long paths that all lost alike, the followers deposed one leader after another | fixed |
| [F88](F88-liars-who-choose-their-seats.md) | liars who choose their seats make ticks late | fixed |
| [F890](F890-follow-skipped-statements-after-a-crash.md) | `halden follow --state` skipped statements after a crash | fixed |
| [F891](F891-a-narrowed-token-kept-its-rights.md) | a token that was narrowed could still edit any name | fixed |
| [F892](F892-a-repeat-after-signing-was-another-change.md) | `submit --key`, run again, said "nothing was changed" of a published change | fixed |
| [F893](F893-one-slow-clock-stopped-every-write.md) | one replica with a slow clock, behind a front, stopped every write | fixed |
| [F894](F894-a-late-joiner-served-old-heads.md) | a witness that joined at a later handover answered before it had caught up | fixed |
| [F895](F895-version-5-was-taken-to-have-the-past.md) | during an upgrade, `replica remove` dropped the only copy of old statements | fixed |
| [F896](F896-badly-signed-zones-passed.md) | five kinds of badly signed zone passed the gate | fixed |
| [F897](F897-a-rebuild-stopped-reading-back.md) | after a rebuild, a repeat from the last hour was published twice | fixed |
| [F898](F898-a-restart-forgot-keys-that-were-read-late.md) | after a rebuild, a restart forgot keys of the last 600 statements | fixed |
| [F899](F899-rolled-back-witnesses-hid-their-escrow.md) | a restore while the witnesses were rolled back undid orders for good | fixed |
| [F89](F89-replicas-at-the-edge.md) | replicas that are far apart make ticks late | **open** |
| [F8](F8-an-old-disk-led-alone.md) | a disk from when a replica was alone made it a second leader | fixed |
| [F900](F900-a-paused-replica-stopped-whole-zones.md) | with one replica paused, no whole zone got through the shipped front | fixed |
| [F901](F901-a-damaged-place-accused-the-authority.md) | one wrong bit in a client's place accused an honest authority | fixed |
| [F902](F902-a-replaced-main-token-still-worked.md) | a main token that had been replaced still worked for five minutes | fixed |
| [F903](F903-an-adopted-statement-confirmed-another-change.md) | after two restores, a change was confirmed by a statement that had another under its key | fixed |
| [F904](F904-remove-any-removed-nothing.md) | `remove NAME ANY` was confirmed, and removed nothing | fixed |
| [F905](F905-a-restored-sole-replica-said-nothing.md) | a sole replica that was restored from before a removal waited, and did not say why | fixed |
| [F906](F906-a-revocation-left-the-secret.md) | `token revoke` left the token's file if no replica answered | fixed |
| [F907](F907-a-minority-does-not-fetch-the-last-certificate.md) | a replica without a majority says 503 of a certificate that witnesses serve | fixed |
| [F908](F908-a-statement-overtook-its-segment.md) | on the slowest paths and a full link, a statement overtook its changes | fixed |
| [F909](F909-an-old-hole-kept-newer-ones-waiting.md) | a hole that nobody could fill kept newer ones from being filled | fixed |
| [F90](F90-witnesses-that-return-to-a-large-zone.md) | witnesses that return to a large, busy zone are too slow to sign | **open** |
| [F910](F910-full-certificates-went-with-the-retired-witnesses.md) | full certificates went with the retired witnesses | fixed |
| [F911](F911-a-handover-does-not-wait-for-history.md) | a handover does not wait until the newcomers have the log's history | fixed |
| [F912](F912-retired-witnesses-vouched-for-an-old-head.md) | retired witnesses made a restored one serve an old head | fixed |
| [F913](F913-a-newcomer-can-ask-only-the-replicas.md) | a newcomer that fell behind can ask only the replicas for a proof | fixed |
| [F914](F914-new-full-certificates-waited-for-old-ones.md) | after a rebuild, new full certificates waited for old ones | fixed |
| [F915](F915-a-new-replica-listened-at-the-originals-addresses.md) | `halden setup replica` copied addresses that only the original has | fixed |
| [F916](F916-a-monitor-that-checked-nothing-exited-0.md) | `halden monitor --every` exited with 0 though it had checked nothing | fixed |
| [F917](F917-advice-that-the-gate-refuses.md) | `halden submit` gave advice that the gate refuses | fixed |
| [F918](F918-a-leader-that-had-stopped-showed-no-problem.md) | a leader that had stopped showed no problem | fixed |
| [F91](F91-many-restarts-on-few-cores.md) | many witnesses that restart on few cores make ticks late | **open** |
| [F920](F920-a-rebuild-took-a-refused-batch-for-a-pruned-one.md) | a rebuild took a batch that its disk refused for one that every node had pruned | fixed |
| [F921](F921-a-rebuild-asked-only-the-nearest-witnesses.md) | a rebuild asked only the nearest witnesses for the last hour | fixed |
| [F92](F92-liars-fill-a-thin-link.md) | liars can fill a leader's thin link | **open** |
| [F930](F930-a-zone-repaired-under-the-tags-serial.md) | a zone that was repaired under the tag's own serial was never fetched, and the next version was late or refused | fixed |
| [F931](F931-a-timeout-hid-the-reason.md) | `submit --zone` sometimes said only that time had run out | fixed |
| [F93](F93-a-free-port-was-in-use.md) | a port that a test had found free was in use | fixed |
| [F940](F940-a-restart-kept-the-earlier-of-two-refusals.md) | a restart kept only the earlier of two refusals of one change | fixed |
| [F941](F941-submit-gave-advice-that-stops-resolvers.md) | `halden submit` gave advice that stops every resolver | fixed |
| [F942](F942-concurrent-lookups-failed-through-a-cache.md) | concurrent lookups on one client failed through the shipped cache | fixed |
| [F943](F943-a-removal-in-other-capitals-removed-nothing.md) | a removal in other capitals was confirmed, and removed nothing | fixed |
| [F944](F944-an-edit-of-the-owner-at.md) | an edit of `@` was confirmed, and made a new name | fixed |
| [F945](F945-a-full-certificate-on-one-disk.md) | a former leader served a full certificate that no other replica had | fixed |
| [F946](F946-an-added-replica-never-heard-of-evidence.md) | a replica that was added never heard of evidence | fixed |
| [F947](F947-a-large-change-waited-for-a-paused-replica.md) | through the front, a large change waited out its timeout for a paused replica | fixed |
| [F948](F948-history-that-only-a-far-witness-kept-was-never-fetched.md) | history that only a far witness kept was never fetched | fixed |
| [F949](F949-a-replica-on-the-backup-of-another.md) | a replica on the backup of another made the sound one crash, or was dropped | fixed |
| [F94](F94-a-fuzzer-failed-at-its-deadline.md) | a fuzzer failed at its own deadline | fixed |
| [F950](F950-a-rebuild-from-disks-at-new-addresses.md) | a rebuild never ended if an old disk was started at a new address | fixed |
| [F951](F951-witnesses-that-were-away-never-heard-of-a-new-replica.md) | witnesses that were away when a replica was added never learned of it | fixed |
| [F952](F952-a-rebuild-needed-the-first-statement.md) | with the first roster gone, a rebuild needed the first statement | fixed |
| [F953](F953-witnesses-that-move-left-the-escrow-behind.md) | witnesses that moved were without the escrow for a minute | fixed |
| [F954](F954-the-cache-gave-an-old-head.md) | the shipped cache gave a head of any age to readers who came together | fixed |
| [F955](F955-lookup-named-a-wildcard-that-dns-ignores.md) | `halden lookup` named a wildcard that DNS may ignore, as if that were proved | fixed |
| [F956](F956-a-lost-proposal-kept-replicas-from-voting.md) | a proposal whose file was lost kept every new disk from voting | fixed |
| [F957](F957-an-unlisted-witness-denied-a-statement.md) | a witness that the roster does not list denied a statement that was 3 s old | fixed |
| [F958](F958-history-that-only-a-far-replica-kept.md) | history that only a far replica kept was hardly ever fetched | fixed |
| [F959](F959-too-many-token-names-for-an-escrow.md) | version 5 takes more names in its tokens than an escrow holds | fixed |
| [F95](F95-two-networks-took-each-others-ports.md) | two `halden dev` at once took each other's ports | fixed |
| [F960](F960-the-first-tag-invented-a-version.md) | a tag from before the primary's first version held up the primary | fixed |
| [F961](F961-the-log-was-not-searched-for-an-old-version.md) | an old version that the log still had undid a confirmed put-back | fixed |
| [F962](F962-the-way-out-of-a-refusal-failed.md) | the ways out of a refused version failed | fixed |
| [F965](F965-changes-of-leader-held-up-a-handover.md) | changes of leader held up a handover of most witnesses | fixed |
| [F966](F966-a-name-counted-as-a-keeper.md) | a new machine under an old name counted as a witness that stays | fixed |
| [F96](F96-a-stranger-was-stopped-before-it-logged.md) | a test stopped a node before that had logged | fixed |
| [F970](F970-a-long-hole-kept-newer-ones-waiting.md) | a long hole that was being filled kept newer ones waiting | fixed |
| [F976](F976-a-leader-skipped-a-stamped-statement.md) | a leader skipped a stamped statement, and stamped another at its number | fixed |
| [F977](F977-a-takeover-drops-waiting-changes.md) | a takeover can drop waiting changes, though no disk was lost | fixed |
| [F978](F978-a-new-leader-gave-up-a-change-at-once.md) | a new leader gave up a large change without having asked for it | fixed |
| [F97](F97-a-test-assumed-that-a-replica-was-current.md) | a test took it for granted that a replica was current | fixed |
| [F980](F980-keys-lasted-600-statements.md) | at a short interval, a repeat was published twice | fixed |
| [F981](F981-any-token-could-force.md) | any token for the whole zone could replace the zone's keys | fixed |
| [F98](F98-state-leaked-between-tests.md) | one test's clock leaked into the next | fixed |
| [F99](F99-ci-could-pass-without-checking.md) | CI could pass without having checked | fixed |
| [F9](F9-replacing-disks-loses-large-changes.md) | replacing disks one at a time lost waiting large changes | fixed |
| [F3013, F3014](F3013-a-full-disk-needed-room-to-make-room.md) | pruning waited for a new statement, and a start for free room | fixed |
| [F3015 to F3017](../whatever-path-works.md) | a node kept to a path that had failed, or answered from another address | fixed |
| [F3018](../repairs-where-few-paths-exist.md) | witnesses that could not reach each other held changes back | fixed |
| [F3003, F3004](../answering-an-isp.md) | junk names, or one TCP connection, held up all questions to a light resolver | fixed |
| [F3005](F3005-a-light-resolver-failed-on-a-full-btrfs.md) | a light resolver said SERVFAIL on a full btrfs | fixed |
| [F3260](F3260-four-ticks-a-second-overload-a-leader-of-2000.md) | four ticks a second overload a leader of 2,000 | fixed |
| [F3261](F3261-checks-that-had-become-weaker.md) | five checks had become weaker, and the storms missed three losses | fixed |
| [F3340 to F3342, F3344 to F3347, F3349, F3351](../a-guard-on-the-way-out.md#wrong-guesses) | false answers got past the first guard, before its release | fixed |
| [F3343](../a-forgers-try.md) | the root could deny a locally signed zone | fixed |
| [F3348, F3350](../a-forgers-try.md) | the guides hid two ways in which a resolver goes round the guard | now in the threat model, and `setup` refuses a copy of the root |
| [F3352](F3352-knot-resolver-keeps-a-parents-hash-for-a-second.md) | Knot Resolver keeps a parent's NSEC3 record for a second | fixed |
| [F3320](F3320-a-policy-waits-for-a-full-certificate-in-an-outage.md) | a policy waits for a full certificate in an outage | fixed |
| [F3321](F3321-a-root-server-can-lose-its-address.md) | a root zone's own server can lose its address | fixed |
| [F3322](F3322-an-order-waits-for-an-erased-certificate.md) | an order waits for an erased certificate | **open** |
| [F3300, F3301, F3303, F3305, F3307](F3300-a-thief-outlasted-the-declaration.md) | the first declared theft did not always end the theft | **open** in part |
| [F3302, F3304](F3302-an-upgrade-lost-waiting-changes.md) | an upgrade lost changes that had a 202 | **open** in part |
| [F3560](F3560-a-relay-could-make-up-keepers.md) | a relay could make up the keepers of a draft | fixed |
| [F3561](F3561-a-lagging-standby-counted-as-having-a-certificate.md) | a standby that lags counted as having a certificate | fixed |
| [F3562](F3562-a-relay-could-keep-a-witness-out-of-full-certificates.md) | a relay could keep a witness out of full certificates | fixed |
| [F3600 to F3603](F3600-a-monitor-could-keep-silent.md) | a monitor could keep silent, or be late | fixed |
| [F3640](F3640-short-changes-missed-their-tick-in-a-signed-zone.md) | short changes missed their tick in a busy signed zone | fixed |
| [F3700](F3700-another-account-could-close-a-log.md) | another account could close a log at a resolver | fixed |
| [F3701](F3701-another-account-could-give-the-guard-a-zone.md) | another account could give the guard a zone | fixed |
| [F3780](F3780-another-account-could-move-an-unsigned-domain.md) | another account could move an unsigned domain of a locally signed zone | fixed |
| [F3702](F3702-a-replica-that-had-just-started-claimed-first.md) | a replica that had just started claimed first | fixed |
| [F3800](F3800-a-successor-could-stamp-a-stranded-draft.md) | a successor could stamp a stranded draft | fixed |
| [F3801](F3801-two-leaders-could-own-a-handover.md) | two leaders could each take a handover for their own | fixed |
| [F3781](F3781-a-second-apex-hid-a-change-from-the-owner.md) | a second apex hid a change from the owner | fixed |
| [F3782](F3782-a-planted-entry-passed-a-light-monitor.md) | a planted entry passed a light monitor | fixed |
| [F3783](F3783-a-light-monitor-missed-a-hijack-under-a-new-key.md) | a light monitor missed a hijack under a new key | fixed |
| [F3784](F3784-an-added-pass-forged-the-edits-in-a-proof.md) | an added pass forged the edits in a proof | fixed |
| [F3785](F3785-passes-crowded-out-known-names.md) | passes crowded out known names | fixed |
| [F3870](F3870-a-light-monitor-lacked-the-entry-that-a-walk-came-to.md) | a light monitor lacked the entry that a walk came to | fixed |
| [F3871](F3871-a-history-showed-an-entry-that-the-log-did-not-have.md) | a history showed an entry that the log did not have | fixed |
| [F3872](F3872-entries-from-the-head-vouched-for-an-earlier-change-of-key.md) | entries from the head vouched for an earlier change of key | fixed |
| [F3873](F3873-a-monitor-without-its-passes-skipped-changes.md) | a monitor without its passes skipped changes | fixed |
| [F3874](F3874-records-in-the-clear-passed-a-private-monitor.md) | records in the clear passed a private monitor | fixed |
| [F3875](F3875-anyone-could-prove-a-private-name-absent.md) | anyone could prove a private name absent | fixed |
| [F3876](F3876-unsigned-domains-fail-with-a-light-resolver.md) | unsigned domains fail while a light resolver is down | fixed |
| [F3802](F3802-near-liars-could-discredit-every-relay.md) | near liars could discredit every relay | fixed |
| [F3803](F3803-the-tags-secret-outlasted-a-change-of-key.md) | the tags' secret outlasted a change of the authority's key | fixed |
| [F3804](F3804-a-certificate-was-served-before-the-last-was-held.md) | a certificate was served before the last one was held | fixed |
| [F3890](F3890-a-resolver-gave-up-a-long-download.md) | a resolver gave up a long download | fixed |
| [F3891](F3891-a-lost-block-cost-the-whole-batch.md) | a lost block cost the whole batch | fixed |
| [F3840](F3840-a-starved-light-resolver-outgrew-its-memory.md) | a starved light resolver outgrew its memory | fixed |
| [F3960](F3960-the-resolvers-units-could-not-start.md) | the resolver's units could not start | fixed |
| [F3961](F3961-the-guards-unit-could-not-start.md) | the guard's unit could not start | fixed |
| [F3962](F3962-an-upgraded-resolver-lost-its-zone.md) | an upgraded resolver lost its zone | fixed |
| [F3980](F3980-a-decoy-entry-passed-for-the-names-own.md) | a decoy entry passed for the name's own | fixed |
| [F3981](F3981-a-pass-withheld-at-the-start-was-no-alarm.md) | a pass that was withheld only at the start was no alarm | fixed |
| [F3982](F3982-a-private-zone-in-a-public-log-passed-the-monitor.md) | a private zone in a public log passed the monitor | fixed |
| [F3983](F3983-some-records-in-the-clear-were-no-alarm.md) | some records in the clear were no alarm | fixed |
| [F3984](F3984-a-server-could-hide-that-a-log-is-private.md) | a server could hide that a log is private | fixed |
| [F3963](F3963-slips-at-setup-were-not-named.md) | a new operator's slips were accepted, or not named | fixed |
| [F3985](F3985-a-name-that-was-unknown-was-never-reported.md) | a name that was unknown was never reported | fixed |
| [F4030](F4030-a-backdated-announcement-undid-pass-key.md) | a backdated announcement undid `--pass-key` | fixed |
| [F4031](F4031-an-entry-under-a-retired-key-excused-a-hijack.md) | an entry under a retired key excused a served hijack | fixed |
| [F4032](F4032-a-saved-answer-was-refused-without-a-reason.md) | a saved answer for an absent name was refused without a reason | fixed |
| [F4033](F4033-a-repair-that-resolvers-hold-back-is-no-alarm.md) | a repair that resolvers hold back is no alarm | **open** |
| [F4050](F4050-a-history-claimed-a-key-that-it-could-not-read.md) | a history claimed a key that it could not read | fixed |
| [F4051](F4051-a-history-hid-a-switch-between-known-keys.md) | a history hid a switch between two keys that it could read | fixed |
| [F4052](F4052-a-monitor-that-refused-its-first-head-forgot-the-zone.md) | a monitor that refused its first head forgot the zone | fixed |
| [F3345](F3345-an-unguarded-ancestors-denials-rest-on-settings.md) | an unguarded ancestor's denials are kept out only with the resolver's help | **open** in part |
| [F3347](F3347-false-records-pass-until-the-guard-restarts.md) | without its locks, false records pass the guard for about a second | **open** in part |
| [F3348](F3348-a-resolver-started-without-the-guard.md) | a resolver started without the guard | fixed |
| [F5001](F5001-a-change-outlives-its-request.md) | a change outlived its request, and undid a later one | **open** in part |
| [F5002](F5002-a-closed-request-is-read-later.md) | a request was read long after it was closed | fixed |
| [F5003](F5003-a-served-certificate-is-lost.md) | a served certificate was lost with the replicas' site | fixed |
| [F5004, F5005, F5009, F5010](F5004-unreadable-orders-are-voided.md) | orders were lost between releases | **open** |
| [F5006](F5006-a-revoked-administrators-order.md) | a revoked administrator's order took effect | fixed |
| [F5007](F5007-a-clock-that-is-set-right.md) | a clock that was set right made a late copy look new | **open** in part |
| [F5008](F5008-a-revoked-tokens-queued-change.md) | a revoked token's queued change was still published | fixed |
| [F5011](F5011-a-thinned-witness-lost-the-way-into-its-share.md) | a thinned witness that lost its state never served parts of its share again | fixed |
| [F5012](F5012-a-wiped-witness-never-fetched-its-share.md) | a wiped witness never fetched its share | fixed |
| [F5013](F5013-a-restore-was-declared-for-a-mount-point-with-a-seat.md) | a restore was declared for an empty mount point that had been given a seat | fixed |
| [F5014](F5014-a-cancelled-closing-closed-the-log.md) | a cancelled closing closed the log | fixed |
| [F5015](F5015-standing-consent-lowered-the-threshold.md) | standing consent lowered the threshold | fixed |
| [F5016](F5016-a-change-during-a-closing-lowered-the-threshold.md) | a change during a closing lowered the threshold for good | fixed |
| [F5017](F5017-admit-all-brought-a-dropped-witness-back.md) | `admit --all` brought a dropped witness back | fixed |
| [F5018](F5018-a-witness-approved-after-an-objection.md) | a witness approved after its operator had objected | fixed |
| [F5019](F5019-an-approved-closing-never-comes.md) | an approved closing never comes, if only 70% run or most use `[keep]` | fixed |
| [F5020](F5020-one-applicant-made-admit-all-fail.md) | one applicant with new keys made `admit --all` fail | fixed |
| [F5021](F5021-a-review-did-not-end-a-suspension.md) | a review did not end the suspension of consent | fixed |
| [F5022](F5022-a-proposed-witness-never-learns-of-new-replicas.md) | a proposed witness never learns of new replicas | fixed |
| [F5023](F5023-a-domain-named-as-a-hash-planted-a-denial.md) | the root's key answered for a signed domain behind the guard | fixed |
| [F5024](F5024-a-light-resolver-passed-on-a-false-chain.md) | the registry's key answered for a signed domain behind a light resolver | fixed |
| [F5025](F5025-a-neighbours-key-denied-the-zone.md) | the root's wildcard answered for an unsigned guarded zone | fixed |
| [F5026](F5026-marked-packets-went-round-the-guard.md) | packets that a firewall had marked went round the guard | fixed |
| [F5027](F5027-a-former-server-kept-its-domain.md) | a server whose glue had left the log kept an unsigned domain | fixed |
| [F5028](F5028-ready-while-clients-got-forged-answers.md) | ready while clients got forged answers | fixed |
| [F5029](F5029-a-cancelled-closing-closed-the-log-at-a-resolver.md) | a cancelled closing closed the log at a resolver | **open** in part |
| [F5030](F5030-a-local-account-said-that-the-log-is-closed.md) | a local account said that the log is closed | fixed |
| [F5031](F5031-observing-a-second-zone-unguarded-the-first.md) | observing a second zone unguarded the first | fixed |
| [F5032](F5032-serve-expired-kept-a-removed-domain.md) | a removed domain went on resolving with `serve-expired` | fixed |
| [F5033](F5033-an-upgrade-dropped-a-resolvers-policy.md) | an upgrade dropped a resolver's policy | **open** in part |
| [F5034](F5034-the-roots-key-answers-under-local-signing.md) | the root's key answers for a signed domain under local signing | **open** |
| [F5035](F5035-a-firewalls-rule-passed-for-the-lock.md) | a firewall's own rule passed for the guard's lock | fixed |
| [F5036](F5036-the-guard-could-not-start-under-its-unit.md) | the guard could not start under its unit | fixed |
| [F5037](F5037-firewall-reloads-stopped-the-resolver.md) | a run of firewall reloads stopped the resolver | fixed |
| [F5038](F5038-undo-failed-once-the-resolver-was-removed.md) | `--undo` failed once the resolver's package was removed | fixed |
| [F5039](F5039-one-question-caused-thousands.md) | one question about a hostile domain stopped the resolver | **open** in part |
| [F5040](F5040-the-guard-asked-as-a-client.md) | the guard looked servers up as an ordinary client | **open** in part |
| [F5041](F5041-a-zone-took-down-its-top-level-domain.md) | guarding a zone took down the rest of its top-level domain | **open** in part |
| [F5042](F5042-undo-left-bind-unable-to-start.md) | `--undo` left BIND unable to start | fixed |
| [F5043](F5043-new-devices-got-no-ipv6.md) | the guard could not start where new devices get no IPv6 | fixed |
| [F5044](F5044-setup-succeeded-and-cut-off-a-forwarder.md) | setup succeeded, and cut off a forwarder over TLS | **open** in part |
| [F5045](F5045-no-route-passed-for-servfail.md) | Knot Resolver failed on a machine with an IPv6 address and no route | fixed |
| [F5046](F5046-a-zone-failed-before-its-first-ds-record.md) | a zone failed between its first signing and its DS record | fixed |
| [F5047](F5047-old-servers-were-cut-off.md) | the guard cut off old servers that stock resolvers accept | fixed |
| [F5048](F5048-the-guard-ran-out-of-ports.md) | the guard ran out of ports over TCP | fixed |
| [F5049](F5049-a-detour-took-badcookie-for-a-failure.md) | with BIND, a domain that moved to a server that wants cookies failed | fixed |
| [F5050](F5050-a-source-from-a-prefix-failed.md) | an IPv6 source address from a prefix failed behind the guard | fixed |
| [F5051](F5051-a-list-of-bogons-in-bind-took-the-zone-away.md) | a list of bogons in BIND took the zone away | fixed |
| [F5052](F5052-a-removed-domain-gets-servfail.md) | a removed domain gets SERVFAIL behind a light resolver | **open** |
| [F5053](F5053-an-interrupted-setup-left-a-service-running.md) | an interrupted setup left a service running | **open** in part |
| [F5054](F5054-a-light-resolver-fails-on-a-full-xfs-after-a-copy.md) | a light resolver fails on a full XFS once its folder has been copied | fixed |
| [F5055](F5055-optional-name-servers-hid-a-hijack.md) | optional name servers hid a hijack | fixed |
| [F5056](F5056-a-held-back-repair-raised-no-alarm.md) | a repair that resolvers hold back raised no alarm | fixed |
| [F5057](F5057-a-second-setup-dropped-names.md) | a second `setup monitor` silently dropped names | fixed |
| [F5058](F5058-a-full-disk-made-a-monitor-skip.md) | a full disk made a monitor skip a hijack, or fall silent | fixed |
| [F5059](F5059-aliases-held-up-a-monitor.md) | one customer's aliases held up a monitor | fixed |
| [F5060](F5060-a-large-alert-never-arrived.md) | a large alert never arrived | fixed |
| [F5061](F5061-verify-said-that-a-made-up-record-was-signed.md) | `verify` said that the registry had signed a made-up record | fixed |
| [F5062](F5062-verify-took-a-retired-rosters-statement.md) | `verify --server` took a retired roster's statement | fixed |
| [F5063](F5063-check-said-that-all-agree.md) | `check` said that all agree when it had not seen that | fixed |
| [F5064](F5064-one-large-delegation-hid-a-hijack-of-another.md) | one large delegation hid a hijack of another name in the DNS | fixed |
| [F5065](F5065-a-false-signature-raised-no-alert.md) | a false signature took a domain down without an alert | fixed |
| [F5066](F5066-a-returning-hijack-raised-no-alert-from-cron.md) | from cron, a hijack that returned raised no alert | fixed |
| [F5067](F5067-a-second-setup-left-a-broken-monitor.md) | a second `setup monitor` left a broken monitor | fixed |
| [F5068](F5068-the-guide-fetched-the-first-roster.md) | the owner's guide fetched a pilot's first roster | fixed |
| [F5069](F5069-an-alert-lacked-its-proof-under-a-policy.md) | under a policy, an alert lacked its proof | fixed |
| [F5070](F5070-new-signings-emptied-a-feed.md) | new signings pushed a hijack out of an archive's feed | fixed |
| [F5071](F5071-alerts-ignored-retry-after.md) | alerts ignored `Retry-After`, and arrived shuffled | fixed |
| [F5072, F5075](F5072-a-chain-through-hidden-names-was-cut.md) | a chain that led through hidden names was cut | **open** in part |
| [F5073](F5073-versions-passed-that-fail-stock-validators.md) | versions passed that fail stock validators | fixed |
| [F5074](F5074-an-old-key-with-a-new-tag-signed-at-once.md) | an old key with a new tag could sign alone at once | fixed |
| [F5076](F5076-an-algorithm-rollover-with-cds-records-was-refused.md) | an algorithm rollover with CDS records was refused | fixed |
| [F5077](F5077-removing-large-names-stopped-all-versions.md) | removing large names stopped all versions | fixed |
| [F5078](F5078-one-accepted-fault-held-up-every-later-version.md) | one accepted fault held up every later version | fixed |
| [F5079, F5080](F5079-accept-did-not-go-by-the-leaders-judgment.md) | `halden primary accept` did not go by the leader's judgment | **open** in part |
| [F5081](F5081-a-long-transfer-from-powerdns-always-failed.md) | a transfer from PowerDNS that took over five minutes always failed | fixed |
| [F5082](F5082-one-slow-transfer-delayed-every-stand-in.md) | one slow transfer delayed every later stand-in | **open** in part |
| [F5083](F5083-a-batch-that-moved-many-names-stalled-the-leader.md) | a batch that moved many names stalled the leader | fixed |
| [F5084](F5084-a-version-without-room-stops-the-log.md) | a version for which no replica has room is published, and then the log stops | fixed |
| [F5085](F5085-a-leader-whose-large-packets-are-lost-keeps-the-lead.md) | a leader whose large packets are lost keeps the lead | fixed |
| [F5086](F5086-an-overloaded-gate-confirms-nothing.md) | an overloaded gate confirmed nothing | fixed |
| [F5087](F5087-an-upload-hangs-its-token.md) | one upload hung all other requests of its token | fixed |
| [F5088](F5088-tiny-changes-to-large-names-take-witnesses-past-512-mib.md) | tiny changes to large names take every witness past 512 MiB | **open** in part |
| [F5089](F5089-a-full-btrfs-crashes-a-node.md) | a btrfs that fills during a large version crashes the node | fixed |
| [F5090](F5090-the-archive-of-a-closed-log-served-nothing.md) | the archive of a closed log served nothing after a restart | fixed |
| [F5091](F5091-a-start-before-the-disk-is-mounted-costs-a-sit-out.md) | one start before the disk is mounted makes the true folder sit out | fixed |
| [F5092](F5092-an-archive-with-a-damaged-state-begins-again.md) | an archive with a damaged state stores the log twice, or never serves again | fixed |
| [F5093](F5093-a-failed-export-retired-the-witness.md) | an export that failed on a full disk retired the witness | fixed |
| [F5094](F5094-a-batch-in-a-large-busy-zone-stops-other-changes.md) | in a large busy zone, a batch stops all other changes | **open** |
| [F5095](F5095-a-whole-zone-never-gets-into-a-busy-one.md) | a whole zone never gets into a busy one, if reading it takes over 10 s | fixed |
| [F5096](F5096-a-refused-zone-stops-all-changes-for-ten-seconds.md) | a refused zone stops all changes for 10 s | fixed |
| [F5097](F5097-starved-witnesses-overload-the-leader.md) | when its witnesses are starved, the leader does twelve times its work, and the log stalls | **open** in part |
| [F5098](F5098-a-pilot-whose-first-command-was-cut-short-never-began.md) | a pilot whose first command was cut short never began | fixed |
| [F5099](F5099-new-keys-that-root-made-stopped-the-witness.md) | new keys that root had made stopped the witness | fixed |
| [F5100](F5100-the-doctor-says-reached-of-another-witness.md) | the doctor says "reached" of another witness's address | fixed |
| [F5101](F5101-the-farther-of-two-archives-gets-no-cosignature.md) | the farther of two archives gets no outside cosignature | fixed |
| [F5300, F5301](F5300-a-closed-request-is-held-up.md) | a closed request was held up, and published after its 404 | **open** in part |
| [F5302](F5302-a-deaf-standby-is-in-touch.md) | a standby that heard nothing counted as in touch | fixed |
| [F5303](F5303-submit-kept-the-serial-beside-a-removal.md) | `submit` kept the serial beside the removal of an SOA record | fixed |
| [F5304](F5304-a-question-takes-four-seconds.md) | a question with `?wait=1` took 4 s, not 3 | fixed |
| [F5305](F5305-a-longer-interval-lets-a-repeat-be-published-twice.md) | after the interval is made longer, an old repeat is published a second time | fixed |
| [F5320](F5320-a-primary-with-room-for-one-transfer-was-not-followed.md) | a primary with room for one transfer was not followed past a large version | fixed |
| [F5321](F5321-an-outage-hid-an-outside-witnesss-cosignature.md) | an outage hid an outside witness's last cosignature | fixed |
| [F5322](F5322-a-resolver-on-a-thin-link-gives-up-a-large-change.md) | a whole copy on a thin link gives up a large change that is coming steadily | **open** in part |
| [F5323](F5323-a-paused-resolver-dropped-its-protection.md) | a paused resolver dropped its protection when it woke | fixed |
| [F5324](F5324-a-follower-threw-proof-of-a-fork-away.md) | a follower that caught up threw proof of a fork away | fixed |
| [F5340 to F5342](F5340-upgraded-replicas-spoke-what-0.8.0-cannot-read.md) | upgraded replicas sent what 0.8.0 cannot read | fixed |
| [F5343](F5343-a-locally-signed-zone-failed-after-an-upgrade.md) | a locally signed zone failed after an upgrade | fixed |
| [F5344](F5344-a-batch-in-columns-outlasted-its-version.md) | a batch was never published after witnesses had gone back to 0.8.0 | fixed |
| [F5360, F5370, F5374](F5360-a-hidden-link-spoke-for-a-registrants-zone.md) | a link at a hidden name spoke for a registrant's zone | fixed |
| [F5361](F5361-old-resolvers-hold-back-sound-zones.md) | resolvers of 0.8.0 hold back versions that the gate now passes | **open** |
| [F5373, F5375](F5373-the-rule-for-opt-outs-went-by-time.md) | the guard's rule for opt-outs went by time alone | fixed |
| [F5376](F5376-one-views-setting-passed-for-binds.md) | one view's setting passed for BIND's | fixed |
| [F5377](F5377-a-domain-on-the-registrys-server-failed.md) | after the guard's restart, a domain on the registry's server failed | **open** in part |
| [F5380](F5380-one-alert-that-was-told-to-wait-held-up-all.md) | one alert that was always told to wait held up all later ones | fixed |
| [F5381](F5381-check-accused-a-server-whose-referral-was-full.md) | `check` accused a server whose referral was full | fixed |
| [F5382](F5382-a-following-monitor-dropped-a-fork.md) | a following monitor found a fork, and dropped the proof | fixed |
| [F5383](F5383-a-lie-behind-an-alias-to-a-wildcard.md) | a lie behind an alias to a wildcard left the monitor well | fixed |
| [F5384](F5384-a-signature-was-judged-at-a-later-time.md) | a signature that had not yet begun was not reported | fixed |
| [F5385](F5385-a-false-denial-took-a-domain-down.md) | a false NSEC3 signature took an unsigned domain down unreported | fixed |
| [F5386](F5386-an-optional-record-came-with-a-false-signature.md) | an optional record came with a false signature, unreported | fixed |
| [F5387](F5387-from-cron-a-long-wait-held-up-all-alerts.md) | from cron, an alert that was told to wait long held up all later ones | fixed |
| [F5388](F5388-a-withheld-certificate-hid-an-early-signature.md) | a withheld certificate hid a signature that had not yet begun | fixed |
| [F5390 to F5392](F5390-faults-of-the-fixes.md) | faults of the fixes for F5003 and F5301 | fixed |
| [F5400](F5400-a-promised-hand-down-was-dropped.md) | every replica promised a hand-down that its claimant had dropped | fixed |
| [F5420](F5420-knot-resolver-failed-beside-an-island.md) | Knot Resolver failed one question in twenty beside an island | fixed |
| [F5421](F5421-a-test-misread-knot-resolvers-servfail.md) | a test took Knot Resolver's SERVFAIL for a false answer | fixed |
| [F5422](F5422-a-false-chain-made-a-signed-domain-unsigned.md) | a false chain made a signed domain unsigned behind a light resolver | **open** in part |
| [F5423](F5423-a-spare-record-spoke-for-a-domain.md) | a spare record made a signed domain unsigned, with a whole copy | fixed |
| [F5424](F5424-a-false-chain-denies-a-deep-domain.md) | a false chain denied a deep domain behind a light resolver | fixed |
| [F5425](F5425-another-apex-let-the-registry-answer.md) | an SOA record above the zone let the registry answer for every domain | fixed |
| [F5460](F5460-no-lie-was-found-under-a-wildcard.md) | `check` found no lie about a name under a wildcard | fixed |
| [F5461](F5461-half-a-list-passed-for-the-whole.md) | half a list of names passed for the whole | fixed |
| [F5462](F5462-an-empty-edit-excused-a-short-hijack.md) | an edit without effect excused a short hijack in the DNS | **open** in part |
| [F5463](F5463-a-signature-expires-unreported.md) | a signature expired unreported | **open** in part |
| [F5464](F5464-a-light-monitor-does-not-know-older-names-below.md) | a light monitor does not know the names that were already below yours | **open** |
| [F5500](F5500-the-first-anchor-was-whatever-the-log-had.md) | the first trust anchor was whatever the log had | fixed |
| [F5501](F5501-a-witness-deletes-statements-that-it-signed.md) | a witness that is short of disk deletes statements that it signed | **open** in part |
| [F5502](F5502-thinned-history-can-lose-its-last-copy.md) | thinned history can lose its last copy among the witnesses | **open** in part |
| [F5503](F5503-a-theft-and-lost-disks-lose-orders.md) | a declared theft or a rebuild can lose confirmed orders | **open** |
| [F5504](F5504-an-add-without-a-ttl-is-refused-in-a-large-change.md) | an `add` without a TTL is refused in a large change | **open** |
| [F5505](F5505-some-builds-may-not-sign-in-constant-time.md) | some builds of a witness may not sign in constant time | **open** |
| [F5506](F5506-strangers-can-fill-the-places-for-applicants.md) | strangers can fill the places for applicants | **open** |
| [F5507](F5507-an-applicants-contact-travels-unencrypted.md) | an applicant's contact travels unencrypted | **open** |
| [F5509](F5509-absent-names-beside-an-island-get-servfail.md) | absent names beside an undelegated zone get SERVFAIL | **open** |
| [F5510](F5510-clients-on-port-53-or-853-get-no-answer.md) | behind the guard, clients that ask from port 53 or 853 get no answer | **open** |
| [F5511](F5511-junk-names-starve-a-light-resolver.md) | junk names starve a light resolver of a large zone | **open** |
| [F5512](F5512-a-hung-server-fails-a-light-resolver-in-an-outage.md) | while the log stands still, one hung server fails a light resolver for 10 s | **open** |
| [F5513](F5513-the-guards-readyz-fails-for-a-sound-idle-resolver.md) | the guard's `/readyz` fails for a sound, idle resolver | fixed |
| [F5516](F5516-an-archives-page-can-vouch-for-what-is-false.md) | an archive's page can vouch for what is false | **open** in part |
| [F5517](F5517-alerts-wait-while-dependencies-are-worked-out.md) | with a million names, alerts wait while dependencies are worked out | **open** |
| [F5518](F5518-one-unfit-ds-record-fails-its-domain.md) | one unfit DS record fails its domain, even beside sound ones | **open** in part |
| [F5519](F5519-the-cache-refuses-a-link-with-a-query.md) | behind the shipped nginx, a link with a query gets 400 | fixed |
| [F5520](F5520-a-second-version-under-one-serial-is-not-published.md) | a signer's second version under one serial is never published | **open** |
| [F5521](F5521-the-warning-of-expiry-can-come-too-late-for-bind.md) | the warning of expiry came too late for BIND | fixed |
| [F5522](F5522-a-missed-step-of-a-rollover-stops-later-versions.md) | a missed step of a key rollover stops all later versions | **open** |
| [F5523](F5523-strangers-can-take-a-replicas-processors.md) | strangers can take a replica's processors, and witnesses can aim answers at others | **open** |
| [F5524](F5524-restoring-all-nodes-stops-the-log.md) | if all nodes are restored to ten statements before, the log stands still | **open** |
| [F5525](F5525-thinning-gains-little-in-a-small-roster.md) | with four witnesses or fewer, thinning does not keep the disks from filling | **open** |
| [F5526](F5526-changes-miss-statements-after-a-power-cut.md) | after a power cut of all replicas in a re-signing, changes miss five statements | **open** |
| [F5527](F5527-a-witness-sits-out-on-some-file-systems.md) | on some file systems a witness sits out at every start | **open** |
| [F5528](F5528-a-new-key-stops-a-policy-with-an-outside-witness.md) | a named witness's new key stops a client whose policy demands an outside witness | **open** |
| [F5529](F5529-a-change-loses-its-place-with-each-leader.md) | when leaders change often, a change loses its place each time | **open** |
| [F5530](F5530-one-token-can-crowd-out-another.md) | one token can crowd out another | fixed |
| [F5531](F5531-a-follower-waits-for-a-restarted-witness.md) | a follower whose only server has just restarted waits for 10 s | **open** |
| [F5532](F5532-starved-replicas-pass-the-lead-round.md) | replicas that are starved of processor time publish nothing for long | **open** |
| [F5533](F5533-ticks-are-slow-after-a-handover-in-a-busy-zone.md) | ticks are slow after a handover at 1,000 changes a second | **open** |
| [F5534](F5534-a-rush-of-approvals-choked-the-replicas.md) | a rush of approvals choked the replicas | fixed |
| [F5535](F5535-a-sound-witness-is-left-out-of-full-certificates.md) | under load, a sound witness is left out of many full certificates in a row | **open** in part |
| [F5536](F5536-single-ticks-are-late-with-liars-on-slow-paths.md) | with liars on slow paths, single ticks have taken 3.5 s | **open** |
| [F5537](F5537-an-overload-made-ticks-late.md) | an overload made ticks late | fixed |
| [F5538](F5538-a-re-signing-holds-up-urgent-changes.md) | a re-signing of a large zone holds up urgent changes | **open** |
| [F5600](F5600-two-successors-stepped-down-for-each-other.md) | two successors stepped down for each other | fixed |
| [F5650](F5650-midnight-repeated-an-alert.md) | midnight repeated an alert | fixed |
| [F5700](F5700-a-private-record-took-a-domain-down.md) | a private record took a domain down, and no monitor said so | fixed |
| [F5701](F5701-unbound-without-a-stub-lost-a-delegation.md) | without a stub, Unbound did not get an unsigned domain's delegation | fixed |
| [F5702](F5702-an-expiry-beside-an-unfit-ds-record.md) | an expiry beside an unfit DS record was not reported | fixed |
| [F5720](F5720-an-old-replica-denied-a-published-large-change.md) | an old replica said 409 to the repeat of a large change that a new one had published | fixed |
| [F5740](F5740-the-lead-went-to-and-fro-behind-one-faulty-path.md) | the lead went to and fro behind one faulty path | fixed |
| [F5741](F5741-a-claimant-that-misses-large-packets-keeps-the-others-waiting.md) | a claimant that misses the witnesses' large packets keeps the other replicas waiting | **open** |
