#!/bin/bash
# Just after a handover, one server that is cut off makes the retired roster pass for the one in office.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/by-hand stale-roster
