#!/bin/bash
# Changes that come all at once pass the limit on the backlog, and small ones are then refused too.
# Run it in the root of a checkout, as root. It exits with 1 while the bug exists.
exec checker/promises/by-hand sudden-flood
