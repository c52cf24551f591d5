#!/bin/bash
# Full certificates that were served are lost with the replicas' disks.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/check "$(mktemp -d)/out" /one-replica$
