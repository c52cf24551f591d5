#!/bin/bash
# A replica that is cut off says 404 of statements that are published.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/by-hand cut-off
