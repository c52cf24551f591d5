#!/bin/bash
# A copy of a replica's data folder, with the retired key, is taken for that replica after the key is changed.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/by-hand retired-key-and-disk
