# F3320: a policy waits for a full certificate in an outage

**Found by** `checker/operate`, on a busy machine. Release cb358474 has it too.

**How it shows.** A resolver's policy asked for 17 signers. Statement 6984 had 15, and each of the next five had 17. Then the log stood still for 75 s.
The resolver served the zone of 6983 for 30 s more, though a later certificate vouches for all before it. No answer was wrong.

**Cause.** When a statement's own certificate fails the policy, `seek` in `client/policy.go` asked for its full certificate, and then for the newest full certificate. It never asked for the newest first certificate.
An outage leaves the last few statements without full certificates. The resolver went on only because it gives up after 30 s, and then asks for the head.

**Fix.** `seek` now tries `/checkpoint` after `/full/checkpoint`. That costs one more request, and only while the policy is unmet.

**Test.** `TestALaterFirstCertificateVouchesInAnOutage` fails without the fix.
