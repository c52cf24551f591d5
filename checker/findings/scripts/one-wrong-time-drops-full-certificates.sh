#!/bin/bash
# One certificate with a time a month ahead makes the replicas drop their full certificates.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/check "$(mktemp -d)/out" /clocks-years-off
