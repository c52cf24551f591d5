# F1180: a replica of version 6 dropped a token's right to force

**How it showed.** `token add --may-force` succeeded during an upgrade. The old replica kept the token without that right, and passed it on so.

**Cause.** The right is a field at the end of the order, which version 6 skips.

**Fix.** That order gets 409 while any replica is known to run version 6.

**Tests.** None can be written any more. Under one consensus no replica of version 6 runs beside a newer one, and the 409 went with that.
