#!/bin/sh
# Writes an overlay for Go's runtime into the folder $1, and prints its path. Only tests are built with it:
#
#	make storms-overlaid
#
# In simulated time it lets the clock go on while goroutines wait for a mutex, so that a disk can be slow.
# It also gives each process a wall clock that can be set, beside a monotonic one that cannot.
set -eu
src=$(go env GOROOT)/src
mkdir -p "$1"
sed -e 's/^\twaitReasonSynctestSelect: *true,$/&\n\twaitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,/' \
	-e 's/^\tbubble  *\*synctestBubble$/&\n\tskew *int64/' "$src/runtime/runtime2.go" >"$1/runtime2.go"
sed 's/^\t\tnewg.bubble = callergp.bubble$/&\n\t\tnewg.skew = callergp.skew/' "$src/runtime/proc.go" >"$1/proc.go"
sed 's/^\t\treturn sec, nsec, 0$/\t\twall := bubble.now\n\t\tif skew := getg().skew; skew != nil {\n\t\t\twall += *skew\n\t\t}\n\t\treturn wall \/ 1e9, int32(wall % 1e9), bubble.now/' \
	"$src/runtime/time.go" >"$1/time.go"
printf '\n//go:linkname time_SetSkew time.SetSkew\nfunc time_SetSkew(skew *int64) { getg().skew = skew }\n' >>"$1/time.go"
{ cat "$src/time/tick.go"; printf '\n//go:linkname SetSkew\nfunc SetSkew(skew *int64)\n'; } >"$1/tick.go"
for file in runtime2.go proc.go time.go; do
	if ! grep -q 'skew \*int64\|newg.skew' "$1/$file"; then
		echo "$0: runtime/$file has changed; adapt this script" >&2
		exit 1
	fi
done
cat >"$1/overlay.json" <<END
{"Replace": {"$src/runtime/runtime2.go": "$1/runtime2.go", "$src/runtime/proc.go": "$1/proc.go",
 "$src/runtime/time.go": "$1/time.go", "$src/time/tick.go": "$1/tick.go"}}
END
echo "$1/overlay.json"
