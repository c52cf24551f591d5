#!/bin/bash
# With two disks of three lost, the log waits until an operator rebuilds the authority.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/by-hand rebuild
