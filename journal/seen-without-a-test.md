# Seen, but not shown by CI

These bugs are open, and are among [the known issues](../README.md#known-issues), but CI runs no test that is expected to fail for them.

## Shown by hand

`checker/findings/run --all NAME` plays each. [`by-hand`](../checker/findings/by-hand) says why CI does not.

| | what goes wrong | its story |
| --- | --- | --- |
| [F5741](bugs/F5741-a-claimant-that-misses-large-packets-keeps-the-others-waiting.md) | a claimant that misses the witnesses' large packets keeps the other replicas waiting | `a-claimant-that-misses-large-packets-keeps-the-others-waiting` |

## With no test

| | what goes wrong |
| --- | --- |
| [F1042](bugs/F1042-two-valid-zones-are-still-refused.md) | what is left of: beside ZONEMD, spare records spoil denials; some rare signed zones were refused |
| [F1274](bugs/F1274-a-short-digest-stops-the-zone.md) | what is left of: a registrant's record that BIND refuses stopped the zone |
| [F2453](bugs/F2453-a-leader-that-heard-little-kept-the-lead.md) | what is left of: a leader that heard little kept the lead |
| [F2848](bugs/F2848-a-folder-stolen-before-the-upgrade.md) | what is left of: a folder that was stolen before the upgrade gives orders after the loss of disks |
| [F3300](bugs/F3300-a-thief-outlasted-the-declaration.md) | what is left of: the first declared theft did not always end the theft |
| [F3302, F3304](bugs/F3302-an-upgrade-lost-waiting-changes.md) | what is left of: an upgrade lost changes that had a 202 |
| [F3345](bugs/F3345-an-unguarded-ancestors-denials-rest-on-settings.md) | what is left of: an unguarded ancestor's denials are kept out only with the resolver's help |
| [F3347](bugs/F3347-false-records-pass-until-the-guard-restarts.md) | what is left of: without its locks, false records pass the guard for about a second |
| [F5001](bugs/F5001-a-change-outlives-its-request.md) | what is left of: a change outlived its request, and undid a later one |
| [F5004](bugs/F5004-unreadable-orders-are-voided.md) | orders were lost between releases |
| [F5007](bugs/F5007-a-clock-that-is-set-right.md) | what is left of: a clock that was set right made a late copy look new |
| [F5029](bugs/F5029-a-cancelled-closing-closed-the-log-at-a-resolver.md) | what is left of: a cancelled closing closed the log at a resolver |
| [F5033](bugs/F5033-an-upgrade-dropped-a-resolvers-policy.md) | what is left of: an upgrade dropped a resolver's policy |
| [F5039](bugs/F5039-one-question-caused-thousands.md) | what is left of: one question about a hostile domain stopped the resolver |
| [F5040](bugs/F5040-the-guard-asked-as-a-client.md) | what is left of: the guard looked servers up as an ordinary client |
| [F5041](bugs/F5041-a-zone-took-down-its-top-level-domain.md) | what is left of: guarding a zone took down the rest of its top-level domain |
| [F5044](bugs/F5044-setup-succeeded-and-cut-off-a-forwarder.md) | what is left of: setup succeeded, and cut off a forwarder over TLS |
| [F5053](bugs/F5053-an-interrupted-setup-left-a-service-running.md) | what is left of: an interrupted setup left a service running |
| [F5079](bugs/F5079-accept-did-not-go-by-the-leaders-judgment.md) | what is left of: `halden primary accept` did not go by the leader's judgment |
| [F5082](bugs/F5082-one-slow-transfer-delayed-every-stand-in.md) | what is left of: one slow transfer delayed every later stand-in |
| [F5088](bugs/F5088-tiny-changes-to-large-names-take-witnesses-past-512-mib.md) | what is left of: tiny changes to large names take every witness past 512 MiB |
| [F5097](bugs/F5097-starved-witnesses-overload-the-leader.md) | what is left of: when its witnesses are starved, the leader does twelve times its work, and the log stalls |
| [F5300](bugs/F5300-a-closed-request-is-held-up.md) | what is left of: a closed request was held up, and published after its 404 |
| [F5377](bugs/F5377-a-domain-on-the-registrys-server-failed.md) | what is left of: after the guard's restart, a domain on the registry's server failed |
| [F5422](bugs/F5422-a-false-chain-made-a-signed-domain-unsigned.md) | what is left of: a false chain made a signed domain unsigned behind a light resolver |
| [F5322](bugs/F5322-a-resolver-on-a-thin-link-gives-up-a-large-change.md) | what is left of: a whole copy on a thin link gives up a large change |
| [F5501](bugs/F5501-a-witness-deletes-statements-that-it-signed.md) | what is left of: a witness that is short of disk deletes statements that it signed |
| [F5502](bugs/F5502-thinned-history-can-lose-its-last-copy.md) | what is left of: thinned history can lose its last copy among the witnesses |
| [F5503](bugs/F5503-a-theft-and-lost-disks-lose-orders.md) | a declared theft or a rebuild can lose confirmed orders |
| [F5505](bugs/F5505-some-builds-may-not-sign-in-constant-time.md) | some builds of a witness may not sign in constant time |
| [F5507](bugs/F5507-an-applicants-contact-travels-unencrypted.md) | an applicant's contact travels unencrypted |
| [F5509](bugs/F5509-absent-names-beside-an-island-get-servfail.md) | absent names beside an undelegated zone get SERVFAIL |
| [F5510](bugs/F5510-clients-on-port-53-or-853-get-no-answer.md) | behind the guard, clients that ask from port 53 or 853 get no answer |
| [F5511](bugs/F5511-junk-names-starve-a-light-resolver.md) | junk names starve a light resolver of a large zone |
| [F5512](bugs/F5512-a-hung-server-fails-a-light-resolver-in-an-outage.md) | while the log stands still, one hung server fails a light resolver for 10 s |
| [F5463](bugs/F5463-a-signature-expires-unreported.md) | what is left of: a signature expired unreported |
| [F5516](bugs/F5516-an-archives-page-can-vouch-for-what-is-false.md) | what is left of: an archive's page can vouch for what is false |
| [F5517](bugs/F5517-alerts-wait-while-dependencies-are-worked-out.md) | with a million names, alerts wait while dependencies are worked out |
| [F5518](bugs/F5518-one-unfit-ds-record-fails-its-domain.md) | what is left of: one unfit DS record fails its domain, even beside sound ones |
| [F5522](bugs/F5522-a-missed-step-of-a-rollover-stops-later-versions.md) | a missed step of a key rollover stops all later versions |
| [F5523](bugs/F5523-strangers-can-take-a-replicas-processors.md) | strangers can take a replica's processors, and witnesses can aim answers at others |
| [F5524](bugs/F5524-restoring-all-nodes-stops-the-log.md) | if all nodes are restored to ten statements before, the log stands still |
| [F5525](bugs/F5525-thinning-gains-little-in-a-small-roster.md) | with four witnesses or fewer, thinning does not keep the disks from filling |
| [F5526](bugs/F5526-changes-miss-statements-after-a-power-cut.md) | after a power cut of all replicas in a re-signing, changes miss five statements |
| [F5527](bugs/F5527-a-witness-sits-out-on-some-file-systems.md) | on some file systems a witness sits out at every start |
| [F5528](bugs/F5528-a-new-key-stops-a-policy-with-an-outside-witness.md) | a named witness's new key stops a client whose policy demands an outside witness |
| [F5529](bugs/F5529-a-change-loses-its-place-with-each-leader.md) | when leaders change often, a change loses its place each time |
| [F5531](bugs/F5531-a-follower-waits-for-a-restarted-witness.md) | a follower whose only server has just restarted waits for 10 s |
| [F5532](bugs/F5532-starved-replicas-pass-the-lead-round.md) | replicas that are starved of processor time publish nothing for long |
| [F5533](bugs/F5533-ticks-are-slow-after-a-handover-in-a-busy-zone.md) | ticks are slow after a handover at 1,000 changes a second |
| [F5535](bugs/F5535-a-sound-witness-is-left-out-of-full-certificates.md) | what is left of: under load, a sound witness is left out of many full certificates in a row |
| [F5536](bugs/F5536-single-ticks-are-late-with-liars-on-slow-paths.md) | with liars on slow paths, single ticks have taken 3.5 s |
| [F5538](bugs/F5538-a-re-signing-holds-up-urgent-changes.md) | a re-signing of a large zone holds up urgent changes |

## Also seen

- A very large first zone once [kept a log from beginning](bugs/F1844-a-leader-hashed-its-first-zone.md), and the fix has not been tried near the limit of 1,280 MiB. Begin without it, and send it with `halden submit --zone`.
- Five of 2,570 seeds of the simulator's storms with a last replica fail, in 0.7.1 too: 359, 935, 1178, 2610 and 2638. Four follow a silent rollback of all or nearly all witnesses ([F36](bugs/F36-an-old-disk-signs-twice.md)). Seed 2610 is the same limit, [L1](../docs/threat-model.md#what-is-not-promised), traced at 31948006.
  One witness of four is wiped, and the other three are rolled back to before the draft of statement 13. One replica is then rolled back, the other two die, and the operators end the three sit-outs. The last replica finds no draft of 13, and stamps 13 to 15 anew.
  Gossip still has the first stamp of 15, so the witnesses serve evidence against an honest authority. Promise 6 excepts that, but the checker's `false_blame` does not. The first stamps had one signature between them, and nothing that was served or confirmed is lost.
