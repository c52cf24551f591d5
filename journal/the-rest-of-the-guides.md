# The rest of the guides

**The problem.** [The last reading](the-guides-under-systemd.md) left out a large zone, an HSM, a standby, TLS to the primary, going back, vouching by DNS, and giving statements up.

**How.** Release archives of 8ebfa58f and a1858023 were unpacked outside the clone. Each machine was a network and a mount namespace, with [the test's stand-ins](../deploy/testdata/guides/bin) for `apt`, `ssh` and `systemctl`.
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

**Still not followed:** a replica's way back with a large zone, to its end; an upgrade from version 5; a handover under a policy, or from one key in an HSM to another; a retiring witness's ledger; and other platforms.
Nor did the large zone get a later version: our Knot refused each update with "not enough space provided", probably for the size of its journal, which the shipped file leaves at its default.

## Why ten statements stop the log

This is from the code and the witnesses' refusal, `far_behind`. The restores erased every copy of ten certificates, while the statements survived in the mirrors.
The leader releases certificates in order, so it needs the first again. By rule 4, a witness signs nothing more than eight numbers behind its highest, which its mirror remembers. Waiting cannot end that.
The rule is one of safety, so we keep it. It takes a restore of every holder of those certificates at once.

## The words

No more were cut, and these mends add some. The aim of 16,400 is still missed.
