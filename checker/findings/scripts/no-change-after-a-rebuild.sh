#!/bin/bash
# After a rebuild from a surviving replica the log moves, but no change is taken.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/by-hand changes-after-a-rebuild
