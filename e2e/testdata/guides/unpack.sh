# For "play" and "pilot": installs the release in the archive $1, and makes the network for machines.
set -euo pipefail
[ $$ = 1 ] || { echo "this mounts over /mnt and /usr/local, so it needs namespaces of its own" >&2; exit 2; }
exec 3<"$1"
mount -t tmpfs -o mode=755 none /mnt
cp -r "$(dirname "$0")"/{bin,machines.sh} /mnt/
mount -t tmpfs -o mode=755 none /usr/local
tar -x -z -C /usr/local <&3
cd /mnt
export PATH=/mnt/bin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin HOME=/root
unset "${!XDG_@}" "${!SSL_@}" {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY CURL_CA_BUNDLE
. machines.sh
trap '[ $? = 0 ] || tail -n 8 $M/*/run/*.log >&2' EXIT
