# The rest of the guides

**The problem.** [The last reading](the-guides-under-systemd.md) left out a large zone, an HSM, a standby, TLS to the primary, going back, vouching by DNS, and giving statements up.

**How.** Release archives of 8ebfa58f and a1858023 were unpacked outside the clone. Each machine was a network and a mount namespace, with [the test's stand-ins](../e2e/testdata/guides/bin) for `apt`, `ssh` and `systemctl`.
Four logs, each of three replicas and four or five witnesses, shared eight cores, and later two. Each step ran once, so the times are no measurements.

| followed | outcome |
| --- | --- |
| a large zone: 300,000 signed delegations with NSEC3, from Knot 3.2.6 | Its batch of 112 MB was at all witnesses within 36 s, and the worst wait until then was 538 ms. A resolver was set up in 17 s, and Unbound validated an answer |
| a new log with its key in SoftHSM 2.6.1, through OpenSSH 10.5 | It worked. With the key taken from the leader's agent, a change took 0.9 s. A token and a change outlasted the loss of all three replicas' data |
| BIND 9.18 as a standby, with a small zone, and Knot's answers dropped | The next version was published after 24 s. The other two replicas then still reported failed transfers; we did not wait for them |
| TLS to BIND, and a second TSIG key | Both worked. Without `tls_name`, the certificate was rightly refused |
| a witness and a resolver back to a1858023, with an unsigned zone of 60 MB | Both verified the zone again. That resolver fed no DNS server |
| vouching by DNS | The printed record was accepted. With one character changed, the approval was refused |
| `abandon-history`, with `[keep]` on every replica | The handover waited and said why, and the command let it go on |
| every node restored to 10 statements earlier, with its mirror | The leader took up all 10 again, but had published none after 22 s. We went on to empty the mirrors, restore again and end the sit-outs. The confirmed change among the 10 was kept |
| every node restored to about 30 statements earlier | No replica led. With the statements given up, the log went on without their change |

Resident memory peaked at 467 to 510 MiB on the large zone's replicas, 275 to 280 on its witnesses, and 139 on its resolver. That counts mapped files, so it cannot be compared with the guide's table.

## What failed

| found | mended by |
| --- | --- |
| **After giving statements up as written, all witnesses sat out,** and the log stood still for the six minutes that we waited | The guide says to end the sit-out |
| In that outage `halden status` never said `catching_up`, as the guide had it | The guide gives what it says |
| **A replica with a large zone did not start under the old package,** as the guide's table said it would | The guide says to delete the ledger, as the changelog did. We tried that only on a witness |
| Debian 12's agent refused the HSM with its Ed25519 key | The guide names a version that works |
| `tls_ca` with the guide's port 53 gave only "context deadline exceeded" | The guide names the port |
| With an agent, `halden setup` says to back up `authority.key`, which holds no secret | It names the agent's key |
| **`halden keygen next --ssh-agent` took the key in office for the next key.** Run again with `--ssh-key` and a new key, it printed the old line, and said only that the keys "were made earlier" | The command refuses both |

## A second reading

This used a release archive of 063ba408, programs built from a1858023 and 8b69e1c, and the same stand-ins. To install a package, we replaced the program and restarted it, under the new units.
Four logs, each of three replicas and at first four witnesses, shared four cores of a busy machine. No load ran beside the steps.

| followed | outcome |
| --- | --- |
| later versions of 300,000 signed delegations, from Knot 3.2.6 | With the larger journal, the log published updates, a whole re-signing, an update after Knot's restart, and an edited file. An update took 2 to 4 s, and 73 s behind the re-signing. In the end no name differed from Knot's zone |
| replicas back to a1858023, with an unsigned zone of 49 MB | Without their ledgers, first one went back, and then two after the log had stood still. Then all went forward to version 7. All six changes and a token were kept |
| a handover from one key in SoftHSM to another, through OpenSSH 10.5 | With the old key out of the agents, a change was published, and a token was kept |
| three handovers under policies, with `halden follow` | A client went on if its named witness had approved its new key, or the old roster's signers met the policy. It stopped and said why if the witness had not approved or had left, or a signer was missing |
| a resolver that got a policy after such a handover | It stopped, and went on once the new roster was copied over its own. It fed no DNS server |
| a retired witness's ledger, after the loss of every replica's data | Before the copy, the nodes lacked over 1,000 statements, and found none in 35 s. With it, all got the history up to the handover, and a change from statement 2 was read again |
| from version 5, by stopping the replicas | The log went on after 2 s, with two changes, two tokens, a token's limit and a revocation |

In three tries at the retired ledger, the witnesses in office had fetched the short history before we could take it away. So in the fourth we also deleted all their ledgers.
That erased every copy of eight certificates from after the handover, which the retired witness lacked. No statement was lost, but the nodes went on saying `filling`, and 503 for those certificates.

| found | mended by |
| --- | --- |
| **With the shipped file, Knot refused every update of the large zone:** "not enough space provided". It never writes the zone's file, so its journal must hold all the signatures, and `journal-max-usage` is 100 MiB by default | The file sets 8 GiB. That line and a reload ended the refusals. The journal's folder grew to 368 MiB, for a zone of 150 MB |
| A ledger that root had copied stopped the replica, whose message advises deleting the ledger | The guide names the owner. The message is unchanged |
| A replica that refuses its ledger cannot answer `halden roster fetch`, which then empties `roster.now` | The guide says to ask another node |
| The guide said that a client stops if a handover keeps too few of the old keys. One went on with none kept, as the specification has it | The guide gives the specification's rule |
| `halden setup resolver` has no `--policy`, and refuses another roster | The guide names the unit and the file |
| An agent does not see an HSM's new key, and refuses a second `ssh-add -s`. After that refusal, `ssh-add -e` ended one agent | The guide says to unload the library first, which worked on the other two |
| `--ssh-agent ""`, as from an unset variable, wrote a secret key to the disk | It is refused, and so is a next key that is a copy of the present one |
| The guide's second `halden keygen next`, without flags, said to back up a file that holds no secret | It looks at the file |
| A refused `halden keygen next` leaves an empty `authority.line`, which `halden roster next` takes without a word. The roster then keeps the old key | **Not mended** |

**Still not followed:** the way from version 5 through a1858023, and `--orders`; a handover under a policy with a light resolver; a zone beyond 300,000 delegations with the shipped file for Knot; a real HSM; and other platforms.

## Why ten statements stop the log

This is from the code and the witnesses' refusal, `far_behind`. The restores erased every copy of ten certificates, while the statements survived in the mirrors.
The leader releases certificates in order, so it needs the first again. By rule 4, a witness signs nothing more than eight numbers behind its highest, which its mirror remembers. Waiting cannot end that.
The rule is one of safety, so we keep it. It takes a restore of every holder of those certificates at once.

## The words

No more were cut, and these mends add some. The aim of 16,400 is still missed.
