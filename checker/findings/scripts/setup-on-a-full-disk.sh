#!/bin/bash
# "Keys, and a roster that is trusted, are never replaced." A write that fails, here by
# "ulimit -f 0" in place of a full disk, must leave a working node as it was.
#  - writePublic renames the new file even when its write has failed: the pinned roster is
#    then empty, the node cannot start, and setup refuses to mend it.
#  - WriteSecret leaves an empty witness.key.next, with which the witness cannot start.
# Run it in a checkout. It exits with 1 while either is so.
. "$(dirname "$(realpath "$0")")/setup-common.sh"

full() { (ulimit -f 0; "$@" 2>&1) | tail -1; }
# starts says whether a witness comes up.
starts() {
	start_witness "$1"
	sleep 2
	comes_up "750$1"
}
status=0
halden setup --root w3 witness --roster roster >/dev/null 2>&1 && starts 3 || exit 2 # the control

full halden setup --root w1 witness --roster roster
if ! cmp -s roster "$(witness 1)/roster"; then
	starts 1
	echo "BUG: the witness's pinned roster now has $(wc -c <"$(witness 1)/roster") bytes. At its next start: $(tail -1 w1.log)"
	echo "     With room again, setup says: $(halden setup --root w1 witness --roster roster 2>&1 | tail -1)"
	status=1
fi

halden setup --root r resolver --zone-name . --server http://127.0.0.1:7481 --roster roster 2>/dev/null || exit 2
full halden setup --root r resolver --zone-name . --server http://127.0.0.1:7482 --roster roster
if ! cmp -s roster r/etc/halden/roster.txt; then
	echo "BUG: the resolver's pinned roster now has $(wc -c <r/etc/halden/roster.txt) bytes"
	status=1
fi

full halden keygen next --config "$(witness 2)/witness.toml"
if ! starts 2; then
	echo "BUG: after a failed \"keygen next\", the witness cannot start: $(tail -1 w2.log)"
	status=1
fi
exit $status
