#!/bin/bash
# A replica that is cut off one way gives an old head as the newest.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/check "$(mktemp -d)/out" /one-disk-at-a-time$
