#!/bin/bash
# Evidence that a witness has served is gone if it crashes within a moment.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/by-hand fresh-evidence
