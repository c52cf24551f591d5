#!/bin/bash
# While the log waits, a replica that lacks the newest full certificates never gets them.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/by-hand stranded-full-certificates
