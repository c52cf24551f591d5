#!/usr/bin/env bash
# Promise (docs/threat-model.md, 5): "the log resumes once one replica reaches a threshold".
# Story: three replicas restart while a statement with a few changes is unfinished. Packets of over 1,000 bytes from the witnesses
# to the first replica are lost. The other two replicas are sound, and all the witnesses run.
# Expected: a sound replica takes over. CONTROL=1 loses no packet.
exec python3 "$(dirname "$0")/deaf_claim.py"
