#!/bin/bash
# A replica says 404 of a full certificate that two others serve, which were cut off.
# Run it in the root of a checkout, as root. It exits with 1 if the bug shows, which depends on the moment of a cut.
exec checker/promises/check "$(mktemp -d)/out" ^core/five-replicas-storm$
